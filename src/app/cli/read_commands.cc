#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/commands.h"
#include "app/cli/connection.h"
#include "app/cli/option_checks.h"
#include "app/cli/origins.h"
#include "app/cli/part.h"
#include "app/cli/progress_bar.h"
#include "app/cli/steps.h"
#include "app/cli/table.h"
#include "app/launch/machine.h"
#include "cluster/client/read/job.h"
#include "cluster/client/read/parquet.h"
#include "cluster/client/read/verify.h"
#include "records/format/parquet_header.h"
#include "records/input/parquet_library.h"
#include "records/output/output_reader.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

struct ReadArguments {
  std::string job;
  std::string folder;
  std::string compress;
  std::optional<std::string> shard;
  RangeArguments range;
  std::optional<std::string> part;
  uint32_t seconds = 24 * 3600;
  uint32_t patience_seconds = OutageTolerated() / 1s;
  bool as_exclusions = false;
  bool json = false;
};

void WriteToStandardOutput(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) throw SystemError(errno, "standard output");
    if (written > 0) bytes.remove_prefix(written);
  }
}

std::unique_ptr<JobReader> OpenJob(Connection& cluster, const ReadArguments& arguments) {
  const JobReaderOptions options{.patience = arguments.patience_seconds * 1s,
                                 .is_own_host = IsOwnHost};
  std::unique_ptr<JobReader> job =
      cluster.Run(JobReader::Open(cluster.api(), arguments.job, options));
  job->reader().patience().set_on_wait([](const std::string& cause) {
    fmt::print(stderr, "Waiting, since {}\n", Printable(cause));
  });
  return job;
}

// For commands that make the files of shards here.
std::unique_ptr<JobReader> OpenJobToWrite(Connection& cluster, const ReadArguments& arguments) {
  std::unique_ptr<JobReader> job = OpenJob(cluster, arguments);
  if (IsParquet(job->layout().epoch().format())) RequireArrow();
  return job;
}

Manifest FetchManifest(Connection& cluster, std::string_view job) {
  return ParseManifest(cluster.Fetch(JobPath(job, "manifest")));
}

// Prints `facts` and the manifest's totals as JSON, or else one line.
void Report(const ReadArguments& arguments, std::string_view verb, const Manifest& manifest,
            nlohmann::json facts) {
  uint64_t bytes = 0;
  for (const ShardEntry& shard : manifest.shards) bytes += shard.bytes;
  facts.update(
      {{"records", manifest.records}, {"bytes", bytes}, {"shards", manifest.shards.size()}});
  if (arguments.json) return PrintJson(facts);
  fmt::print("{} {} records ({}) in {} shard{}\n", verb, manifest.records, FormatSize(bytes),
             manifest.shards.size(), manifest.shards.size() == 1 ? "" : "s");
}

void PrintManifest(const ReadArguments& arguments) {
  Connection cluster;
  WriteToStandardOutput(cluster.Fetch(JobPath(arguments.job, "manifest")));
}

void Cat(const ReadArguments& arguments) {
  Connection cluster;
  const std::unique_ptr<JobReader> job = OpenJobToWrite(cluster, arguments);
  const EpochLayout& layout = job->layout();
  uint64_t begin = 0;
  uint64_t end = layout.shards();
  if (arguments.shard) {
    const std::optional<uint64_t> number = ParseWholeNumber(*arguments.shard);
    begin =
        layout.ShardNamed(number ? ShardName(layout.epoch().format(), *number) : *arguments.shard);
    end = begin + 1;
  }
  fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kMiB);  // Fewer wake-ups, if it is a pipe.
  const JobReader::ByteSink print = [&](std::string_view bytes) {
    return cluster.host().Offload([bytes] { WriteToStandardOutput(bytes); });
  };
  cluster.Run(IsParquet(layout.epoch().format()) ? ReadParquetShards(*job, begin, end, print)
                                                 : job->ReadShards(begin, end, print));
}

