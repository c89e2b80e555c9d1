// /v1/jobs: submitting, watching, cancelling and removing.
#include <algorithm>
#include <cmath>
#include <iterator>
#include <nlohmann/json.hpp>
#include <set>
#include <tuple>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/copy_check.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/job_rights.h"
#include "cluster/coordinator/catalog/job_slots.h"
#include "cluster/coordinator/catalog/lists.h"
#include "cluster/coordinator/catalog/quota.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/jobs/commit_rule.h"
#include "cluster/coordinator/jobs/dispatcher.h"
#include "cluster/coordinator/jobs/job_request.h"
#include "cluster/coordinator/jobs/job_run.h"
#include "cluster/coordinator/jobs/mix_fields.h"
#include "cluster/coordinator/jobs/recipes.h"
#include "cluster/coordinator/restore/removed_jobs.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/fresh_answers.h"

namespace eshuf {
namespace {

using Record = pb::JobRecord;

constexpr uint64_t kWaitSecondsMax = 60;
constexpr uint64_t kListedDefault = 1000;
constexpr size_t kSubmissionsRememberedMax = 4096;
constexpr Duration kQuotaTurnTimeout = 6 * kCallTimeout;

// How often a waiting request reads the record itself, in case the job's coordinator is stuck.
constexpr Duration kRereadPeriod = kSlowPoll;

// Before this much is done, an estimate of the time left would be noise.
constexpr double kFractionForEstimate = 0.02;

double Rounded(double value) { return std::round(value * 1000) / 1000; }

nlohmann::json Describe(const Record& job) {
  nlohmann::json json = {{"job", IdText(job.id())},
                         {"team", job.team()},
                         {"state", StateName(job)},
                         {"phase", StateName(job)},
                         {"progress", job.state() == Record::COMMITTED ? 1 : 0},
                         {"datasets", nlohmann::json::array()},
                         {"seed", job.seed()},
                         {"epoch", job.epoch()},
                         {"shards", job.shards()},
                         {"records", job.records()},
                         {"bytes", job.bytes()},
                         {"copies", job.copies()},
                         {"attempts", job.attempts()},
                         {"submitted", job.submitted()},
                         {"shared_with", job.shared_with()}};
  for (const Record::Input& input : job.datasets()) {
    json["datasets"].push_back(input.name());
    json["dataset_ids"].push_back(IdText(input.id()));
  }
  if (!IsActive(job))
    json.update({{"ended", job.ended()}, {"seconds", Rounded(job.run_seconds())}});
  for (const Record::Phase& phase : job.phases()) {
    json["phases"].push_back({{"phase", phase.name()}, {"seconds", Rounded(phase.seconds())}});
  }
  if (job.bytes_read() != 0) {
    json["bytes_moved"] = {{"read", job.bytes_read()},
                           {"exchanged", job.bytes_exchanged()},
                           {"copied", job.bytes_copied()}};
  }
  if (job.state() == Record::FAILED) json["error"] = job.error();
  if (job.expires() != 0) json["expires"] = job.expires();
  if (job.keep_last() != 0) json["keep_last"] = job.keep_last();
  if (job.keep_last() != 0 && job.input() != 0) json["input"] = IdText(job.input());
  if (!job.run().empty()) json["run"] = job.run();
  return json;
}

nlohmann::json TextsOf(const std::vector<JobId>& jobs) {
  nlohmann::json texts = nlohmann::json::array();
  for (const JobId job : jobs) texts.push_back(IdText(job));
  return texts;
}

nlohmann::json PaceJson(const pb::ExchangePace& pace) {
  nlohmann::json slowest = nlohmann::json::array();
  for (const pb::ExchangePace::Worker& worker : pace.slowest()) {
    slowest.push_back({{"worker", worker.name()}, {"speed", std::llround(worker.speed())}});
  }
  return {{"rate", std::llround(pace.rate())},
          {"capacity", std::llround(pace.capacity())},
          {"median_speed", std::llround(pace.median_speed())},
          {"slowest", slowest}};
}

void AddProgress(const pb::JobProgress& progress, nlohmann::json& json) {
  if (progress.phase().empty()) {
    json.update(
        {{"phase", "resuming"}, {"waiting_for", "its coordinator, or another to take over"}});
    return;
  }
  const double done = progress.fraction();
  json.update({{"phase", progress.phase()},
               {"progress", Rounded(done)},
               {"seconds", Rounded(progress.seconds())}});
  if (progress.has_pace()) json["pace"] = PaceJson(progress.pace());
  if (!progress.waiting_for().empty()) {
    json["waiting_for"] = progress.waiting_for();
  } else if (done >= kFractionForEstimate) {
    json["seconds_left"] = Rounded(progress.seconds() * (1 - done) / done);
  }
}

// Which jobs a listing asks for. An empty field lets all through.
class JobFilter {
 public:
  explicit JobFilter(HttpQuery query)
      : team_(query["team"]),
        dataset_(query["dataset"]),
        state_(query["state"]),
        run_(query["run"]) {
    Record job;
    for (int state = Record::State_MIN; !state_.empty() && StateName(job) != state_; ++state) {
      if (state > Record::State_MAX) {
        throw Error(ErrorKind::kInvalid,
                    "the state '{}' is not queued, running, committed, failed or cancelled",
                    state_);
      }
      job.set_state(static_cast<Record::State>(state));
    }
  }

