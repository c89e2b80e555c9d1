#include "sim/users.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/client/exclusions.h"
#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_timing.h"
#include "sim/reads.h"
#include "sim/record_source.h"

namespace eshuf::sim {
namespace {

using Fate = JobPlan::Fate;

// Finding out that data is gone for good takes longer than any recovery, since a silent worker
// may hold it for kAbsenceMax.
constexpr Duration kDespairMax = kAbsenceMax + 300s;

bool Mentions(std::string_view text, std::string_view words) {
  return text.find(words) != std::string_view::npos;
}

bool HasFault(const Scenario& scenario, std::string_view words) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return Mentions(FaultKinds()[fault.kind].name, words);
  });
}

bool IsActive(const std::string& state) { return state == "queued" || state == "running"; }

nlohmann::json RequestFor(const JobPlan& job, const std::vector<std::string>& datasets) {
  nlohmann::json request = {{"datasets", datasets}, {"seed", job.seed},
                            {"epoch", job.epoch},   {"shards", job.shards},
                            {"spare", job.spare},   {"expire_after_seconds", kEpochLifeSeconds}};
  if (job.repeats.empty()) return request;
  const auto decimal = [](uint64_t thousandths) { return fmt::format("{}e-3", thousandths); };
  for (const uint64_t repeat : job.repeats) request["repeat"].push_back(decimal(repeat));
  for (const uint64_t consumed : job.consumed) request["consumed"].push_back(decimal(consumed));
  request.update({{"holdout", decimal(job.holdout)},
                  {"holdout_by", job.HoldoutBy()},
                  {"only_holdout", job.only_holdout}});
  return request;
}

}  // namespace

Users::Users(Cluster& cluster, Faults& faults, const Ledger& ledger, const Scenario& scenario)
    : world_(&cluster.world),
      host_(&cluster.client),
      faults_(&faults),
      ledger_(&ledger),
      cluster_plan_(&cluster.plan),
      recovery_max_(scenario.recovery_max),
      copies_(scenario.cluster.copies),
      shrinks_disks_(HasFault(scenario, "disks_cramped") || HasFault(scenario, "machine_small")),
      api_(cluster.client, cluster.Api()) {
  for (const DatasetPlan& plan : scenario.datasets) {
    records_.emplace_back(plan);
    datasets_.push_back({.plan = plan, .name = fmt::format("set{}", datasets_.size())});
  }
  for (const JobPlan& plan : scenario.jobs) {
    jobs_.push_back({.plan = plan, .expected = {records_, plan}});
    for (const size_t dataset : plan.datasets) ++datasets_[dataset].submissions_to_come;
  }
}

Task<> Users::Watchdog(std::string what, Duration needs) {
  co_await faults_->CalmFor(std::max(recovery_max_, needs));
  if (faults_->losses.overdrawn()) co_await faults_->CalmFor(kDespairMax);
  world_->Fail("no end to {}, long after the last fault", what);
  co_await Forever();
}

Task<bool> Users::Insist(std::string what, std::function<Task<>()> attempt, Duration needs) {
  while (true) {
    const Duration troubled = faults_->troubled();
    const Result<> done = co_await Try(Race(*host_, attempt(), Watchdog(what, needs)));
    if (done.ok()) co_return true;
    host_->Log("user_error", "{}: {}", what, done.error().what());
    if (faults_->losses.overdrawn()) co_return false;
    const bool passing = done.Is(ErrorKind::kUnavailable) || done.Is(ErrorKind::kExhausted);
    if (!passing || faults_->troubled() == troubled) {
      world_->Fail("{} failed without excuse: {}", what, done.error().what());
    }
    co_await host_->Sleep(500ms);
  }
}

Task<> Users::Work() {
  TaskGroup users(*host_);
  for (size_t index = 0; index < datasets_.size(); ++index) users.Spawn(LiveDataset(index));
  for (Job& job : jobs_) users.Spawn(LiveJob(job));
  co_await users.Join();
}

