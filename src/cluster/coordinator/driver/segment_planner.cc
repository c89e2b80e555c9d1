#include "cluster/coordinator/driver/segment_planner.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr TaskKind kOrder = pb::TaskId::ORDER;

// The waves wait no longer for a task to get its memory. It then loses only the time that they
// would.
constexpr Duration kStartTimeout = 4 * kLateMargin;

// A task of one wave goes whole, so its worker is judged by its speed only after this share of the
// job.
constexpr double kRedoShareMin = 0.3;

// A worker that is taken for dead may yet come back, which is worth this share of the time left.
constexpr double kSilenceShare = 0.15;

// Cloud providers give at least this much notice.
constexpr FixedDuration kNoticeMin = 30s;

uint32_t CellsIn(const std::vector<CellRange>& ranges) {
  uint32_t cells = 0;
  for (const CellRange range : ranges) cells += range.size();
  return cells;
}

}  // namespace

SegmentPlanner::SegmentPlanner(Fleet fleet, JobWorkers& job_workers, Attempts& attempts,
                               const Sizing& sizing, const pb::ExchangeJob& job, SegmentGoal goal,
                               const std::vector<WorkerSurvey>& surveys, double cell_bytes)
    : fleet_(fleet),
      job_workers_(&job_workers),
      attempts_(&attempts),
      job_(&job),
      sizing_(sizing),
      goal_(std::move(goal)),
      cell_bytes_(cell_bytes),
      cells_wanted_(CellsIn(goal_.ranges)),
      made_(job, std::bind_front(&SegmentPlanner::CountsAsHolder, this)),
      forecaster_(fleet, job_workers, attempts, sizing, job, cells_wanted_, cell_bytes) {
  for (const CellRange range : goal_.ranges) task_cells_ = std::max(task_cells_, range.size());
  bid_.team = job.team();
  bid_.priority = fleet.host.priority();
  bid_.tasks_at_once = sizing.order_tasks_at_once;
  bid_.task_bytes = static_cast<uint64_t>(cell_bytes * task_cells_);
  bid_.offer = std::bind_front(&SegmentPlanner::TakeOffer, this);
  fleet.scheduler.Add(bid_);
  Adopt(surveys);
}

// An earlier driver may have died in mid-split. Heirs begin after their donors, so they are taken
// first, and each task keeps its places up to the next that has an owner or a segment.
void SegmentPlanner::Adopt(const std::vector<WorkerSurvey>& surveys) {
  RangeSet<CellRange> covered;
  std::vector<AttemptId> running;
  for (const auto& [worker, found] : surveys) {
    for (const pb::Segment& segment : found.segments()) {
      const std::optional<CellRange> range = made_.PlacesOf(segment);
      if (range && covered.Add(*range)) Accept(*range, segment, worker->id());
      AddHolder(segment, worker->id());
    }
    for (const pb::TaskId& task : found.running()) {
      if (task.kind() == kOrder) running.push_back(OrderOn(worker->id(), CellsOf(task)));
    }
  }
  std::ranges::sort(running, {}, [](const AttemptId& task) {
    return std::pair(-int64_t{task.range.begin}, task.range.end);
  });
  for (const AttemptId& task : running) {
    const std::vector<CellRange> gaps = covered.Gaps(task.cells());
    if (gaps.empty() || gaps.front().begin != task.range.begin) continue;
    const uint32_t end = gaps.front().end;
    const bool narrows =
        job_->has_waves() && std::ranges::count(UnitsOf(task.cells()), end, &CellRange::begin) > 0;
    if (end < task.range.end && !narrows) continue;
    covered.Add(gaps.front());
    Start(task);
    if (narrows) attempts_->Narrow(task, end);
  }
  for (const CellRange range : goal_.ranges) {
    for (const CellRange gap : covered.Gaps(range)) waiting_.push_back(gap);
  }
}

// A holder that is silent for a moment is waited for as long as doing without it would take.
bool SegmentPlanner::CountsAsHolder(WorkerId worker) const {
  return job_workers_->Reachable(worker) &&
         (!job_workers_->IsLate(worker) || !job_workers_->IsSilent(worker) ||
          Seconds(job_workers_->LateFor(worker)) < forecaster_.RescanSeconds());
}

void SegmentPlanner::Accept(CellRange range, pb::Segment segment, WorkerId holder) {
  if (made_.Covers(range)) return;
  for (const CellRange replaced : made_.Add(range, segment, holder)) open_.insert(replaced);
  if (goal_.on_made) goal_.on_made(segment);
}

void SegmentPlanner::DropHolder(CellRange cells, WorkerId holder) {
  if (const std::optional<CellRange> lost = made_.DropHolder(cells, holder)) open_.insert(*lost);
}