  [[nodiscard]] bool Passes(const Record& job) const {
    const auto is_wanted = [&](const Record::Input& input) {
      return dataset_ == input.name() || dataset_ == job.team() + '/' + input.name() ||
             dataset_ == IdText(input.id());
    };
    return (team_.empty() || team_ == job.team()) && (state_.empty() || state_ == StateName(job)) &&
           (run_.empty() || run_ == job.run()) &&
           (dataset_.empty() || std::ranges::any_of(job.datasets(), is_wanted));
  }

 private:
  std::string team_;
  std::string dataset_;
  std::string state_;
  std::string run_;
};

class JobApi {
 public:
  JobApi(CoordinatorContext& coordinator, Board& board, Presence& presence, Dispatcher& dispatcher)
      : coordinator_(&coordinator),
        jobs_(&coordinator.catalog.jobs),
        board_(&board),
        presence_(&presence),
        dispatcher_(&dispatcher),
        copies_(coordinator) {
    Router& router = coordinator.router;
    router.Add("POST", "/v1/jobs", Access::kRead, *this, &JobApi::Submit);
    router.Add("GET", "/v1/jobs", Access::kRead, *this, &JobApi::List);
    router.Add("GET", "/v1/jobs/{}", Access::kRead, *this, &JobApi::Get);
    router.Add("POST", "/v1/jobs/{}/cancel", Access::kWrite, *this, &JobApi::Cancel);
    router.Add("DELETE", "/v1/jobs/{}", Access::kWrite, *this, &JobApi::Remove);
  }

 private:
  Task<HttpResponse> Submit(const ApiCall& call) {
    nlohmann::json body = call.Json();
    KeepDigitsOfSeed(call.request.body, body);
    const std::string hash = HashOfRequest(call);
    if (FlagField(body, "dry_run") == true) {
      const auto preview = [&] { return Preview(call.caller, body); };
      co_return co_await previews_.Get(hash, preview);
    }
    const Instant deadline = DeadlineOf(call);
    if (const auto earlier = co_await EarlierAnswer(coordinator_->catalog.meta, call))
      co_return co_await Answer(call, co_await CreatedEarlier(call.caller, *earlier), deadline);
    bool is_own = false;
    const auto submit = [&] {
      is_own = true;
      return JobFor(call.caller, body, hash);
    };
    Result<StoredJob> job = co_await Try(submissions_.Get(hash, submit));
    // Another's attempt may have been void, which says nothing about this one.
    if (!is_own && job.Is(ErrorKind::kConflict)) job = co_await Try(submit());
    co_return co_await Answer(call, std::move(job.value()), deadline);
  }

