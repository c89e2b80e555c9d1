#include "cluster/coordinator/driver/exchange_driver.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr Duration kIdleMax = 2 * kSlowPoll;

// A job names so many of the workers that have less than this share of the median speed.
constexpr size_t kSlowestNamed = 5;
constexpr double kSlowShare = 0.8;

// Between these, an exchange waits for its input for as long as it has worked.
constexpr Duration kInputTimeoutMin = 2 * kDeadAfter;
constexpr Duration kInputTimeoutMax = 3 * kRestartMax / 2;
static_assert(kInputTimeoutMin > kRestAfterFailure);

// A block keeps each record's size, and a segment its number too. A woven one also takes a
// note of each until it is finished.
double SegmentBytesForEachCell(const JobBlocks& slots, const pb::ExchangeJob& job) {
  const uint64_t bytes = slots.bytes() + ((job.has_waves() ? 24 : 4) * job.records());
  return static_cast<double>(bytes) / job.cells();
}

}  // namespace

ExchangeDriver::ExchangeDriver(Fleet fleet, Plan& plan, SegmentGoal goal,
                               const std::vector<WorkerSurvey>& surveys)
    : fleet_(fleet),
      job_(plan.job),
      all_stored_(plan.slots.all_stored()),
      job_workers_(fleet, JobId(job_.id()), plan.sizing),
      attempts_(fleet, job_workers_, job_, news_),
      supply_(fleet, job_workers_, plan.slots, job_.waves(), plan.reread, plan.find_document,
              plan.caches),
      runs_(fleet, job_workers_, attempts_, plan.slots, supply_, job_, plan.sizing),
      segments_(fleet, job_workers_, attempts_, plan.sizing, job_, std::move(goal), surveys,
                SegmentBytesForEachCell(plan.slots, job_)),
      // Waits for users' files say little of the workers, and one team's mount must not mark them
      // for all. Nor must a rebuild, whose tasks are too short to compare.
      stragglers_(fleet, job_workers_, FirstGuess(plan.sizing),
                  plan.slots.all_stored() && job_.wanted().empty(), job_.has_waves()),
      began_(fleet.host.Now()),
      keep_alive_(fleet.host) {
  for (const auto& [worker, found] : surveys) runs_.Adopt(*worker, found);
  if (job_.has_waves()) waves_.emplace(fleet, job_, attempts_, runs_, segments_);
  keep_alive_.Spawn(KeepAlive());
}

Task<std::vector<pb::Segment>> ExchangeDriver::Run(ShuffleProgress& progress) {
  for (TakeNews(); !segments_.complete() || !runs_.audited(); TakeNews()) {
    const Duration wait = Dispatch();
    Report(progress);
    GiveWayUnlessInputIsNear(progress);
    co_await WaitAtMost(fleet_.host, news_, runs_.has_more() ? 1ms : wait);
  }
  progress.pace.reset();
  if (const double moved = segments_.share_moved(); moved > 0) {
    fleet_.host.Log("second_attempts", "job {:016x}: at {:.1f}% of its cells", job_.id(),
                    100 * moved);
  }
  std::vector<pb::Segment> segments;
  co_await OffloadIfMany(fleet_.host, segments_.size(), [&] { segments = segments_.segments(); });
  co_return segments;
}

// Returns how soon it is due again without any news.
Duration ExchangeDriver::Dispatch() {
  Duration wait = ReviewInterval();
  if (!waves_) {
    runs_.Dispatch();
    segments_.Dispatch(runs_.complete());
    return wait;
  }
  if (job_workers_.AreAllTooSmall()) {
    Release();
    throw Error(ErrorKind::kExhausted, "it was planned for workers with more memory than are left");
  }
  segments_.Dispatch(waves_->has_turn() && !runs_.lacks_room());
  wait = std::min(wait, waves_->Turn());
  runs_.Dispatch();
  return wait;
}

Task<> ExchangeDriver::UntilIncomplete() {
  for (; segments_.complete(); TakeNews()) co_await fleet_.host.Sleep(kReviewInterval);
}