Task<> Users::LiveDataset(size_t index) {
  Dataset& dataset = datasets_[index];
  dataset.exists = true;
  faults_->Notice(Moment::kUploadBegun);
  co_await ForEach(*host_, dataset.plan.parts, dataset.plan.parts,
                   [&](size_t part) { return AddPart(index, part); });
  dataset.settled = true;
  progress_.NotifyAll();
  if (!dataset.exists) co_return;
  host_->Log("dataset_confirmed", "{}", dataset.name);
  faults_->Notice(Moment::kDatasetConfirmed);
  if (!dataset.plan.removed_early) co_return;
  while (dataset.submissions_to_come > 0) co_await progress_.Wait();
  dataset.exists = false;
  co_await Insist("removing a dataset", [&] { return Remove("/v1/datasets/" + dataset.name); });
}

Task<> Users::AddPart(size_t index, uint32_t part) {
  Dataset& dataset = datasets_[index];
  const auto upload = [&] { return Upload(index, part, dataset.name); };
  if (const Duration limit = dataset.plan.interrupt_after; limit > 0s) {
    (void)co_await Try(Within(*host_, limit, "a user", upload()));
  }
  if (!co_await Insist("adding " + dataset.name, upload, dataset.plan.load_max))
    dataset.exists = false;
}

Task<> Users::Upload(size_t index, uint32_t part, std::string name) {
  const DatasetPlan& plan = datasets_[index].plan;
  const std::unique_ptr<BatchSource> source = MakeSource(records_[index], plan, part);
  AddOptions options{.dataset = std::move(name), .part = part, .parts = plan.parts};
  if (plan.seed % 3 == 0) options.pool_bytes = 0;  // Readers then send from their own buffers.
  const Duration troubled = faults_->troubled();
  Result<AddResult> added = co_await Try(AddFromSource(api_, std::move(options), *source));
  // A load is given up if it has not renewed its grant for so long, and it renews only now and
  // then.
  if (added.Is(ErrorKind::kNotFound) &&
      faults_->troubled() - troubled > kLoadSilenceMax - (kUploadIdleMax / kRenewalsInAGrant)) {
    throw Error(ErrorKind::kUnavailable, "{}", added.error().what());
  }
  added.ThrowIfFailed();
}

// A removal whose answer was lost finds nothing the second time.
Task<> Users::Remove(std::string path) {
  Result<nlohmann::json> removed = co_await Try(api_.Delete(std::move(path)));
  if (!removed.Is(ErrorKind::kNotFound)) removed.ThrowIfFailed();
}

Task<> Users::LiveJob(Job& job) {
  const auto all = [&](bool Dataset::* holds) {
    return std::ranges::all_of(job.plan.datasets, [&](size_t i) { return datasets_[i].*holds; });
  };
  while (!all(&Dataset::settled)) co_await progress_.Wait();
  co_await host_->Sleep(job.plan.submit_after);
  if (all(&Dataset::exists)) {
    faults_->Notice(Moment::kSubmitted);
    co_await Insist("submitting", [&] { return Submit(job); });
  }
  for (const size_t dataset : job.plan.datasets) --datasets_[dataset].submissions_to_come;
  progress_.NotifyAll();
  if (job.id.empty()) co_return;

  TaskGroup others(*host_);
  others.Spawn(MeetFate(job));
  others.Spawn(ReadEarly(job));
  co_await Insist("job " + job.id, [&] { return AwaitEnd(job); });
  for (int reads = 0; reads < 2 && job.state == "committed"; ++reads) {
    faults_->Notice(Moment::kReadBegun);
    co_await Insist("reading " + job.id, [&] { return Read(job, false); });
  }
  co_await others.Join();
  if (job.state == "committed" && job.plan.stopped_at) co_await LiveSequel(job);
}