  Task<StoredJob> JobFor(const Principal& caller, const nlohmann::json& body, std::string hash) {
    std::optional<StoredJob> job;
    if (submitted_.size() == kSubmissionsRememberedMax) submitted_.clear();
    if (submitted_.insert(std::move(hash)).second) {
      Result<std::optional<StoredJob>> quick = co_await Try(CreateUnread(caller, body));
      if (quick.ok() || quick.Is(ErrorKind::kUnavailable)) job = std::move(quick.value());
    }
    while (!job) job = co_await FindOrCreate(caller, body);
    co_return std::move(*job);
  }

  Task<StoredJob> CreatedEarlier(const Principal& caller, const nlohmann::json& answer) {
    const std::string id = answer.at("job");
    Result<StoredJob> job = co_await Try(jobs_->Find(caller, id));
    if (job.Is(ErrorKind::kNotFound)) {
      throw Error(ErrorKind::kConflict, "job {} was submitted, and has been removed since", id);
    }
    co_return std::move(job.value());
  }

  Task<HttpResponse> Preview(const Principal& caller, const nlohmann::json& body) {
    const JobRequest request = co_await ReadJobRequest(*coordinator_, shared_files_, caller, body);
    const nlohmann::json job = Describe(request.job);
    nlohmann::json preview = DescribeSources(request.job);
    for (const char* field :
         {"team", "datasets", "dataset_ids", "shards", "records", "bytes", "run"}) {
      preview[field] = job.at(field);
    }
    for (const StoredDataset& input : request.inputs) {
      const uint64_t digest = co_await FingerprintOf(*coordinator_, input);
      preview["dataset_digests"].push_back(IdText(digest));
    }
    if (request.consumed_after) preview["consumed_after"] = request.consumed_after->Json();
    if (request.job.keep_last() != 0) {
      preview["input"] = job.at("input");
      const Jobs::Replaced replaced = co_await jobs_->ReplacedBy(request.job);
      preview.update({{"replaces", TextsOf(replaced.older)}, {"twins", TextsOf(replaced.twins)}});
    }
    co_return JsonResponse(preview);
  }

  // Storing a job checks that it is new and that its datasets are as they were, so a request like
  // an earlier one needs no reads. Only success means anything.
  Task<std::optional<StoredJob>> CreateUnread(const Principal& caller, const nlohmann::json& body) {
    if (caller.read_only) co_return std::nullopt;
    auto request = RecallJobRequest(coordinator_->catalog.datasets, caller, body);
    if (!request) co_return std::nullopt;
    co_return co_await Create(caller, std::move(*request));
  }

  Task<std::optional<StoredJob>> FindOrCreate(const Principal& caller, const nlohmann::json& body) {
    JobRequest request = co_await ReadJobRequest(*coordinator_, shared_files_, caller, body);
    if (std::optional<StoredJob> same = co_await jobs_->FindSame(request.job)) {
      co_return co_await AddSubmitter(caller, *std::move(same));
    }
    if (caller.read_only)
      co_return co_await FindSameOutput(request.job, FlagField(body, "spare") == true);
    co_return co_await Create(caller, std::move(request));
  }

  // No value if the job has changed meanwhile.
  Task<std::optional<StoredJob>> AddSubmitter(const Principal& caller, StoredJob job) {
    const std::string token = TokenIdOf(caller);
    if (!IsActive(job.record) || caller.read_only || token == job->submitter() ||
        std::ranges::count(job->later_submitters(), token) > 0) {
      co_return job;
    }
    job.record.add_later_submitters(token);
    MetaTransaction mark = caller.fence;
    mark.puts.push_back(Revocation(HashOfSubmitter(JobId(job->id()), token)));
    co_return co_await jobs_->Update(std::move(job), std::move(mark));
  }