void ExchangeDriver::DropHolder(CellRange range, WorkerId holder) {
  job_workers_.NoteFailure(holder, "it does not give a segment that it has made");
  segments_.DropHolder(range, holder);
}

void ExchangeDriver::TakeNews() {
  for (const auto& [copy, holder] : std::exchange(new_copies_, {}))
    segments_.AddHolder(copy, holder);
  while (std::optional<Attempt> attempt = attempts_.TakeEnded()) {
    if (attempt->failure) {
      NoteFailure(*attempt, *attempt->failure);
    } else {
      stragglers_.NoteDelivered(*attempt);
      last_failure_.clear();
    }
    if (attempt->kind == pb::TaskId::PARTITION) {
      segments_.NoteRunEnded(*attempt);
      runs_.Ended(*attempt);
    } else {
      segments_.Ended(*attempt);
    }
  }
  if (fleet_.host.Now() - reviewed_ >= ReviewInterval() || job_workers_.needs_review()) {
    Review();
  }
}

void ExchangeDriver::NoteFailure(const Attempt& attempt, const Error& failure) {
  const ErrorKind kind = attempt.unreachable ? ErrorKind::kUnavailable : failure.kind();
  if (kind == ErrorKind::kConflict) throw Error(failure);
  if (kind == ErrorKind::kInvalid) {
    if (supply_.TryOtherReaders(attempt)) return;
    if (!job_workers_.TurnToLargerThan(attempt.worker)) throw Error(failure);
  }
  if (kind == ErrorKind::kExhausted) {
    job_workers_.room().NoteFull(attempt.worker, failure.what());
  } else if (attempt.kind == pb::TaskId::ORDER || kind != ErrorKind::kNotFound) {
    // Otherwise what failed was reading a block from somebody else.
    job_workers_.NoteFailure(attempt.worker, failure.what());
    if (!attempt.unreachable) last_failure_ = failure.what();
  }
}

// A review looks at every task, so among very many it comes less often. A worker has fewer in
// waves.
Duration ExchangeDriver::ReviewInterval() const {
  const size_t many = waves_ ? 512 : 4096;
  return kReviewInterval * std::min<size_t>(1 + (attempts_.size() / many), 4);
}

void ExchangeDriver::Review() {
  reviewed_ = fleet_.host.Now();
  pace_due_ = true;
  const std::set<WorkerId> slow = segments_.Measure(!runs_.complete());
  job_workers_.set_usual_stall(
      std::max(segments_.speeds().usual_stall(), stragglers_.usual_stall()));
  job_workers_.Review(
      stragglers_.Find(attempts_.UnderWay(), slow, segments_.speeds(), segments_.time_left()));
  runs_.Review();
  segments_.Review();
  // Order tasks must not keep other jobs out while a block is out of reach, or its run has no room.
  if ((!waves_ && supply_.longest_wait() > kRestAfterFailure) || runs_.lacks_room())
    segments_.RecallAll();
  // One team's slow mount must not keep the turn from others.
  if (waves_) waves_->Review(all_stored_ ? job_workers_.slack() : fleet_.slack());
  if (attempts_.size() > 0) last_busy_ = reviewed_;
  fraction_ =
      waves_ ? segments_.fraction() : (0.15 * runs_.fraction()) + (0.85 * segments_.fraction());
  if (fraction_ > best_fraction_) moved_ = reviewed_;
  best_fraction_ = std::max(best_fraction_, fraction_);
  ReviewRoom();
}

void ExchangeDriver::ReviewRoom() {
  const bool all_late = job_workers_.room().refusing() &&
                        std::ranges::all_of(attempts_.UnderWay(), [this](const Attempt* attempt) {
                          return job_workers_.IsLate(attempt->worker);
                        });
  try {
    job_workers_.room().Review(best_fraction_, all_late && supply_.waiting_for().empty());
  } catch (const Error&) {
    Release();
    throw;
  }
}

