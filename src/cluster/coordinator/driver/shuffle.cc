#include "cluster/coordinator/driver/shuffle.h"

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/driver/exchange_driver.h"
#include "cluster/coordinator/driver/plan.h"
#include "cluster/coordinator/driver/replicator.h"
#include "cluster/coordinator/driver/safekeeper.h"
#include "cluster/coordinator/driver/shard_cuts.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "records/order/mixture.h"
#include "records/order/shards.h"

namespace eshuf {
namespace {

constexpr Duration kCutTimeoutMax = 12 * kCallTimeout;
constexpr int kSlacksForCopies = 30;
constexpr std::array<Duration, 3> kSurveyTimeouts{kLookupTimeout, 2 * kCallTimeout,
                                                  12 * kCallTimeout};

Task<> SurveyOne(Fleet fleet, const pb::SurveyJob& request, Duration timeout, WorkerSurvey& survey,
                 std::vector<WorkerSurvey*>& unanswered) {
  Result<pb::JobSurvey> found =
      co_await Try(fleet.rpc.Ask<pb::JobSurvey>(survey.worker->peer(), request, timeout));
  if (found.ok()) {
    survey.found = std::move(found.value());
  } else if (fleet.IsAtHand(*survey.worker)) {
    unanswered.push_back(&survey);
  }
}

// What a worker does not show is made again. So if most are slow to answer, all get more time. But
// a worker that stalls cannot have more work to show than the job has had time for.
Task<std::vector<WorkerSurvey>> SurveyWorkers(Fleet fleet, const ShuffleSpec& spec) {
  co_await fleet.membership.Settled();
  std::vector<WorkerSurvey> surveys;
  for (const auto& [id, member] : fleet.membership.members()) {
    if (fleet.IsAtHand(member)) surveys.push_back({.worker = &member});
  }
  pb::SurveyJob request;
  request.set_job(spec.job);
  request.set_cells(spec.cells);
  std::vector<WorkerSurvey*> unanswered;
  unanswered.reserve(surveys.size());
  for (WorkerSurvey& survey : surveys) unanswered.push_back(&survey);
  for (const Duration timeout : kSurveyTimeouts) {
    const std::vector<WorkerSurvey*> asked = std::exchange(unanswered, {});
    const Duration for_stalls = std::min(fleet.slack(), spec.age);
    co_await ForEach(fleet.host, asked.size(), asked.size(), [&](size_t index) {
      return SurveyOne(fleet, request, timeout + for_stalls, *asked[index], unanswered);
    });
    if (timeout == kSurveyTimeouts.front() && 2 * unanswered.size() <= surveys.size()) break;
  }
  co_return surveys;
}

pb::Epoch EpochOf(const ShuffleSpec& spec) {
  pb::Epoch epoch;
  epoch.set_version(kDocumentVersion);
  epoch.set_seed(spec.seed);
  epoch.set_epoch(spec.epoch);
  epoch.set_cells(spec.cells);
  *epoch.mutable_format() = JoinedFormat(spec);
  return epoch;
}

// The steps between the plan and the commit.
class Shuffler {
 public:
  Shuffler(Fleet fleet, const ShuffleSpec& spec, Plan& plan,
           const std::vector<WorkerSurvey>& surveys, ShuffleProgress& progress)
      : fleet_(fleet),
        spec_(&spec),
        plan_(&plan),
        progress_(&progress),
        keeper_(fleet, plan.slots.bytes(), spec.guards_against_losses,
                std::bind_front(&Shuffler::AddHolder, this)),
        driver_(fleet, plan,
                {.ranges = CutEvenly({.end = spec.cells}, spec.cells, plan.sizing.order_tasks),
                 .on_made = std::bind_front(&Safekeeper::NoteMade, &keeper_)},
                surveys),
        replicator_(fleet, progress, std::bind_front(&Shuffler::AddHolder, this)) {
    for (const auto& [worker, found] : surveys) {
      for (const pb::Segment& segment : found.segments()) keeper_.AddHolder(segment, worker->id());
    }
  }

