// eshuf submit, status, wait, cancel, rm and jobs.
#include <fmt/format.h>

#include <optional>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/ask_together.h"
#include "app/cli/commands.h"
#include "app/cli/mix_files.h"
#include "app/cli/mix_options.h"
#include "app/cli/option_checks.h"
#include "app/cli/progress_bar.h"
#include "app/cli/steps.h"
#include "app/cli/table.h"
#include "cluster/client/exclusions.h"
#include "records/order/job_key.h"
#include "records/order/shards.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

constexpr size_t kNamesShownMax = 6;

struct Arguments {
  std::string job;
  std::vector<std::string> jobs;
  HttpQuery filters;
  std::vector<std::string> datasets;
  std::optional<std::string> seed;
  uint64_t epoch = 0;
  std::optional<uint64_t> shards;
  std::optional<uint64_t> expire_after_seconds;
  std::optional<uint64_t> keep_last;
  std::optional<std::string> run;
  uint64_t limit = 100;
  MixRequest mix;
  MixFiles mix_files;
  bool dry_run = false;
  bool several_sets = false;
  bool no_spare = false;
  bool for_export = false;
  bool wait = false;
  bool all_copies = false;
};

std::string PathOf(const std::string& job) { return "/v1/jobs/" + PercentEncode(job); }

// How far it is, or why it waits or failed.
std::string Remark(const Json& job) {
  if (job.contains("error")) return job["error"];
  if (job.contains("waiting_for")) return "waiting for " + TextAt(job, "waiting_for");
  if (job["state"] == "committed") return fmt::format("took {:.2f} s", job.value("seconds", 0.0));
  if (HasEnded(job)) return "";
  std::string text =
      fmt::format("{}, {:.0f}%", TextAt(job, "phase"), 100 * job.value("progress", 0.0));
  if (job.contains("seconds_left")) {
    text += fmt::format(", about {:.0f} s left", job.value("seconds_left", 0.0));
  }
  return text;
}

// A name may have stood for several datasets over time, so each has its id.
std::string DatasetsOf(const Json& job) {
  std::vector<std::string> names = job["datasets"];
  const std::vector<std::string> ids = job.value("dataset_ids", Json::array());
  for (size_t i = 0; i < ids.size(); ++i) names.at(i) += '@' + ids[i];
  if (names.size() <= kNamesShownMax) return fmt::to_string(fmt::join(names, " "));
  return fmt::format("{} ... {} ({} in all)", names.front(), names.back(), names.size());
}

// Whether its sources say more than its totals do.
bool IsMixed(const Json& job) {
  if (!job.contains("sources")) return false;
  return job["sources"].size() > 1 || job["sources"][0]["repeat"] != 1 ||
         job["sources"][0].contains("excluded") || job.contains("holdout");
}

std::string RecordsOf(const Json& job) {
  return fmt::format("{}{} ({})", job.value("estimated", false) ? "about " : "",
                     TextAt(job, "records"), FormatSize(job["bytes"]));
}

Task<Json> Wait(ApiClient& api, const Arguments& arguments) {
  ProgressBar bar;
  co_return co_await WaitForJob(api, arguments.job, arguments.all_copies, bar);
}

// Unless a recipe has them.
Json SeedAndEpoch(const Arguments& arguments) {
  if (!arguments.mix_files.recipe.empty()) return Json::object();
  const std::string seed = arguments.seed.value_or(Hex(SecureRandomBytes(16)));
  MakeJobKey(seed, arguments.epoch);  // A seed that is not UTF-8 cannot be put in JSON.
  if (!arguments.seed && !arguments.dry_run && !arguments.mix_files.after)
    fmt::print(stderr, "Drew the seed {}\n", seed);
  return {{"seed", seed}, {"epoch", arguments.epoch}};
}

Task<Json> Submit(ApiClient& api, const Arguments& arguments) {
  if (arguments.datasets.empty() && arguments.mix_files.recipe.empty())
    throw CLI::RequiredError("NAME");
  Json request = FieldsOf(arguments.mix_files);
  NumberSets excluded = ReadExclusions(arguments.mix_files.exclude);
  request.update(SeedAndEpoch(arguments));
  request["datasets"] = arguments.datasets;
  if (arguments.shards) request["shards"] = *arguments.shards;
  request.update(MixFields(arguments.mix));
  if (arguments.dry_run) request["dry_run"] = true;
  if (arguments.no_spare) request["spare"] = false;
  if (arguments.for_export) request["for_export"] = true;
  if (arguments.keep_last) request["keep_last"] = *arguments.keep_last;
  if (arguments.run) request["run"] = *arguments.run;
  if (arguments.several_sets) request["several_sets"] = true;
  if (arguments.expire_after_seconds) {
    request["expire_after_seconds"] = *arguments.expire_after_seconds;
  }
  const Json job = co_await SubmitExcluding(api, request, std::move(excluded));
  if (!arguments.wait || arguments.dry_run || HasEnded(job)) co_return job;
  fmt::print(stderr, "Waiting for job {}\n", TextAt(job, "job"));
  const Arguments waiting{.job = job["job"]};
  co_return co_await Wait(api, waiting);
}