  // A reader has no say in how long an epoch is kept, so any job with the same output serves it.
  Task<StoredJob> FindSameOutput(Record request, bool needs_spares) {
    for (const StoredJob& job : co_await jobs_->List(request.team())) {
      if (job->seed() != request.seed() || job->epoch() != request.epoch()) continue;
      if (needs_spares && job->no_spare()) continue;
      request.set_no_spare(job->no_spare());
      request.set_keep_last(job->keep_last());
      request.set_run(job->run());
      request.set_expire_after_seconds(job->expire_after_seconds());
      if (std::optional<StoredJob> same = co_await jobs_->FindSame(request)) co_return *same;
    }
    throw Error(ErrorKind::kDenied,
                "this token is read-only, and the team has submitted no such job");
  }

  Task<std::optional<StoredJob>> Create(const Principal& caller, JobRequest request) {
    Record& job = request.job;
    const uint32_t copies = co_await CopiesOfEpoch(*coordinator_, job, request.inputs);
    job.set_copies(copies);
    job.set_fits_shard_names(true);
    job.set_team_id(caller.team.id());
    job.set_submitter(TokenIdOf(caller));
    job.set_submitted(coordinator_->host.UnixSeconds());
    job.set_holds_slot(caller.team.jobs_max() == 0);
    if (board_->revision() < caller.team_revision) co_await board_->Refresh();
    pb::TeamRecord limits = caller.team;
    if (job.holds_slot() && HasJobWithoutSlot(job.team())) limits.set_jobs_max(kJobSlots);
    const Usage more{.stored_bytes = job.bytes(), .jobs = 1};
    // Of submissions under one quota only one at a time can succeed, so they take turns.
    Semaphore::Permit turn;
    if (HasQuota(limits)) {
      Semaphore& turns = quota_turns_.try_emplace(caller.team.name(), 1).first->second;
      turn = co_await Within(coordinator_->host, kQuotaTurnTimeout,
                             "the team's earlier submissions", turns.Acquire());
    }
    MetaTransaction quota =
        co_await CheckQuota(coordinator_->host, coordinator_->catalog, limits, more);
    co_await PutLists(coordinator_->catalog.meta, std::move(request.long_lists), job, quota);
    std::ranges::copy(caller.fence.conditions, std::back_inserter(quota.conditions));
    co_return co_await dispatcher_->Submit(std::move(request), caller.team, std::move(quota));
  }

  // As one is that came in under another quota, or under an earlier release.
  [[nodiscard]] bool HasJobWithoutSlot(const std::string& team) const {
    return std::ranges::any_of(board_->jobs(), [&](const auto& job) {
      return !job.second.holds_slot() && job.second.team() == team;
    });
  }

  Task<HttpResponse> Get(const ApiCall& call) {
    const Instant deadline = DeadlineOf(call);
    co_return co_await Answer(call, co_await Find(call.caller, call.arguments[0]), deadline);
  }

  Task<StoredJob> Find(const Principal& caller, const std::string& id) {
    return records_.Get({caller.token_hash, id},
                        [this, &caller, id] { return jobs_->Find(caller, id); });
  }

  // Returns when the job may have changed, or after `limit`. One caller watches for all.
  Task<> AwaitChange(const Record& job, Duration limit) {
    const auto [watch, is_new] = watches_.try_emplace(JobId(job.id()));
    if (!is_new) co_return co_await WaitAtMost(coordinator_->host, watch->second, limit);
    const auto end = [this, id = watch->first](Signal* over) {
      over->NotifyAll();
      watches_.erase(id);
    };
    const std::unique_ptr<Signal, decltype(end)> ending(&watch->second, end);
    co_await dispatcher_->Watch(job, limit);
  }

  [[nodiscard]] Instant DeadlineOf(const ApiCall& call) const {
    return coordinator_->host.Now() + (std::min(call.QueryNumber("wait", 0), kWaitSecondsMax) * 1s);
  }

