#include "cluster/coordinator/driver/segment_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr TaskKind kOrder = pb::TaskId::ORDER;

// The waves wait no longer for a task to get its memory. It then loses only the time that they
// would.
constexpr Duration kStartPatience = 1s;

// A split must gain this share of the whole job's time. It must gain more when it is late, since
// all workers then read more waves again, and once splits have wasted much. So they become rare
// before their waste can keep a job from ending.
constexpr double kGainMin = 0.03;

// Reading all waves again for a few places takes about this share of the whole job's time.
constexpr double kRescanShare = 0.25;

// The first pulls wait for connections, and end in bunches. So no task is split for its speed until
// so many waves have been measured, within these shares of the work.
constexpr double kFirstWaves = 2;
constexpr double kFirstShareMin = 0.06;
constexpr double kFirstShareMax = 0.25;

// A task of one wave goes whole, so its worker is judged by its speed only after this share of the
// job.
constexpr double kRedoShareMin = 0.3;

// A worker must be among the slow ones at two checks in a row, which are this share of the job's
// time apart.
constexpr double kCheckShare = 0.04;
constexpr Duration kCheckIntervalMax = 2 * kDeadAfter;

// A pull costs about as much as so many bytes do, but on a slow link no more than this time.
constexpr Duration kPullCostTime = 500us;
constexpr double kPullCostBytes = 4096;

// A worker that is taken for dead may yet come back, which is worth this share of the time left.
constexpr double kSilenceShare = 0.15;

// Beyond this share of the work, its pace is only that of the last workers.
constexpr double kMostDone = 0.8;

// A worker keeps two descriptors open for each segment that it is making.
constexpr uint64_t kSharesMax = 3;

// A task of one wave sorts and writes only after its pulls. In waves, the pulls of one wave end in
// bunches.
Speeds::Work WorkOf(const pb::ExchangeJob& job, const Sizing& sizing) {
  const double share = 1.0 * job.cells() / sizing.workers_on_time;
  return {.visible_share = job.has_waves() ? 1 : 0.5,
          .step = job.has_waves() ? share / job.waves().count() / 2 : 0,
          .speed_guess = share / Seconds(FirstGuess(sizing)),
          .stall_guess = FirstGuess(sizing)};
}

}  // namespace

SegmentPlanner::SegmentPlanner(Fleet fleet, Crew& crew, Attempts& attempts, const Sizing& sizing,
                               const pb::ExchangeJob& job, SegmentGoal goal,
                               const std::vector<WorkerSurvey>& surveys, double cell_bytes)
    : fleet_(fleet),
      crew_(&crew),
      attempts_(&attempts),
      job_(&job),
      sizing_(sizing),
      goal_(std::move(goal)),
      cell_bytes_(cell_bytes),
      made_(job, std::bind_front(&SegmentPlanner::CountsAsHolder, this)),
      speeds_(WorkOf(job, sizing)) {
  for (const CellRange range : goal_.ranges) {
    cells_wanted_ += range.size();
    task_cells_ = std::max(task_cells_, range.size());
  }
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
  return crew_->Reachable(worker) && (!crew_->IsLate(worker) || !crew_->IsSilent(worker) ||
                                      Seconds(crew_->LateFor(worker)) < RescanSeconds());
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
  speeds_.NoteEnded(attempt);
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
  capacity_ = 0;
  for (const Member* worker : crew_->Eligible()) capacity_ += speeds_.Of(worker->id()).speed;
  capacity_ = std::max(capacity_, speeds_.median());
  double cells_left = cells_wanted_ - made_.cells();
  std::set<WorkerId> stragglers;
  for (const Attempt* attempt : attempts_->Orders()) {
    cells_left -= speeds_.DoneBy(*attempt) * attempt->places().size();
    if (attempt->places().size() == 0) stragglers.insert(attempt->worker);
  }
  cells_left = std::max(cells_left, 0.0);
  horizon_ = cells_left / capacity_;
  const Instant now = fleet_.host.Now();
  const double seen = speeds_.cells_seen() / cells_wanted_;
  if (seen == 0 && attempts_->Orders().empty()) began_ = now;
  if (const double done = 1 - (cells_left / cells_wanted_); done > most_done_ && seen > 0) {
    most_done_ = done;
    if (done < kMostDone || lap_ == 0) lap_ = Seconds(now - began_) / seen;
  }
  speeds_.Follow(attempts_->Orders(), {.now = now,
                                       .horizon = lap_ > 0 ? lap_ * (1 - most_done_) : horizon_,
                                       .slack = Seconds(fleet_.slack()),
                                       .wait_share =
                                           [this](WorkerId worker) {
                                             return crew_->IsLate(worker) ? 1 : crew_->WaitShare();
                                           },
                                       .crowded = crew_->crowded(),
                                       .excused = runs_missing && !job_->has_waves()});
  // A stalled task in waves says nothing of its worker as a source, and its delay keeps heirs off.
  if (job_->has_waves() || (crew_->crowded() && !waiting_.empty() && !crew_->room().refusing()))
    return {};
  stragglers.insert(speeds_.stalled().begin(), speeds_.stalled().end());
  return stragglers;
}