// A task may deliver places that it had given up, and one that an earlier driver narrowed fewer
// than it seemed to own.
void SegmentPlanner::Ended(Attempt& attempt) {
  forecaster_.NoteEnded(attempt);
  for (pb::Segment& segment : *attempt.status.mutable_segments()) {
    const std::optional<CellRange> range = made_.PlacesOf(segment);
    CHECK(range.has_value());
    if (!attempt.failure) Accept(*range, std::move(segment), attempt.worker);
  }
  if (!made_.Covers(attempt.places())) open_.insert(attempt.places());
  split_due_ |= attempt.failure || !unowned_.empty();
  if (made_.cells() == cells_wanted_) Settle();
}

std::set<WorkerId> SegmentPlanner::Measure(bool runs_missing) {
  forecaster_.Measure(made_.cells(), runs_missing);
  // A stalled task in waves says nothing of its worker as a source, and its delay keeps heirs off.
  if (job_->has_waves() ||
      (job_workers_->crowded() && !waiting_.empty() && !job_workers_->room().refusing()))
    return {};
  std::set<WorkerId> stragglers = speeds().stalled();
  for (const Attempt* attempt : attempts_->Orders()) {
    if (attempt->places().size() == 0) stragglers.insert(attempt->worker);
  }
  return stragglers;
}

void SegmentPlanner::Review() {
  split_due_ = true;
  if (job_workers_->troubled()) {
    for (const CellRange range : made_.Unheld()) open_.insert(range);
  }
  const std::vector<const Attempt*> orders(attempts_->Orders().begin(), attempts_->Orders().end());
  for (const Attempt* attempt : orders) {
    const uint32_t end = attempt->status.places_end();
    if (attempt->places().size() == 0) {
      if (attempt->waves_lacked > 0) attempts_->Cancel(attempt->id());
    } else if (MustHandOn(*attempt)) {
      GiveUp(*attempt, attempt->range.begin);
    } else if (end > attempt->range.begin && end < attempt->places_end) {
      GiveUp(*attempt, end);
    }
  }
  Settle();
}

// Cancels the tasks whose places are made, and lists the units that need a task.
void SegmentPlanner::Settle() {
  unowned_.clear();
  if (open_.empty()) return;
  RangeSet<CellRange> owned;
  std::vector<AttemptId> needless;
  for (const Attempt* attempt : attempts_->Orders()) {
    if (made_.Covers(attempt->places().size() > 0 ? attempt->places() : attempt->cells())) {
      needless.push_back(attempt->id());
    } else {
      owned.Add(attempt->places());
    }
  }
  for (const AttemptId& task : needless) attempts_->Cancel(task);
  std::erase_if(open_, [this](CellRange range) { return made_.Covers(range); });
  for (const CellRange range : open_) {
    for (const CellRange gap : owned.Gaps(range)) {
      for (const CellRange unit : UnitsOf(gap)) {
        if (!made_.Covers(unit) && owned.Add(unit)) unowned_.push_back(unit);
      }
    }
  }
  std::ranges::sort(unowned_);
}

// A task that keeps nothing goes on unless it needs waves, since it may yet end before its heirs.
void SegmentPlanner::GiveUp(const Attempt& attempt, uint32_t end) {
  open_.insert({.begin = end, .end = attempt.places_end});
  forecaster_.NoteGivenUp(attempt, attempt.places_end - end);
  const bool needs_waves = job_->has_waves() && (!attempt.started || attempt.waves_lacked > 0);
  if (end == attempt.range.begin && needs_waves) {
    attempts_->Cancel(attempt.id());
  } else {
    attempts_->Narrow(attempt.id(), end);
  }
}

// Each task of one wave pulls from every source, which only idle workers can afford for a cell.
bool SegmentPlanner::CutsRanges() const {
  return job_->has_waves() || (goal_.may_split && !AreWorkersBusy());
}

bool SegmentPlanner::AreWorkersBusy() const {
  return job_workers_->crowded() || fleet_.slack() > kLateMargin;
}

double SegmentPlanner::UnitCells() const {
  if (job_->has_waves()) return std::max(1.0 * job_->cells() / job_->waves().segments(), 1.0);
  return CutsRanges() ? 1 : task_cells_;
}

std::vector<CellRange> SegmentPlanner::UnitsOf(CellRange range) const {
  if (!CutsRanges()) return {range};
  const uint32_t cells = job_->cells();
  return CutEvenly(range, cells, job_->has_waves() ? job_->waves().segments() : cells);
}