void Get(const ReadArguments& arguments) {
  Connection cluster;
  const std::unique_ptr<JobReader> job = OpenJobToWrite(cluster, arguments);
  {
    OutputDraft draft(arguments.folder);
    ProgressBar bar;
    cluster.Run(job->Download(draft, !arguments.compress.empty(),
                              ShowOn(bar, "downloading", job->layout().record_bytes())));
  }
  Report(arguments, "Downloaded", job->layout().MakeManifest(),
         {{"job", arguments.job}, {"output", arguments.folder}});
}

void Export(const ReadArguments& arguments) {
  Connection cluster;
  const std::string path = ExportPath(arguments.folder);
  const Manifest manifest = FetchManifest(cluster, arguments.job);
  const ExportOptions options{
      .job = arguments.job,
      .format = manifest.format,
      .path = path,
      .zstd = !arguments.compress.empty(),
      .part = arguments.part ? std::optional(ParsePart(*arguments.part)) : std::nullopt};
  bool finished = false;
  {
    ProgressBar bar;
    finished = ExportJob(cluster, options, bar);
  }
  Report(arguments, finished ? "Exported" : "Other parts are still to come. Exported this part of",
         manifest, {{"job", arguments.job}, {"output", path}, {"finished", finished}});
}

void Verify(const ReadArguments& arguments) {
  if (!NamesJob(arguments.job)) {
    return Report(arguments, "Verified", VerifyFolder(arguments.job), {{"ok", true}});
  }
  Connection cluster;
  const std::unique_ptr<JobReader> job = OpenJob(cluster, arguments);
  VerifiedCopies copies;
  {
    ProgressBar bar;
    copies = cluster.Run(VerifyJob(*job, ShowOn(bar, "verifying", job->layout().record_bytes())));
  }
  const uint64_t all = copies.good + copies.bad + copies.unchecked;
  if (copies.bad > 0) {
    fmt::print(stderr, "{} of {} copies are damaged or missing; the cluster restores them\n",
               copies.bad, all);
  }
  if (copies.unchecked > 0) {
    fmt::print(stderr, "{} of {} copies could not be checked, since their workers did not answer\n",
               copies.unchecked, all);
  }
  Report(arguments, "Verified", job->layout().MakeManifest(),
         {{"ok", true},
          {"copies_good", copies.good},
          {"copies_bad", copies.bad},
          {"copies_unchecked", copies.unchecked}});
}

void PrintOrigins(const nlohmann::json& origins) {
  std::vector<std::string> fields = {"position", "dataset", "file", "record_in_file", "record"};
  if (!origins.empty() && origins.front().contains("tokens")) {
    fields.insert(fields.end(), {"first_token", "tokens"});
  }
  std::vector<std::vector<std::string>> rows(1);
  for (const std::string& field : fields) rows.back().push_back(boost::to_upper_copy(field));
  for (const nlohmann::json& origin : origins) {
    rows.emplace_back();
    for (const std::string& field : fields) rows.back().push_back(TextAt(origin, field.c_str()));
  }
  PrintTable(rows);
}

void LocateRange(const ReadArguments& arguments) {
  Connection cluster;
  const nlohmann::json origins = FetchOrigins(cluster, arguments.job, arguments.range);
  if (arguments.as_exclusions) {
    for (const nlohmann::json& origin : origins) {
      fmt::print("{}\n", origin.at("exclusion").get<std::string>());
    }
    return;
  }
  arguments.json ? PrintJson({{"records", origins}}) : PrintOrigins(origins);
}