  // Once the job has ended, and has all its copies if the call asks for that; or at the deadline.
  Task<HttpResponse> Answer(const ApiCall& call, StoredJob job, Instant deadline) {
    const Principal& caller = call.caller;
    Host& host = coordinator_->host;
    while (IsActive(job.record) && host.Now() + 1ms < deadline) {
      const Instant asked = host.Now();
      co_await AwaitChange(job.record, std::min(deadline - asked, kRereadPeriod));
      const int64_t watched = job.revision;
      if (const StoredJob* const ended = dispatcher_->JustEnded(JobId(job->id()))) {
        job = *ended;
        break;
      }
      job = co_await Find(caller, IdText(job->id()));
      // Nobody has the job just now, and Watch returns at once.
      if (job.revision == watched && host.Now() - asked < kFastPoll / 2)
        co_await host.Sleep(kFastPoll / 2);
    }
    pb::JobProgress progress;
    if (job->state() == Record::RUNNING) {
      const auto ask = [&] { return dispatcher_->Watch(job.record, 0s); };
      progress = co_await progress_.Get(std::pair(JobId(job->id()), job->driver()), ask);
      // It may have ended meanwhile.
      if (progress.phase().empty()) job = co_await Find(caller, IdText(job->id()));
    }
    if (job->state() == Record::QUEUED && !board_->jobs().contains(JobId(job->id()))) {
      co_await board_->Refresh();
    }
    nlohmann::json status = Status(job.record, progress);
    status.update(DescribeSources(job.record));
    const Instant copies_due = call.QueryNumber("all_copies", 0) != 0 ? deadline : host.Now();
    const bool all_copies = co_await AwaitCopies(caller, std::move(job), copies_due);
    status["all_copies"] = all_copies;
    co_return JsonResponse(status);
  }

  // False if some are still missing at the deadline.
  Task<bool> AwaitCopies(const Principal& caller, StoredJob job, Instant deadline) {
    if (job->state() != Record::COMMITTED) co_return false;
    while (!co_await copies_.HasAllCopies(job.record)) {
      if (coordinator_->host.Now() + kFastPoll > deadline) co_return false;
      co_await coordinator_->host.Sleep(kFastPoll);
      job = co_await Find(caller, IdText(job->id()));
    }
    co_return true;
  }

  [[nodiscard]] nlohmann::json Status(const Record& job, const pb::JobProgress& progress) const {
    nlohmann::json json = Describe(job);
    if (IsActive(job) && board_->closed_teams().contains(job.team())) {
      json["waiting_for"] = fmt::format("`eshuf team confirm {}`", job.team());
      return json;
    }
    if (job.state() == Record::QUEUED) {
      json["waiting_for"] = dispatcher_->WhyQueued(JobId(job.id()));
      return json;
    }
    if (job.state() == Record::RUNNING) AddProgress(progress, json);
    const auto driver = board_->coordinators().find(job.driver());
    if (driver != board_->coordinators().end()) json["coordinator"] = driver->second->name();
    return json;
  }

  Task<HttpResponse> List(const ApiCall& call) {
    const Principal& caller = call.caller;
    const JobFilter filter(call.request.query);
    std::vector<StoredJob> jobs;
    for (const auto& [key, job] : *co_await coordinator_->catalog.all_jobs.Read()) {
      if (caller.Sees(job.record) && filter.Passes(job.record)) jobs.push_back(job);
    }
    const size_t total = jobs.size();
    std::ranges::sort(jobs, std::greater(), [](const StoredJob& job) {
      return std::tuple(IsActive(job.record), job->submitted(), job.revision);
    });
    jobs.resize(std::min(total, call.QueryNumber("limit", kListedDefault)));
    std::vector<pb::JobProgress> progress(jobs.size());
    co_await ForEach(coordinator_->host, jobs.size(), 32,
                     [&](size_t i) { return FetchProgress(jobs[i].record, progress[i]); });
    nlohmann::json listed = nlohmann::json::array();
    for (size_t i = 0; i < jobs.size(); ++i) {
      listed.push_back(Status(jobs[i].record, progress[i]));
    }
    co_return JsonResponse({{"jobs", listed}, {"total", total}});
  }