  // Makes whatever segments are missing.
  Task<> Exchange() {
    const Instant began = fleet_.host.Now();
    TaskGroup leavers(fleet_.host);
    leavers.Spawn(LetLeaversGo());
    Result<std::vector<pb::Segment>> made = co_await Try(driver_.Run(*progress_));
    exchange_time_ += fleet_.host.Now() - began;
    // After a conflict the tasks are another driver's.
    if (!made.ok() && !made.Is(ErrorKind::kConflict)) driver_.Release();
    segments_ = std::move(made.value());
    progress_->Enter("committing", fleet_.host.Now());
  }

  void Check() const { plan_->slots.expected().Check(segments_, spec_->cells); }

  // Makes the copies that the commit needs, and finds where the shards end. False if a segment's
  // holder has failed meanwhile.
  Task<bool> PrepareCommit() {
    bool all_held = true;
    for (pb::Segment& segment : segments_) all_held &= ListHoldersThatCount(segment);
    if (!all_held) co_return false;
    CopyGoal goal;
    if (spec_->copy_goal) goal = co_await spec_->copy_goal(segments_.size());
    // Among slow workers, a copy that fails says little of its source.
    const Duration timeout = std::min(exchange_time_, kSlacksForCopies * driver_.slack());
    const HolderFailed failed = std::bind_front(&Shuffler::DropHolder, this);
    if (!co_await replicator_.Run(segments_, goal, timeout, failed)) co_return false;
    shards_.reset();
    co_await Race(fleet_.host, Cut(), driver_.UntilIncomplete());
    co_return shards_.has_value();
  }

  // See ExchangeDriver::Finish for `keepers`.
  Task<pb::Epoch> Finish(JobKeepers& keepers) {
    CHECK(shards_.has_value());
    const std::vector<pb::Shard>& shards = *shards_;
    co_await keeper_.Finish();
    co_await cutter_.Forget();
    keepers = co_await driver_.Finish();
    pb::Epoch epoch = EpochOf(*spec_);
    plan_->coding.AddTo(epoch);
    if (!spec_->mix.sources().empty()) {
      *epoch.mutable_mix() = spec_->mix;
      const std::vector<pb::Amount> amounts = plan_->slots.expected().Amounts();
      epoch.mutable_amounts()->Add(amounts.begin(), amounts.end());
    }
    co_await OffloadIfMany(fleet_.host, segments_.size() + shards.size(), [&] {
      for (pb::Segment& segment : std::exchange(segments_, {})) {
        *epoch.add_segments() = std::move(segment);
      }
      epoch.mutable_shards()->Add(shards.begin(), shards.end());
    });
    co_return epoch;
  }

 private:
  Task<> Cut() {
    pb::Amount all;
    for (const pb::Amount& each : plan_->slots.expected().Amounts()) {
      AddTo(all, each.records(), each.bytes());
    }
    const uint64_t count = spec_->shards.value_or(DefaultShardCount(all.records(), all.bytes()));
    const HolderFailed failed = [this, timeout = cut_timeout_](const pb::Segment& segment,
                                                               WorkerId holder) {
      cut_timeout_ = std::min(2 * timeout, kCutTimeoutMax);  // The next may be no quicker.
      DropHolder(segment, holder);
    };
    // To make a holder's segments again takes another reading of the input, so that is worth
    // waiting.
    const Duration least = cut_timeout_ + driver_.slack();
    const CutTimeouts timeout{.if_well = (2 * least) + std::min(exchange_time_, kCutTimeoutMax),
                              .if_unwell = least};
    shards_ = co_await cutter_.Cut(segments_, count, timeout, failed);
  }

  void AddHolder(const pb::Segment& segment, WorkerId holder) {
    driver_.AddHolder(segment, holder);
    keeper_.AddHolder(segment, holder);
  }

  void DropHolder(const pb::Segment& segment, WorkerId holder) {
    driver_.DropHolder(CellsOf(segment), holder);
    keeper_.DropHolder(segment, holder);
  }

  // A worker with notice need not stay for a job that has neither a task nor a last copy on it.
  Task<> LetLeaversGo() {
    std::set<WorkerId>& let_go = progress_->let_go;
    while (true) {
      co_await fleet_.host.Sleep(kHeartbeatInterval);
      for (const auto& [id, member] : fleet_.membership.members()) {
        if (member.takes_work()) let_go.erase(id);
        if (member.duty == Duty::kLeaves && member.live && !let_go.contains(id) &&
            !driver_.HasTasksOn(id) && !keeper_.DependsOn(id)) {
          let_go.insert(id);
        }
      }
    }
  }