// It holds a turn and disk space, which others could use meanwhile.
void ExchangeDriver::GiveWayUnlessInputIsNear(ShuffleProgress& progress) {
  const Duration timeout = std::min(kInputTimeoutMin + (moved_ - began_), kInputTimeoutMax);
  if (reviewed_ - moved_ < timeout) return;
  progress.awaited = supply_.AwaitedFor(timeout);
  if (!progress.awaited) return;
  Release();
  throw Error(ErrorKind::kUnavailable, "waited in vain for {}", progress.awaited->what());
}

std::optional<pb::ExchangePace> ExchangeDriver::MeasuredPace() {
  const Speeds& speeds = segments_.speeds();
  if (speeds.cells_seen() == 0) return std::nullopt;
  const double cell_bytes = static_cast<double>(job_.bytes()) / job_.cells();
  pb::ExchangePace pace;
  pace.set_rate(cell_bytes * speeds.rate());
  pace.set_median_speed(cell_bytes * speeds.median());
  std::multimap<double, const Member*> slow;
  for (const auto& [id, member] : fleet_.membership.members()) {
    if (!member.live || !job_workers_.TookPart(id)) continue;
    const double speed = speeds.stalled().contains(id) ? 0 : cell_bytes * speeds.Of(id).capacity;
    pace.set_capacity(pace.capacity() + speed);
    if (speed < kSlowShare * pace.median_speed()) slow.emplace(speed, &member);
  }
  for (const auto& [speed, member] : slow | std::views::take(kSlowestNamed)) {
    pb::ExchangePace::Worker& worker = *pace.add_slowest();
    worker.set_name(member->name());
    worker.set_speed(speed);
  }
  return pace;
}

void ExchangeDriver::Report(ShuffleProgress& progress) {
  const char* const phase = runs_.ever_pullable() ? "exchanging" : "partitioning";
  progress.Enter(waves_ && waves_->waits_in_line() ? "waiting" : phase, fleet_.host.Now());
  progress.fraction = fraction_;
  if (std::exchange(pace_due_, false)) progress.pace = MeasuredPace();
  progress.waiting_for = supply_.waiting_for();
  if (progress.waiting_for.empty() && waves_ && !waves_->has_turn() && runs_.complete()) {
    progress.waiting_for = "the large jobs before it";
  }
  if (job_workers_.room().lacking()) progress.waiting_for = "disk space on the workers";
  if (progress.waiting_for.empty() && reviewed_ - last_busy_ > kIdleMax) {
    progress.waiting_for = last_failure_.empty() ? "enough workers to answer" : last_failure_;
  }
}

Task<> ExchangeDriver::KeepAlive() {
  while (true) {
    co_await fleet_.host.Sleep(kKeepAliveInterval);
    Keepers(/*only_idle=*/true).Tell(fleet_, /*release=*/false);
  }
}

void ExchangeDriver::Release() {
  keep_alive_.Cancel();
  Keepers(/*only_idle=*/false).Tell(fleet_, /*release=*/true);
}

Task<JobKeepers> ExchangeDriver::Finish() {
  if (!waves_) Release();
  co_await OffloadIfMany(fleet_.host, segments_.size(), [this] { segments_.ForgetAll(); });
  co_return waves_ ? Keepers(/*only_idle=*/false) : JobKeepers();
}

// Each question about a task keeps the job alive too.
JobKeepers ExchangeDriver::Keepers(bool only_idle) const {
  JobKeepers keepers{.job = JobId(job_.id())};
  for (const auto& [id, member] : fleet_.membership.members()) {
    const WorkerState* const state = job_workers_.Find(id);
    const bool has_runs = state != nullptr && state->given_runs;
    if (only_idle && HasTasksOn(id)) continue;
    if ((has_runs || job_workers_.TookPart(id)) && job_workers_.Reachable(id))
      keepers.workers.push_back(member.peer());
  }
  return keepers;
}

void JobKeepers::Tell(Fleet fleet, bool release) const {
  pb::KeepJob request;
  request.set_job(job);
  request.set_release(release);
  for (const pb::Peer& worker : workers) fleet.rpc.Tell(worker, request, kTaskCallTimeout);
}

}  // namespace eshuf