  Task<> FetchProgress(const Record& job, pb::JobProgress& progress) {
    if (job.state() == Record::RUNNING) progress = co_await dispatcher_->Watch(job, 0s);
  }

  Task<HttpResponse> Cancel(const ApiCall& call) {
    for (;;) {
      StoredJob job = co_await jobs_->Find(call.caller, call.arguments[0]);
      call.caller.MustOwn(job.record);
      if (job->state() == Record::COMMITTED) {
        throw Error(ErrorKind::kConflict, "job {0} is already committed; `eshuf rm {0}` removes it",
                    call.arguments[0]);
      }
      if (!IsAborted(job.record)) {
        MarkEnded(job.record, Record::CANCELLED, *presence_);
        const Event event = JobEvent(call.actor(), job.record, "cancelled");
        if (!co_await jobs_->Replace(job, coordinator_->catalog.events.Note(event))) continue;
        Stop(job.record);
        dispatcher_->CountEnd(job.record);
      }
      if (job->state() == Record::CANCELLED)
        co_await TellOfRemoval(*coordinator_, JobId(job->id()));
      co_return JsonResponse(Describe(job.record));
    }
  }

  Task<HttpResponse> Remove(const ApiCall& call) {
    if (const auto earlier = co_await EarlierAnswer(coordinator_->catalog.meta, call)) {
      co_await TellOfRemoval(*coordinator_, JobId(StoredId(earlier->at("job").get<std::string>())));
      co_await ShareRevocations(*coordinator_);
      co_return JsonResponse(*earlier);
    }
    for (;;) {
      const StoredJob job = co_await jobs_->Find(call.caller, call.arguments[0]);
      call.caller.MustOwn(job.record);
      if (co_await jobs_->Remove(job, call.actor())) {
        if (IsActive(job.record)) Stop(job.record);
        co_await TellOfRemoval(*coordinator_, JobId(job->id()));
        if (!job->shared_with().empty() || IsAborted(job.record))
          co_await ShareRevocations(*coordinator_);
        co_return JsonResponse({{"job", IdText(job->id())}, {"removed", true}});
      }
    }
  }

  void Stop(const Record& job) {
    board_->NoteGone(JobId(job.id()));
    presence_->Nudge(job.driver());
  }

  CoordinatorContext* coordinator_;
  Jobs* jobs_;
  Board* board_;
  Presence* presence_;
  Dispatcher* dispatcher_;
  std::map<std::string, Semaphore> quota_turns_;  // By team.
  CopyCheck copies_;
  SharedFileCheck shared_files_{*coordinator_};

  // All ranks of a training run send the same requests, and share the work for them.
  std::set<std::string> submitted_;  // Hashes of requests, as are the next two's keys.
  FreshAnswers<std::string, StoredJob> submissions_{coordinator_->host, kPaceOfRanks};
  FreshAnswers<std::string, HttpResponse> previews_{coordinator_->host, kPaceOfRanks};
  FreshAnswers<std::pair<std::string, std::string>, StoredJob> records_{coordinator_->host,
                                                                        kPaceOfRanks};
  FreshAnswers<std::pair<JobId, uint64_t>, pb::JobProgress> progress_{coordinator_->host};
  std::map<JobId, Signal> watches_;
};

}  // namespace

Task<> ServeJobs(CoordinatorContext& coordinator, Board& board, Presence& presence) {
  Dispatcher dispatcher(coordinator, board, presence);
  JobApi api(coordinator, board, presence, dispatcher);
  co_await Race(coordinator.host, ServeMetrics(coordinator, board, dispatcher), dispatcher.Run());
}

}  // namespace eshuf