// It names neither the holdout nor the exclusions, and outlives the job from which it has them.
Task<> Users::LiveSequel(Job& job) {
  const JobPlan& plan = job.plan;
  const uint64_t position = job.expected.numbers.size() * plan.stopped_at.value_or(0) / 1000;
  const JobPlan next{.datasets = plan.datasets,
                     .seed = plan.seed,
                     .epoch = plan.epoch + 1,
                     .shards = plan.shards,
                     .spare = plan.spare,
                     .repeats = plan.sequel_repeats};
  Job& sequel = jobs_.emplace_back(next, ExpectedEpoch(records_, plan, position),
                                   fmt::format("{}:{}", job.id, position));
  faults_->Notice(Moment::kSubmitted);
  co_await RunJob(sequel);
  job.removal_sent = true;
  co_await Insist("removing " + job.id, [&] { return Remove("/v1/jobs/" + job.id); });
  if (sequel.state != "committed") co_return;
  world_->Count("sequels");
  faults_->Notice(Moment::kReadBegun);
  co_await Insist("reading " + sequel.id, [&] { return Read(sequel, false); });
}

// A fault can make the disks small, and a coordinator may hear late that they have grown again.
// Until then it rightly refuses a job as too large for them.
Task<nlohmann::json> Users::PostJob(nlohmann::json request) {
  while (true) {
    Result<nlohmann::json> job = co_await Try(api_.Post("/v1/jobs", request));
    if (job.ok() || !Mentions(job.error().what(), "can never fit")) co_return job.value();
    if (!shrinks_disks_) world_->Fail("on disks that no fault shrinks, {}", job.error().what());
    co_await host_->Sleep(500ms);
  }
}

// The same request gives the same job.
Task<> Users::Submit(Job& job) {
  std::vector<std::string> names;
  names.reserve(job.plan.datasets.size());
  for (const size_t dataset : job.plan.datasets) names.push_back(datasets_[dataset].name);
  nlohmann::json request = RequestFor(job.plan, names);
  if (!job.after.empty()) request["after"] = job.after;
  NumberSets excluded;
  for (const size_t dataset : job.plan.datasets) {
    std::vector<uint64_t> numbers;
    for (uint64_t record = 0; record < records_[dataset].size(); ++record) {
      if (IsExcluded(job.plan, record)) numbers.push_back(record);
    }
    excluded[datasets_[dataset].name] = NumberSet::Of(numbers);
  }
  request.update(co_await SendExclusions(api_, excluded));
  const nlohmann::json first = co_await PostJob(request);
  const nlohmann::json again = co_await PostJob(request);
  if (first.at("job") != again.at("job") && !MayFail(first.at("job"))) {
    world_->Fail("one request made two jobs");
  }
  job.id = again.at("job");
  // The ledger holds the cluster to this number.
  if (again.at("copies") != (job.plan.spare ? copies_ : 1)) {
    world_->Fail("job {} promises {} copies", job.id, again.at("copies").dump());
  }
  host_->Log("job_submitted", "{}", job.id);
}

void Users::NoteState(Job& job, const std::string& state_before, const std::string& state) {
  const bool ended_before = !state_before.empty() && !IsActive(state_before);
  if ((ended_before && state != state_before) || (state_before == "running" && state == "queued")) {
    world_->Fail("job {} was reported {} and then {}", job.id, state_before, state);
  }
  if (state == "committed" && !ledger_->EverCommitted(JobId(StoredId(job.id)))) {
    world_->Fail("job {} was reported committed, and is not", job.id);
  }
  if (state == "cancelled" && !job.cancel_sent) world_->Fail("nobody cancelled job {}", job.id);
  if (state == job.state || (!job.state.empty() && !IsActive(job.state))) return;
  job.state = state;
  host_->Log("job_seen_" + state, "{}", job.id);
  if (state == "committed") faults_->Notice(Moment::kCommitReported);
}

// A job outwaits any fault that leaves its input on a disk.
bool Users::MayFail(const std::string& job) const {
  return faults_->losses.overdrawn() && ledger_->LackedInput(JobId(StoredId(job)));
}

Task<> Users::AwaitEnd(Job& job) {
  const HttpRequest request{
      .method = "GET", .path = "/v1/jobs/" + job.id, .query = {{"wait", "5"}}};
  do {
    const std::string before = job.state;
    Result<nlohmann::json> status = co_await Try(api_.SendForJson(request));
    if (status.Is(ErrorKind::kNotFound) && job.removal_sent) co_return;
    NoteState(job, before, status.value().at("state"));
    if (IsActive(job.state)) host_->Log("job_waiting", "{}", status.value().dump());
    const std::string error = status.value().value("error", "");
    if (job.state == "failed" && (!MayFail(job.id) || Mentions(error, "too full"))) {
      world_->Fail("job {} failed without excuse: {}", job.id, error);
    }
  } while (IsActive(job.state));
}