// For a worker that will not end its task, whatever its speed has been.
bool SegmentPlanner::MustHandOn(const Attempt& attempt) const {
  const Member& worker = *fleet_.membership.Find(attempt.worker);
  if (job_workers_->IsEligible(attempt.worker)) return false;
  const bool is_dead =
      !job_workers_->Answers(attempt.worker) &&
      Seconds(fleet_.host.Now() - attempt.heard) > kSilenceShare * forecaster_.horizon();
  // A worker with notice would need one more pass to send its segments to others.
  const bool leaves = worker.duty == Duty::kLeaves && attempt.waves_lacked > 0 &&
                      forecaster_.horizon() + forecaster_.PassSeconds() > Seconds(kNoticeMin);
  return (is_dead || leaves || job_workers_->cut_off().contains(attempt.worker)) &&
         !job_workers_->Eligible().empty();
}

// A task of one wave that is given up goes on, so its work is done twice. On busy workers only a
// stall is worth that, since their speeds are mostly chance.
bool SegmentPlanner::MayRedo(const Attempt& attempt) const {
  if (job_->has_waves() || job_workers_->IsLate(attempt.worker)) return true;
  return !AreWorkersBusy() && forecaster_.most_done() > kRedoShareMin &&
         fleet_.scheduler.extra().TrySpend(*fleet_.membership.Find(attempt.worker));
}

// Whole tasks were counted out evenly. With a worker fewer, its share of them would make a last
// round of their own, so that share is cut into cells.
void SegmentPlanner::OpenWaitingShare() {
  const size_t workers = job_workers_->Eligible().size();
  if (!CutsRanges() || workers >= fewest_workers_) return;
  const size_t before = std::exchange(fewest_workers_, workers);
  for (size_t left = std::min(DivideUp(waiting_.size() * (before - workers), before), workers);
       left > 0; --left) {
    open_.insert(waiting_.back());
    waiting_.pop_back();
  }
  bid_.tasks_waiting = waiting_.size();
}

void SegmentPlanner::Split() {
  OpenWaitingShare();
  if (attempts_->Orders().empty() && open_.empty()) return;
  Settle();
  Forecaster::Survey survey = forecaster_.LookAhead(UnitCells(), unowned_.size());
  const Splits splits = PlanSplits(survey.outlook);
  for (size_t index = 0; const Attempt* task : survey.tasks) {
    const uint32_t kept = splits.kept[index];
    if (kept == survey.outlook.tasks[index++].units) continue;
    const std::vector<CellRange> units = UnitsOf(task->places());
    if (kept >= units.size() || !MayRedo(*task)) continue;
    const size_t donor = survey.outlook.tasks[index - 1].worker;
    fleet_.host.Log("task_split", "job {:016x}: {} gives up {} of {} cells, at {:.0f}%: {}",
                    job_->id(), survey.workers[donor]->name(), task->places_end - units[kept].begin,
                    task->places().size(), 100 * speeds().DoneBy(*task),
                    forecaster_.WhySplit(survey, donor));
    forecaster_.NoteSplit();
    GiveUp(*task, units[kept].begin);
  }
  if (std::ranges::max(splits.taken) == 0) return;
  Settle();
  StartHeirs(survey, splits);
  Settle();
}

// Neighbouring units go to one heir as one task, since each task makes pulls of its own.
void SegmentPlanner::StartHeirs(Forecaster::Survey& survey, const Splits& splits) {
  auto next = unowned_.begin();
  for (size_t index = 0; index < splits.taken.size(); ++index) {
    const auto last = next + std::min<ptrdiff_t>(splits.taken[index], unowned_.end() - next);
    while (next != last) {
      CellRange range = *next++;
      while (CutsRanges() && next != last && next->begin == range.end &&
             next->end - range.begin <= task_cells_) {
        range.end = (next++)->end;
      }
      uint64_t& memory_taken = survey.memory_taken[index];
      const Member& heir = *survey.workers[index];
      if (forecaster_.RoomOf(survey, heir, memory_taken) == 0 || !Give(range, heir)) continue;
      memory_taken += OrderTaskBytes(*job_, range.size(), sizing_.memory, memory_taken);
      if (attempts_->Get(OrderOn(heir.id(), range)).extra) cells_moved_ += range.size();
    }
  }
}