void Locate(const ReadArguments& arguments) {
  if (arguments.range.sequence_length || arguments.as_exclusions ||
      arguments.range.position.find(':') != std::string::npos) {
    return LocateRange(arguments);
  }
  Connection cluster;
  const nlohmann::json origin = cluster.Run(cluster.api().Get(
      JobPath(arguments.job, "positions/" + PercentEncode(arguments.range.position))));
  if (arguments.json) return PrintJson(origin);
  fmt::print("Input record {}: record {} of {}, in dataset {} (all counted from 0)\n",
             origin.at("record").get<uint64_t>(), origin.at("record_in_file").get<uint64_t>(),
             origin.at("file").dump(), origin.at("dataset").get<std::string>());
}

void PrintUrls(const ReadArguments& arguments) {
  Connection cluster;
  const Manifest manifest = FetchManifest(cluster, arguments.job);
  RequireServedShards(manifest.format);
  const auto ticket = nlohmann::json::parse(cluster.Fetch(
      JobPath(arguments.job, "ticket"), {{"seconds", std::to_string(arguments.seconds)}}));
  const std::string folder = cluster.api().url() + ticket.at("path").get<std::string>() + "/";
  std::vector<std::string> urls;
  urls.reserve(manifest.shards.size());
  for (const ShardEntry& shard : manifest.shards) urls.push_back(folder + shard.name);
  if (arguments.json) {
    return PrintJson(
        {{"manifest", folder + "manifest.json"}, {"urls", urls}, {"seconds", arguments.seconds}});
  }
  for (const std::string& url : urls) fmt::print("{}\n", url);
}

}  // namespace

void AddReadCommands(CLI::App& app) {
  const auto arguments = std::make_shared<ReadArguments>();
  const auto add = [&](const char* name, const char* about, void (*run)(const ReadArguments&),
                       const char* subject = "JOB") {
    CLI::App* const command = app.add_subcommand(name, about);
    command->add_option(subject, arguments->job)->required();
    if (run != Cat) command->add_flag("--json", arguments->json, "Print one JSON value");
    command->callback([arguments, run] { run(*arguments); });
    return command;
  };

  add("manifest", "Print a committed job's manifest", PrintManifest);

  CLI::App* const cat = add("cat", "Write a committed job's records to standard output", Cat);
  cat->add_option("--shard", arguments->shard, "Only this shard: its number from 0, or its name")
      ->check([](const std::string& shard) { return shard.empty() ? "it is empty" : ""; });

  CLI::App* const get = add("get", "Download a committed job to a new folder", Get);
  get->add_option("-o,--output", arguments->folder, "The folder")->required();

  CLI::App* const write =
      add("export", "Have the workers write a committed job to storage that they share", Export);
  write->add_option("DIR", arguments->folder, "A folder or s3://BUCKET/PREFIX")->required();
  write
      ->add_option("--part", arguments->part,
                   "For Parquet, which this machine writes: only its share, if N machines do")
      ->type_name("I/N");

  for (CLI::App* const command : {get, write}) {
    command->add_option("--compress", arguments->compress, "Compress the shards")
        ->check(CLI::IsMember({"zstd"}));
  }

  CLI::App* const verify = add("verify", "Check a folder of output, or a job, against its manifest",
                               Verify, "DIR_OR_JOB");

  for (CLI::App* const command : {cat, get, verify}) {
    command
        ->add_option("--patience", arguments->patience_seconds,
                     "Seconds to wait while no bytes arrive and nothing is being rebuilt")
        ->transform(WholeNumber(0, UINT32_MAX))
        ->capture_default_str();
  }

  CLI::App* const locate =
      add("locate", "Say which input records are at positions of the output", Locate);
  AddRangeOptions(*locate, arguments->range);
  locate
      ->add_flag("--exclusions", arguments->as_exclusions,
                 "Print lines for --exclude, which name each record and its dataset's digest")
      ->excludes("--json");

  add("urls", "Print signed addresses of a committed job's shards", PrintUrls)
      ->add_option("--seconds", arguments->seconds, "For how long they work")
      ->transform(WholeNumber(1, UINT32_MAX))
      ->capture_default_str();
}

}  // namespace eshuf