Task<> Users::MeetFate(Job& job) {
  if (job.plan.fate == Fate::kKept) co_return;
  co_await host_->Sleep(job.plan.fate_after);
  if (job.plan.fate == Fate::kCancelled) {
    job.cancel_sent = true;
    co_await Insist("cancelling " + job.id, [&] { return Cancel(job); });
  } else {
    job.removal_sent = true;
    host_->Log("job_removal_sent", "{}", job.id);
    co_await Insist("removing " + job.id, [&] { return Remove("/v1/jobs/" + job.id); });
  }
}

Task<> Users::Cancel(Job& job) {
  const std::string before = job.state;
  Result<nlohmann::json> status =
      co_await Try(api_.Post(fmt::format("/v1/jobs/{}/cancel", job.id), nlohmann::json::object()));
  const bool too_late = status.Is(ErrorKind::kConflict);
  NoteState(job, before, too_late ? "committed" : status.value().at("state").get<std::string>());
}

Task<> Users::ReadEarly(Job& job) {
  for (int reads = 0; reads < 3 && job.state != "committed"; ++reads) {
    co_await Insist("reading early " + job.id, [&] { return Read(job, false); });
    co_await host_->Sleep(world_->dice().Magnitude(1ms, 1s));
  }
}

Task<> Users::Read(Job& job, bool whole) {
  const JobId id(StoredId(job.id));
  const bool committed_before = ledger_->EverCommitted(id);
  const Reading reading{*world_, api_, job.id, job.expected, *cluster_plan_};
  Result<> read = co_await Try(whole ? ReadWhole(reading) : ReadAnyhow(reading));
  if (read.Is(ErrorKind::kNotFound) && job.removal_sent) co_return;
  if (read.Is(ErrorKind::kConflict) && !committed_before) {
    world_->Count("uncommitted_reads_refused");
    co_return;
  }
  read.ThrowIfFailed();
  if (!ledger_->EverCommitted(id)) world_->Fail("job {} was read without being committed", job.id);
  host_->Log("read_checked", "{}", job.id);
}

Task<> Users::RunJob(Job& job) {
  if (!co_await Insist("submitting", [&] { return Submit(job); })) co_return;
  co_await Insist("job " + job.id, [&] { return AwaitEnd(job); });
}

Task<> Users::ReadEverything() {
  JobPlan plan{.seed = std::to_string(world_->dice().Next())};
  for (size_t index = 0; index < datasets_.size(); ++index) {
    if (datasets_[index].exists) plan.datasets.push_back(index);
  }
  if (!plan.datasets.empty())
    co_await RunJob(jobs_.emplace_back(plan, ExpectedEpoch(records_, plan)));
  co_await ReadCommitted();
}

Task<> Users::ReadCommitted() {
  for (Job& job : jobs_) {
    if (job.state != "committed" || job.removal_sent) continue;
    co_await Insist(
        "reading all of " + job.id, [&] { return Read(job, true); },
        WholeReadMax(job.expected, *cluster_plan_));
  }
}

Task<> Users::WorkBlindly() {
  for (uint32_t part = 0; part < datasets_.front().plan.parts; ++part) {
    (void)co_await Try(Upload(0, part, "blind"));
  }
  const nlohmann::json request = RequestFor({.seed = "blind"}, {"blind"});
  (void)co_await Try(api_.Post("/v1/jobs", request));
  co_await host_->Sleep(1s);
  (void)co_await Try(Remove("/v1/datasets/blind"));
  co_await Forever();
}

Task<> Users::RemoveEverything() {
  for (const Job& job : jobs_) {
    if (job.id.empty()) continue;
    co_await Insist("removing " + job.id, [&] { return Remove("/v1/jobs/" + job.id); });
  }
  for (const Dataset& dataset : datasets_) {
    co_await Insist("removing a dataset", [&] { return Remove("/v1/datasets/" + dataset.name); });
  }
}

}  // namespace eshuf::sim