// Once the tasks that are worth waiting for lack none, it is the turn of all others.
std::vector<uint8_t> SegmentPlanner::WavesNeeded() const {
  const auto is_new = [now = fleet_.host.Now() - job_workers_->slack()](const Attempt& attempt) {
    return now - attempt.begun < kStartTimeout;
  };
  std::vector<uint8_t> by_best(job_->waves().count());
  std::vector<uint8_t> by_others(by_best.size());
  for (const Attempt* attempt : attempts_->Orders()) {
    if (attempt->status.done() || attempt->places().size() == 0) continue;
    const auto& lacks = attempt->status.lacks_wave();
    const bool has_begun = std::cmp_equal(lacks.size(), by_best.size());
    const bool is_best = (has_begun || is_new(*attempt)) && job_workers_->Answers(attempt->worker);
    std::vector<uint8_t>& needed = is_best ? by_best : by_others;
    if (has_begun) {
      std::ranges::transform(needed, lacks, needed.begin(), std::bit_or());
    } else {
      std::ranges::fill(needed, 1);
    }
  }
  return std::ranges::count(by_best, 1) > 0 ? by_best : by_others;
}

std::vector<CellRange> SegmentPlanner::PlacesLacking(uint32_t wave) const {
  std::vector<CellRange> lacking;
  for (const Attempt* attempt : attempts_->Orders()) {
    const auto& lacks = attempt->status.lacks_wave();
    const bool has_wave = std::cmp_less(wave, lacks.size()) && !lacks[static_cast<int>(wave)];
    const CellRange places = attempt->places();
    if (has_wave || attempt->status.done() || places.size() == 0) continue;
    if (lacking.empty() || lacking.back().end < places.begin) lacking.push_back(places);
    lacking.back().end = std::max(lacking.back().end, places.end);
  }
  return lacking;
}

void SegmentPlanner::RecallAll() {
  for (const AttemptId task : attempts_->Within(kOrder, {.begin = 0, .end = UINT32_MAX})) {
    const CellRange places = attempts_->Get(task).places();
    attempts_->Cancel(task);
    const auto overlaps = [places](CellRange open) {
      return open.begin < places.end && places.begin < open.end;
    };
    if (places.size() == 0) continue;
    if (std::ranges::any_of(open_, overlaps)) {
      open_.insert(places);
    } else {
      waiting_.push_front(places);
    }
  }
}

void SegmentPlanner::Dispatch(bool may_pull) {
  const bool look_at_all = may_pull && std::exchange(split_due_, false);
  if (job_->has_waves()) {
    if (look_at_all) GiveAllWaiting();
  } else {
    bid_.tasks_waiting = may_pull ? waiting_.size() : 0;
    bid_.workers = job_workers_->Eligible().size();
    const bool needs_task_slots = look_at_all && !waiting_.empty();
    fleet_.scheduler.Fill(needs_task_slots ? job_workers_->Eligible()
                                           : std::span<const Member* const>());
  }
  if (look_at_all && !job_workers_->Eligible().empty()) Split();
}

// The shares of workers that are missing or full are split among the others.
void SegmentPlanner::GiveAllWaiting() {
  if (waiting_.empty()) return;
  // In rounds, since neighbouring tasks make neighbouring segments.
  for (uint32_t round = 0; round < sizing_.order_tasks_at_once; ++round) {
    for (const Member* worker : job_workers_->Eligible()) {
      if ((*job_workers_)[worker->id()].tasks[kOrder] <= round) GiveWaiting(*worker);
    }
  }
  for (const CellRange range : std::exchange(waiting_, {})) open_.insert(range);
  Settle();
}

bool SegmentPlanner::TakeOffer(const Member& worker) {
  const bool taken = job_workers_->IsSelected(worker.id()) && GiveWaiting(worker);
  bid_.tasks_waiting = waiting_.size();
  return taken;
}

bool SegmentPlanner::GiveWaiting(const Member& worker) {
  if (waiting_.empty() || !Give(waiting_.front(), worker)) return false;
  waiting_.pop_front();
  return true;
}

bool SegmentPlanner::Give(CellRange range, const Member& worker) {
  const AttemptId attempt = OrderOn(worker.id(), range);
  const auto bytes = static_cast<uint64_t>(cell_bytes_ * range.size());
  if (attempts_->Has(attempt) || !job_workers_->room().Has(attempt.worker, bytes)) return false;
  job_workers_->room().Take(attempt.worker, bytes);
  Start(attempt);
  return true;
}

void SegmentPlanner::Start(AttemptId attempt) {
  // Tasks in waves leave some memory to other jobs, and so all the task slots.
  attempts_->Start(attempt, {},
                   job_->has_waves() ? nullptr : fleet_.scheduler.Take(bid_, attempt.worker));
}

double SegmentPlanner::fraction() const {
  double cells = made_.cells();
  for (const Attempt* attempt : attempts_->Orders()) {
    cells += attempt->status.fraction() * attempt->places().size();
  }
  return std::min(cells / std::max(cells_wanted_, 1U), 1.0);
}

}  // namespace eshuf