void SegmentPlanner::Review() {
  split_due_ = true;
  if (crew_->troubled()) {
    for (const CellRange range : made_.Unheld()) open_.insert(range);
  }
  const std::vector<const Attempt*> orders(attempts_->Orders().begin(), attempts_->Orders().end());
  for (const Attempt* attempt : orders) {
    const uint32_t end = attempt->status.places_end();
    if (attempt->places().size() == 0) {
      if (attempt->waves_lacked > 0) attempts_->Cancel(*attempt);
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
      needless.push_back(*attempt);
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
  cells_wasted_ += speeds_.DoneBy(attempt) * (attempt.places_end - end);
  const bool needs_waves = job_->has_waves() && (!attempt.started || attempt.waves_lacked > 0);
  if (end == attempt.range.begin && needs_waves) {
    attempts_->Cancel(attempt);
  } else {
    attempts_->Narrow(attempt, end);
  }
}

// Each task of one wave pulls from every source, which only idle workers can afford for a cell.
bool SegmentPlanner::CutsRanges() const {
  return job_->has_waves() || (goal_.may_split && !AreWorkersBusy());
}

bool SegmentPlanner::AreWorkersBusy() const {
  return crew_->crowded() || fleet_.slack() > kLateMargin;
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

// If the receivers are mostly idle, it is reading the waves that takes the time.
double SegmentPlanner::RescanSeconds() const {
  if (!job_->has_waves() || capacity_ == 0) return 0;
  const double busy = cells_wanted_ / capacity_;
  return std::max(kRescanShare * busy, most_done_ * (lap_ - (2 * busy)));
}

// For a worker that will not end its task, whatever its speed has been.
bool SegmentPlanner::MustHandOn(const Attempt& attempt) const {
  const Member& worker = *fleet_.roster.Find(attempt.worker);
  if (crew_->IsEligible(attempt.worker)) return false;
  const bool is_dead = !crew_->Answers(attempt.worker) &&
                       Seconds(fleet_.host.Now() - attempt.heard) > kSilenceShare * horizon_;
  const bool leaves = worker.duty == Duty::kLeaves && attempt.waves_lacked > 0;
  return (is_dead || leaves || crew_->cut_off().contains(attempt.worker)) &&
         !crew_->Eligible().empty();
}

// A task in waves that waited for memory on its worker would need a lap of its own.
uint32_t SegmentPlanner::RoomOf(const Member& worker, uint64_t memory_taken) const {
  uint64_t units = 0;
  if (job_->has_waves()) {
    const uint64_t most = job_->waves().order_bytes_each_max();
    const uint64_t tasks = std::max<uint64_t>(
        (most - std::min(most, memory_taken)) / OrderBytesMin(), memory_taken == 0 ? 1 : 0);
    // A task usually gets several neighbouring units.
    const uint64_t share = DivideUp(job_->waves().segments(), sizing_.workers_on_time);
    units = std::min(tasks * DivideUp(share, 4), kSharesMax * share);
  } else {
    const uint32_t most = sizing_.order_tasks_at_once + 2;
    units = most - std::min(most, (*crew_)[worker.id()].tasks[kOrder]);
  }
  const auto unit_bytes = static_cast<uint64_t>(UnitCells() * cell_bytes_);
  const bool is_needed = !unowned_.empty() || !speeds_.stalled().empty();  // A refusal then counts.
  if (units == 0 || (is_needed && !crew_->room().Has(worker.id(), unit_bytes))) return 0;
  while (units > 0 &&
         !fleet_.roster.disks().HasRoom(worker.id(), units * unit_bytes, DiskUse::kWork)) {
    units /= 2;
  }
  return static_cast<uint32_t>(units);
}

SegmentPlanner::Survey SegmentPlanner::LookAhead() const {
  const double unit = UnitCells();
  const double lap =
      std::max(cells_wanted_ / std::max(capacity_, speeds_.median()), lap_ * most_done_);
  Survey survey{.workers = crew_->Eligible()};
  const size_t eligible = survey.workers.size();
  Outlook& outlook = survey.outlook;
  outlook.units_unowned = unowned_.size();
  outlook.narrows = job_->has_waves();
  outlook.end_min = horizon_;
  outlook.rescan = RescanSeconds();
  outlook.gain_min = Seconds(kLateMargin + speeds_.usual_stall()) +
                     (lap * ((kGainMin * (1 + (2 * most_done_))) +
                             (2 * std::pow(cells_wasted_ / cells_wanted_, 2))));
  boost::unordered_flat_map<uint64_t, size_t> indexes(eligible);
  for (const Member* worker : survey.workers) indexes.emplace(worker->id(), indexes.size());
  std::vector<uint64_t>& memory_taken = survey.memory_taken;
  memory_taken.resize(eligible);
  for (const Attempt* attempt : attempts_->Orders()) {
    const auto [entry, is_new] = indexes.emplace(attempt->worker, indexes.size());
    if (is_new) survey.workers.push_back(fleet_.roster.Find(attempt->worker));
    if (entry->second < eligible && job_->has_waves()) {
      memory_taken[entry->second] +=
          OrderTaskBytes(*job_, attempt->range.size(), sizing_.memory,
                         attempt->extra ? memory_taken[entry->second] : 0);
    }
    if (attempt->places().size() == 0 || attempt->status.done()) continue;
    survey.tasks.push_back(attempt);
    const double units = std::max(std::round(attempt->places().size() / unit), 1.0);
    outlook.tasks.push_back({.worker = entry->second,
                             .units = static_cast<uint32_t>(units),
                             .done = speeds_.DoneAtMostBy(*attempt)});
  }
  if (job_->has_waves()) {
    const double workers = static_cast<double>(sizing_.workers_on_time);
    const double pulls = workers * job_->waves().count();
    const double cost = std::min({pulls * kPullCostBytes * workers / (cell_bytes_ * cells_wanted_),
                                  pulls * Seconds(kPullCostTime) / lap, 1.0});
    const double heirs = std::ranges::count(survey.tasks, true, &Attempt::extra);
    outlook.heir_cost = cost * cells_wanted_ / workers / unit;
    outlook.gain_min += lap * cost * heirs / workers;
  }
  // What a worker without any task would add does not rest on a gap between measurements.
  survey.any_is_new =
      job_->has_waves() && std::ranges::any_of(crew_->Eligible(), [this](const Member* one) {
        return !speeds_.Knows(one->id());
      });
  const bool all_stall = std::ranges::all_of(crew_->Eligible(), [this](const Member* one) {
    return speeds_.stalled().contains(one->id());
  });
  for (size_t index = 0; const Member* worker : survey.workers) {
    auto [speed, speed_max, delay] = speeds_.Of(worker->id());
    if (survey.any_is_new) speed_max = std::clamp(speeds_.median(), speed, speed_max);
    outlook.workers.push_back({.speed = speed / unit,
                               .speed_max = speed_max / unit,
                               .delay = delay,
                               .room = index < eligible && (delay == 0 || all_stall)
                                           ? RoomOf(*worker, memory_taken[index])
                                           : 0});
    ++index;
  }
  return survey;
}

// A task of one wave that is given up goes on, so its work is done twice. On busy workers only a
// stall is worth that, since their speeds are mostly chance.
bool SegmentPlanner::MayRedo(const Attempt& attempt) const {
  if (job_->has_waves() || crew_->IsLate(attempt.worker)) return true;
  return !AreWorkersBusy() && most_done_ > kRedoShareMin &&
         fleet_.scheduler.extra().TrySpend(*fleet_.roster.Find(attempt.worker));
}

// Whole tasks were counted out evenly. With a worker fewer, its share of them would make a last
// round of their own, so that share is cut into cells.
void SegmentPlanner::OpenWaitingShare() {
  const size_t workers = crew_->Eligible().size();
  if (!CutsRanges() || workers >= fewest_workers_) return;
  const size_t before = std::exchange(fewest_workers_, workers);
  for (size_t left = std::min(DivideUp(waiting_.size() * (before - workers), before), workers);
       left > 0; --left) {
    open_.insert(waiting_.back());
    waiting_.pop_back();
  }
  bid_.tasks_waiting = waiting_.size();
}

// In waves, a gap in speed must last before a task is split for it. A stall has done so already.
void SegmentPlanner::DoubtPassingGaps(Survey& survey) {
  const Instant now = fleet_.host.Now();
  const double first_share =
      std::clamp(kFirstWaves / job_->waves().count(), kFirstShareMin, kFirstShareMax);
  Outlook& outlook = survey.outlook;
  for (Outlook::Worker& worker : outlook.workers) worker.may_give = worker.delay > 0;
  const double seen = speeds_.cells_seen() / cells_wanted_;
  if (now < next_check_ || seen < first_share / 2) return;
  next_check_ = now + std::chrono::duration_cast<Duration>(
                          1s * std::min(kCheckShare * lap_, Seconds(kCheckIntervalMax)));
  const std::set<WorkerId> before = std::exchange(slow_, {});
  const std::vector<double> ends = EndsOf(outlook);
  for (size_t index = 0; index < ends.size(); ++index) {
    if (ends[index] <= horizon_ + (outlook.gain_min / 2)) continue;
    const WorkerId worker = survey.workers[index]->id();
    slow_.insert(worker);
    outlook.workers[index].may_give |=
        seen >= first_share && (survey.any_is_new || before.contains(worker));
  }
}

// Neighbouring units go to one heir as one task, since each task makes pulls of its own.
void SegmentPlanner::Split() {
  OpenWaitingShare();
  if (attempts_->Orders().empty() && open_.empty()) return;
  Settle();
  Survey survey = LookAhead();
  if (job_->has_waves()) DoubtPassingGaps(survey);
  const Splits splits = PlanSplits(survey.outlook);
  for (size_t index = 0; const Attempt* task : survey.tasks) {
    const uint32_t kept = splits.kept[index];
    if (kept == survey.outlook.tasks[index++].units) continue;
    const std::vector<CellRange> units = UnitsOf(task->places());
    if (kept >= units.size() || !MayRedo(*task)) continue;
    fleet_.host.Log("task_split", "job {:016x}: {} gives up {} of {} cells, at {:.0f}%", job_->id(),
                    fleet_.roster.Find(task->worker)->name(), task->places_end - units[kept].begin,
                    task->places().size(), 100 * speeds_.DoneBy(*task));
    GiveUp(*task, units[kept].begin);
  }
  if (std::ranges::max(splits.taken) == 0) return;
  Settle();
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
      if (RoomOf(heir, memory_taken) == 0 || !Give(range, heir)) continue;
      memory_taken += OrderTaskBytes(*job_, range.size(), sizing_.memory, memory_taken);
      if (attempts_->Get(OrderOn(heir.id(), range)).extra) cells_moved_ += range.size();
    }
  }
  Settle();
}

// Once the tasks that are worth waiting for lack none, it is the turn of all others.
std::vector<uint8_t> SegmentPlanner::WavesNeeded() const {
  const auto is_new = [now = fleet_.host.Now() - crew_->slack()](const Attempt& attempt) {
    return now - attempt.begun < kStartPatience;
  };
  std::vector<uint8_t> by_best(job_->waves().count());
  std::vector<uint8_t> by_others(by_best.size());
  for (const Attempt* attempt : attempts_->Orders()) {
    if (attempt->status.done() || attempt->places().size() == 0) continue;
    const auto& lacks = attempt->status.lacks_wave();
    const bool has_begun = std::cmp_equal(lacks.size(), by_best.size());
    const bool is_best = (has_begun || is_new(*attempt)) && crew_->Answers(attempt->worker);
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
    bid_.workers = crew_->Eligible().size();
    const bool needs_seats = look_at_all && !waiting_.empty();
    fleet_.scheduler.Fill(needs_seats ? crew_->Eligible() : std::span<const Member* const>());
  }
  if (look_at_all && !crew_->Eligible().empty()) Split();
}

// The shares of workers that are missing or full are split among the others.
void SegmentPlanner::GiveAllWaiting() {
  if (waiting_.empty()) return;
  // In rounds, since neighbouring tasks make neighbouring segments.
  for (uint32_t round = 0; round < sizing_.order_tasks_at_once; ++round) {
    for (const Member* worker : crew_->Eligible()) {
      if ((*crew_)[worker->id()].tasks[kOrder] <= round) GiveWaiting(*worker);
    }
  }
  for (const CellRange range : std::exchange(waiting_, {})) open_.insert(range);
  Settle();
}

bool SegmentPlanner::TakeOffer(const Member& worker) {
  const bool taken = crew_->IsSeated(worker.id()) && GiveWaiting(worker);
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
  if (attempts_->Has(attempt) || !crew_->room().Has(attempt.worker, bytes)) return false;
  crew_->room().Take(attempt.worker, bytes);
  Start(attempt);
  return true;
}

void SegmentPlanner::Start(AttemptId attempt) {
  // Tasks in waves leave some memory to other jobs, and so all the seats.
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