Task<Json> Status(ApiClient& api, const Arguments& arguments) {
  return api.Get(PathOf(arguments.job));
}

Task<Json> FetchRecipe(ApiClient& api, const Arguments& arguments) {
  return api.Get(PathOf(arguments.job) + "/recipe");
}

Task<Json> Cancel(ApiClient& api, const Arguments& arguments) {
  return api.Post(PathOf(arguments.job) + "/cancel", Json::object());
}

// A job that cannot be removed does not keep the others.
Task<> RemoveOne(ApiClient& api, std::string job, Json& result) {
  Result<Json> answer = co_await Try(api.Delete(PathOf(job)));
  if (answer.ok() || answer.Is(ErrorKind::kUnavailable)) {
    result = answer.value();
  } else {
    result = {{"job", job}, {"removed", false}, {"error", answer.error().what()}};
  }
}

Task<Json> Remove(ApiClient& api, const Arguments& arguments) {
  if (arguments.jobs.size() == 1) co_return co_await api.Delete(PathOf(arguments.jobs[0]));
  std::vector<Json> answers(arguments.jobs.size());
  co_await AskTogether(api.host(), answers.size(),
                       [&](size_t i) { return RemoveOne(api, arguments.jobs[i], answers[i]); });
  co_return Json{{"jobs", answers}};
}

Task<Json> List(ApiClient& api, const Arguments& arguments) {
  HttpRequest request{.method = "GET", .path = "/v1/jobs", .query = arguments.filters};
  request.query["limit"] = std::to_string(arguments.limit);
  return api.SendForJson(std::move(request));
}

// Scripts take all of standard output for the job's id.
void ShowSubmitted(const Json& job) {
  if (job.contains("job")) {
    if (IsMixed(job)) PrintSources(job, stderr);
    return fmt::print("{}\n", TextAt(job, "job"));
  }
  PrintSources(job);
  fmt::print("Records: {}. Shards: {}. Nothing was submitted.\n", RecordsOf(job),
             TextAt(job, "shards"));
}

void ShowRemoved(const Json& answer) {
  for (const Json& job : answer.value("jobs", Json::array({answer}))) {
    if (job["removed"]) fmt::print("Removed {}\n", TextAt(job, "job"));
  }
}

void CheckAllRemoved(const Json& answer) {
  std::vector<std::string> errors;
  for (const Json& job : answer.value("jobs", Json::array())) {
    if (!job["removed"]) errors.push_back(job["error"]);
  }
  if (!errors.empty()) throw Error(ErrorKind::kInvalid, "{}", fmt::join(errors, "; "));
}

void ShowStatus(const Json& job) {
  const std::string remark = Remark(job);
  std::vector<std::vector<std::string>> rows{
      {"job", job["job"]},
      {"state", TextAt(job, "state") + (remark.empty() ? "" : ": " + remark)},
      {"datasets", DatasetsOf(job)},
      {"seed", job["seed"]},
      {"epoch", TextAt(job, "epoch")},
      {"records", RecordsOf(job)},
      {"shards", TextAt(job, "shards")},
      {"copies",
       TextAt(job, "copies") +
           (job.value("all_copies", false) ? ", and all exist" : " wanted, and not all exist")}};
  if (job.contains("run")) rows.push_back({"run", job["run"]});
  if (job.contains("keep_last")) {
    rows.push_back({"kept", fmt::format("until {} later epoch(s) of its run have committed",
                                        TextAt(job, "keep_last"))});
  }
  if (job.contains("expires")) rows.push_back({"expires", UtcTime(job["expires"])});
  if (job.contains("tokens")) rows.push_back({"tokens", TextAt(job, "tokens")});
  if (const auto pace = job.find("pace"); pace != job.end()) {
    rows.push_back(
        {"rate", fmt::format("{}/s, where the workers could take {}/s",
                             FormatSize(pace->at("rate")), FormatSize(pace->at("capacity")))});
    for (const Json& slow : pace->at("slowest")) {
      rows.push_back(
          {"slow", fmt::format("{} takes {}/s, and the median worker {}/s", TextAt(slow, "worker"),
                               FormatSize(slow["speed"]), FormatSize(pace->at("median_speed")))});
    }
  }
  for (const Json& phase : job.value("phases", Json::array())) {
    rows.push_back({phase["phase"], fmt::format("{:.3f} s", phase.value("seconds", 0.0))});
  }
  if (const auto moved = job.find("bytes_moved"); moved != job.end()) {
    rows.push_back(
        {"moved",
         fmt::format("{} read, {} exchanged, {} copied", FormatSize(moved->at("read")),
                     FormatSize(moved->at("exchanged")), FormatSize(moved->at("copied")))});
  }
  PrintTable(rows);
  if (!IsMixed(job)) return;
  fmt::print("\n");
  PrintSources(job);
}