  // Leaves out the holders that are silent or have been let go. False if that leaves none, and the
  // segment must be made again.
  bool ListHoldersThatCount(pb::Segment& segment) {
    const std::set<WorkerId>& let_go = progress_->let_go;
    if (let_go.empty() && segment.blob().holders_size() == 1) return true;
    std::vector<WorkerId> at_hand;
    std::vector<WorkerId> silent;  // They may have answered the job, though they are not heard.
    for (const WorkerId holder : HoldersOf(segment.blob())) {
      if (let_go.contains(holder)) continue;
      (fleet_.IsAtHand(*fleet_.membership.Find(holder)) ? at_hand : silent).push_back(holder);
    }
    const std::vector<WorkerId>& holders = at_hand.empty() ? silent : at_hand;
    if (holders.empty()) {
      for (const WorkerId holder : HoldersOf(segment.blob())) DropHolder(segment, holder);
    }
    segment.mutable_blob()->mutable_holders()->Assign(holders.begin(), holders.end());
    return !holders.empty();
  }

  Fleet fleet_;
  const ShuffleSpec* spec_;
  Plan* plan_;
  ShuffleProgress* progress_;
  Safekeeper keeper_;
  ExchangeDriver driver_;
  Replicator replicator_;
  ShardCutter cutter_{fleet_};
  std::vector<pb::Segment> segments_;
  std::optional<std::vector<pb::Shard>> shards_;
  Duration cut_timeout_ = kLookupTimeout;
  Duration exchange_time_{};
};

// Makes the runs only for their reports. Workers keep what they are first told of an exchange, so
// this is one of its own.
Task<uint64_t> CountRecords(Fleet fleet, const ShuffleSpec& spec, ShuffleProgress& progress) {
  Plan plan = co_await MakePlan(fleet, spec, progress);
  plan.slots.AskForAudits(spec.names);
  plan.job.set_id(fleet.host.Random());
  ExchangeDriver driver(fleet, plan, {}, {});
  co_await driver.Run(progress);
  driver.Release();
  uint64_t records = 0;
  for (const pb::Amount& amount : plan.slots.expected().Amounts()) records += amount.records();
  co_return records;
}

Task<pb::Epoch> ExchangeAndCheck(Fleet fleet, const ShuffleSpec& spec, Plan plan,
                                 std::vector<WorkerSurvey> surveys, ShuffleProgress& progress,
                                 JobKeepers& keepers) {
  Shuffler shuffler(fleet, spec, plan, std::exchange(surveys, {}), progress);
  do {
    co_await shuffler.Exchange();
    shuffler.Check();
  } while (!co_await shuffler.PrepareCommit());
  co_return co_await shuffler.Finish(keepers);
}

Task<> KeepAlive(Fleet fleet, const JobKeepers& keepers) {
  while (true) {
    co_await fleet.host.Sleep(kKeepAliveInterval);
    keepers.Tell(fleet, /*release=*/false);
  }
}

}  // namespace

Task<> Shuffle(Fleet fleet, ShuffleSpec spec, ShuffleProgress& progress, EpochCommitter commit) {
  fleet.is_for_job = true;
  if (!spec.records && IsWorthCounting(spec.mix)) {
    spec.records = co_await CountRecords(fleet, spec, progress);
  }
  std::vector<WorkerSurvey> surveys;
  if (spec.resumed) surveys = co_await SurveyWorkers(fleet, spec);
  Plan plan = co_await MakePlan(fleet, spec, progress);
  plan.slots.AskForAudits(spec.names);
  PlanWaves(fleet, surveys, plan);
  if (fleet.host.priority() == Priority::kInteractive && spec.crowded)
    fleet.membership.MakeWayForSmallJob();
  JobKeepers keepers;
  pb::Epoch epoch = co_await ExchangeAndCheck(fleet, spec, std::move(plan), std::move(surveys),
                                              progress, keepers);
  TaskGroup keep_alive(fleet.host);
  if (!keepers.workers.empty()) keep_alive.Spawn(KeepAlive(fleet, keepers));
  const Result<> committed = co_await Try(commit(std::move(epoch)));
  // After a conflict the segments are another driver's.
  if (!committed.Is(ErrorKind::kConflict)) keepers.Tell(fleet, /*release=*/true);
  committed.ThrowIfFailed();
}

}  // namespace eshuf