void ShowList(const Json& listing) {
  std::vector<std::vector<std::string>> rows = {
      {"JOB", "TEAM", "SUBMITTED", "DATASETS", "SEED", "EPOCH", "SIZE", "STATE", ""}};
  for (const Json& job : listing["jobs"]) {
    rows.push_back({job["job"], job["team"], UtcTime(job["submitted"]), DatasetsOf(job),
                    job["seed"], TextAt(job, "epoch"), FormatSize(job["bytes"]), job["state"],
                    Remark(job)});
  }
  PrintTable(rows);
  const size_t unlisted = listing.value("total", size_t{0}) - listing["jobs"].size();
  if (unlisted != 0) fmt::print("and {} older ones; --limit shows more\n", unlisted);
}

void AddSubmit(CLI::App& app, const std::shared_ptr<Arguments>& arguments) {
  CLI::App& submit =
      AddApiCommand(app, "submit", "Shuffle datasets on the cluster; prints the job's id",
                    arguments, Submit, ShowSubmitted, CheckNotAborted);
  submit.add_option("NAME", arguments->datasets,
                    "Datasets or patterns such as 'web-*', shuffled as one in this order");
  submit.add_option("--seed", arguments->seed, "Any text; by default a random one");
  submit.add_option("--epoch", arguments->epoch, "Another epoch gives another order; by default 0")
      ->transform(WholeNumber(0, UINT64_MAX));
  submit.add_option("--shards", arguments->shards, "By default enough for 256 MiB each at most")
      ->transform(WholeNumber(1, kShardsMax));
  submit
      .add_option("--expire-after", arguments->expire_after_seconds,
                  "Remove the epoch this long after its commit, such as 90m, 12h or 7d")
      ->transform(SecondsWithUnit());
  submit
      .add_option(
          "--keep-last", arguments->keep_last,
          "Keep only the run's last N epochs, of those that were submitted with this option")
      ->transform(WholeNumber(1, UINT32_MAX));
  submit
      .add_option("--run", arguments->run,
                  "The run that this epoch belongs to; by default one for each seed, datasets "
                  "and mixture")
      ->type_name("NAME");
  submit.add_flag("--several-sets", arguments->several_sets,
                  "Take all datasets, even if some were loaded from the same files");
  AddMixOptions(submit, arguments->mix);
  AddMixFileOptions(submit, arguments->mix_files);
  submit.add_flag("--dry-run", arguments->dry_run,
                  "Show what the epoch would hold, and submit nothing");
  // This halves an epoch's space, and frees the links after its commit. It is off because any
  // restart of a machine then makes readers wait for rebuilds: about 10 s, against 1.6 s. Use it
  // when the disks cannot hold two copies. See journal/spare-copies.md.
  submit.add_flag("--no-spare", arguments->no_spare,
                  "Keep one copy, to save disk; readers then wait while lost parts are rebuilt");
  // An export then sends each byte over one link, and not two. It is off because trainers, which
  // all read the same stretch of an epoch, would then wait for one worker. Use it for an epoch
  // that is only exported. See journal/one-command.md.
  submit.add_flag("--for-export", arguments->for_export,
                  "Keep each shard on few workers: quicker to export, slower to train from");
  submit.add_flag("--wait", arguments->wait, "Return when the job has ended");
}

void AddList(CLI::App& app, const std::shared_ptr<Arguments>& arguments) {
  CLI::App& list = AddApiCommand(app, "jobs", "List jobs, the unfinished and the newest first",
                                 arguments, List, ShowList);
  HttpQuery& filters = arguments->filters;
  list.add_option("--team", filters["team"], "Only this team's");
  list.add_option("--dataset", filters["dataset"], "Only those on a dataset of this name or id");
  list.add_option("--run", filters["run"], "Only those of this run");
  list.add_option("--state", filters["state"],
                  "Only those that are queued, running, committed, failed or cancelled");
  list.add_option("--limit", arguments->limit, "How many to show; by default 100")
      ->transform(WholeNumber(1, UINT32_MAX));
}

}  // namespace

void AddJobCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  AddSubmit(app, arguments);
  const auto take_job = [&arguments](CLI::App& command) {
    command.add_option("JOB", arguments->job, "The id that submit printed")->required();
  };
  take_job(AddApiCommand(app, "status", "Show a job's state and progress", arguments, Status,
                         ShowStatus));
  CLI::App& wait = AddApiCommand(app, "wait", "Wait for a job; fails unless it commits", arguments,
                                 Wait, ShowStatus, CheckNotAborted);
  take_job(wait);
  wait.add_flag("--all-copies", arguments->all_copies, "Also wait for the epoch's spare copies");
  take_job(AddApiCommand(app, "recipe", "Print what is needed to make a job's epoch again",
                         arguments, FetchRecipe, PrintJson));
  take_job(AddApiCommand(app, "cancel", "Stop a job that has not committed", arguments, Cancel,
                         ShowStatus));
  AddApiCommand(app, "rm", "Remove jobs and their epochs", arguments, Remove, ShowRemoved,
                CheckAllRemoved)
      .add_option("JOB", arguments->jobs, "The ids that submit printed")
      ->required();
  AddList(app, arguments);
}

}  // namespace eshuf
