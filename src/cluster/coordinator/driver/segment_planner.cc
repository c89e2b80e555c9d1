#include "cluster/coordinator/driver/segment_planner.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

constexpr TaskKind kOrder = pb::TaskId::ORDER;

// The waves wait no longer for a task to get its memory. It then loses only the time that they
// would.
constexpr Duration kStartPatience = 1s;

// The first entry that has a cell from `cell` on.
auto FirstFrom(auto& by_range, uint32_t cell) {
  const auto next = by_range.lower_bound({.begin = cell, .end = 0});
  return next != by_range.begin() && std::prev(next)->first.end > cell ? std::prev(next) : next;
}

}  // namespace

SegmentPlanner::SegmentPlanner(Fleet fleet, Crew& crew, Attempts& attempts, const Sizing& sizing,
                               const pb::ExchangeJob& job, SegmentGoal goal,
                               const std::vector<WorkerSurvey>& surveys, double cell_bytes)
    : fleet_(fleet),
      crew_(&crew),
      attempts_(&attempts),
      job_(&job),
      places_(DealOf(job), job.cells()),
      sizing_(sizing),
      goal_(std::move(goal)),
      cell_bytes_(cell_bytes),
      fewest_workers_(crew.Eligible().size()) {
  bid_.team = job.team();
  bid_.priority = fleet.host.priority();
  bid_.tasks_at_once = sizing.order_tasks_at_once;
  if (!goal_.ranges.empty()) {
    bid_.task_bytes = static_cast<uint64_t>(cell_bytes * goal_.ranges.front().size());
  }
  bid_.offer = std::bind_front(&SegmentPlanner::TakeOffer, this);
  fleet.scheduler.Add(bid_);
  RangeSet<CellRange> covered;
  for (const auto& [worker, found] : surveys) {
    for (const pb::Segment& segment : found.segments()) {
      const std::optional<CellRange> range = places_.PlacesOf(CellsOf(segment));
      if (range && covered.Add(*range)) Accept(*range, segment, worker->id());
      AddHolder(segment, worker->id());
    }
  }
  for (const auto& [worker, found] : surveys) {
    for (const pb::TaskId& task : found.running()) {
      if (task.kind() == kOrder && covered.Add(CellsOf(task))) {
        Start(OrderOn(worker->id(), CellsOf(task)));
      }
    }
  }
  for (const CellRange range : goal_.ranges) {
    cells_wanted_ += range.size();
    for (const CellRange gap : covered.Gaps(range)) waiting_.push_back(gap);
  }
}

bool SegmentPlanner::IsHeld(const Made& made) const {
  return std::ranges::any_of(made.holders, [this](WorkerId worker) {
    return crew_->Reachable(worker) && crew_->LateWith(worker) != Late::kSigns;
  });
}

bool SegmentPlanner::IsMade(CellRange range) const {
  for (auto made = FirstFrom(made_, range.begin); range.begin < range.end; ++made) {
    if (made == made_.end() || made->first.begin > range.begin || !IsHeld(made->second)) {
      return false;
    }
    range.begin = made->first.end;
  }
  return true;
}

std::vector<CellRange> SegmentPlanner::PartsOf(CellRange range) const {
  const uint32_t cells = job_->cells();
  if (job_->has_waves()) return CutEvenly(range, cells, job_->waves().second_tasks());
  return CutEvenly(range, cells, cuts_ ? cells : 1);
}

// In waves a second attempt makes several segments, which were all on one worker.
void SegmentPlanner::Doubt(CellRange segment) {
  if (const uint64_t tasks = job_->waves().second_tasks(); tasks > 0) {
    const auto tasks_before = [&](uint64_t cell) { return DivideUp(cell * tasks, job_->cells()); };
    segment.begin = ShareStart(job_->cells(), tasks_before(segment.begin + 1) - 1, tasks);
    segment.end = ShareStart(job_->cells(), tasks_before(segment.end), tasks);
  }
  in_doubt_.insert(segment);
}

// It takes the place of the segments that it overlaps.
void SegmentPlanner::Accept(CellRange range, pb::Segment segment, WorkerId holder) {
  if (IsMade(range)) return;
  for (auto old = FirstFrom(made_, range.begin);
       old != made_.end() && old->first.begin < range.end;) {
    Forget((old++)->first);
  }
  segment.mutable_blob()->clear_holders();
  made_[range] = {
      .holders = {holder}, .mark = MarkOf(segment.blob()), .segment = segment.SerializeAsString()};
  segment.mutable_blob()->add_holders(holder);
  cells_made_ += range.size();
  if (goal_.on_made) goal_.on_made(segment);
}

void SegmentPlanner::AddHolder(const pb::Segment& segment, WorkerId holder) {
  const auto made = made_.find(places_.PlacesOf(CellsOf(segment)).value_or(CellRange()));
  if (made == made_.end() || made->second.mark != MarkOf(segment.blob())) return;
  std::vector<WorkerId>& holders = made->second.holders;
  if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
}

void SegmentPlanner::DropHolder(CellRange cells, WorkerId holder) {
  const auto made = made_.find(places_.PlacesOf(cells).value_or(CellRange()));
  if (made == made_.end()) return;
  std::erase(made->second.holders, holder);
  if (made->second.holders.empty()) Forget(made->first);
}

void SegmentPlanner::Forget(CellRange range) {
  if (made_.erase(range) == 0) return;
  cells_made_ -= range.size();
  Doubt(range);
}

void SegmentPlanner::Ended(Attempt& attempt) {
  if (attempt.failure) {
    in_doubt_.insert(attempt.cells());
  } else {
    for (pb::Segment& segment : *attempt.status.mutable_segments()) {
      const std::optional<CellRange> range = places_.PlacesOf(CellsOf(segment));
      CHECK(range.has_value());
      Accept(*range, std::move(segment), attempt.worker);
    }
  }
  if (waiting_.empty() || attempt.failure) PlanSecondAttempts();
}

void SegmentPlanner::Review() {
  any_may_be_free_ = true;
  // Each part pulls from every source, which only idle workers can afford.
  const bool are_busy = crew_->crowded() || fleet_.slack() > kLateMargin;
  if (in_doubt_.empty() || cells_begun_ == 0)
    cuts_ = goal_.may_split && !job_->has_waves() && !are_busy;
  if (crew_->troubled()) {
    SplitWaitingShare();
    for (const Attempt* attempt : attempts_->Orders()) {
      if (!IsOnTime(*attempt)) in_doubt_.insert(attempt->cells());
    }
    for (const auto& [range, made] : made_) {
      if (!IsHeld(made)) Doubt(range);
    }
  }
  PlanSecondAttempts();
}

bool SegmentPlanner::IsOnTime(const Attempt& attempt) const {
  const Late too_late = attempt.follows_waves ? Late::kWaves : Late::kTasks;
  return crew_->Reachable(attempt.worker) &&
         (crew_->LateWith(attempt.worker) < too_late || crew_->IsEligible(attempt.worker));
}

bool SegmentPlanner::IsInDoubt(CellRange range) const {
  return std::ranges::any_of(in_doubt_, [range](CellRange doubted) {
    return doubted.begin <= range.begin && range.end <= doubted.end;
  });
}

// Those behind an attempt at all their cells that is on time again.
std::set<AttemptId> SegmentPlanner::Overtaken() const {
  std::set<AttemptId> overtaken;
  for (const CellRange range : in_doubt_) {
    const std::vector<AttemptId> rivals = attempts_->Within(kOrder, AsTaskRange(range));
    for (const AttemptId& whole : rivals) {
      if (whole.cells() != range || !IsOnTime(attempts_->Get(whole))) continue;
      for (const AttemptId& other : rivals) {
        if (other.cells().end <= range.end &&
            attempts_->Get(other).status.fraction() < attempts_->Get(whole).status.fraction()) {
          overtaken.insert(other);
        }
      }
    }
  }
  return overtaken;
}

// Once those lack none, it is the turn of all others.
std::vector<uint8_t> SegmentPlanner::WavesNeeded() const {
  const auto is_new = [now = fleet_.host.Now() - crew_->slack()](const Attempt& attempt) {
    return now - attempt.begun < (attempt.extra ? kLateMargin : kStartPatience);
  };
  const std::set<AttemptId> overtaken = Overtaken();
  std::vector<uint8_t> by_best(job_->waves().count());
  std::vector<uint8_t> by_others(by_best.size());
  for (const Attempt* attempt : attempts_->Orders()) {
    if (attempt->status.done() || !crew_->Reachable(attempt->worker)) continue;
    const auto& lacks = attempt->status.lacks_wave();
    const bool has_begun = std::cmp_equal(lacks.size(), by_best.size());
    const bool is_best =
        (has_begun || is_new(*attempt)) && IsOnTime(*attempt) && !overtaken.contains(*attempt);
    std::vector<uint8_t>& needed = is_best ? by_best : by_others;
    if (has_begun) {
      std::ranges::transform(needed, lacks, needed.begin(), std::bit_or());
    } else {
      std::ranges::fill(needed, 1);
    }
  }
  return std::ranges::count(by_best, 1) > 0 ? by_best : by_others;
}

// It would only keep its worker's disk, link or cores busy, which the job may yet need.
bool SegmentPlanner::IsLeftBehind(const Attempt& attempt) const {
  if (crew_->LateWith(attempt.worker) != Late::kWaves || IsOnTime(attempt) ||
      !fleet_.roster.Find(attempt.worker)->suspect) {
    return false;
  }
  uint32_t reached = attempt.cells().begin;
  for (const AttemptId& id : attempts_->Within(kOrder, attempt.range)) {
    const Attempt& rival = attempts_->Get(id);
    if (id.cells().begin <= reached && IsOnTime(rival) &&
        rival.status.fraction() > attempt.status.fraction()) {
      reached = std::max(reached, id.cells().end);
    }
  }
  return reached >= attempt.cells().end;
}

// In waves, second attempts slow all workers for the rest of the lap. So those that have little to
// lose end once the first keeps up again.
void SegmentPlanner::CallOffIfRecovered(CellRange range) {
  const std::vector<AttemptId> rivals = attempts_->Within(kOrder, AsTaskRange(range));
  const auto whole = std::ranges::find_if(rivals, [&](const AttemptId& id) {
    const Attempt& attempt = attempts_->Get(id);
    return id.cells() == range && attempt.follows_waves && IsOnTime(attempt);
  });
  if (whole == rivals.end()) return;
  const uint32_t lacked = attempts_->Get(*whole).waves_lacked;
  for (const AttemptId& id : rivals) {
    const bool is_part = id.cells().end <= range.end && id.cells() != range;
    const double waves_had = attempts_->Get(id).status.fraction() * job_->waves().count();
    if (is_part && 2 * waves_had < lacked) attempts_->Cancel(id);
  }
}

void SegmentPlanner::PlanSecondAttempts() {
  std::set<CellRange> needed;
  std::erase_if(in_doubt_, [&](CellRange range) {
    CallOffIfRecovered(range);
    std::vector<AttemptId> rivals = attempts_->Within(kOrder, AsTaskRange(range));
    std::erase_if(rivals, [&](const AttemptId& rival) {
      const bool beaten = IsMade(rival.cells()) || IsLeftBehind(attempts_->Get(rival));
      if (beaten) attempts_->Cancel(rival);
      return beaten || !IsOnTime(attempts_->Get(rival));
    });
    for (const CellRange part : PartsOf(range)) {
      const auto covers = [&](const AttemptId& rival) {
        return rival.cells().begin <= part.begin && part.end <= rival.cells().end;
      };
      if (!IsMade(part) && std::ranges::none_of(rivals, covers)) needed.insert(part);
    }
    return IsMade(range);
  });
  any_may_be_free_ |= needed.size() > second_attempts_.size();
  second_attempts_.assign(needed.begin(), needed.end());
}

// Whole tasks were counted out evenly. With a worker fewer, its share of them would make a last
// round of their own, so that share is cut into cells.
void SegmentPlanner::SplitWaitingShare() {
  const size_t workers = crew_->Eligible().size();
  if (!cuts_ || workers >= fewest_workers_ || workers == 0) return;
  const size_t before = std::exchange(fewest_workers_, workers);
  size_t left = std::min(DivideUp(waiting_.size() * (before - workers), before), workers);
  for (; left > 0; --left) {
    in_doubt_.insert(waiting_.back());
    waiting_.pop_back();
  }
}

void SegmentPlanner::RecallAll() {
  for (const AttemptId attempt : attempts_->Within(kOrder, {.begin = 0, .end = UINT32_MAX})) {
    attempts_->Cancel(attempt);
    if (attempt.cells().size() > 1 && !IsInDoubt(attempt.cells())) {
      waiting_.push_front(attempt.cells());
    } else {
      in_doubt_.insert(attempt.cells());
    }
  }
}

void SegmentPlanner::Dispatch(bool may_pull) {
  const bool look_at_all = may_pull && std::exchange(any_may_be_free_, false);
  if (look_at_all && job_->has_waves()) GiveAllWaiting();
  if (look_at_all) GiveAtOnce(second_attempts_);
  if (job_->has_waves()) return;
  bid_.tasks_waiting = may_pull ? waiting_.size() : 0;
  bid_.workers = crew_->Eligible().size();
  const bool needs_seats = look_at_all && !waiting_.empty();
  fleet_.scheduler.Fill(needs_seats ? crew_->Eligible() : std::span<const Member* const>());
}

// The shares of workers that are missing or full are cut up among the others.
void SegmentPlanner::GiveAllWaiting() {
  if (waiting_.empty()) return;
  // In rounds, since neighbouring tasks make neighbouring segments.
  for (uint32_t round = 0; round < sizing_.order_tasks_at_once; ++round) {
    for (const Member* worker : crew_->Eligible()) {
      if ((*crew_)[worker->id()].tasks[kOrder] <= round) Give(waiting_, *worker);
    }
  }
  for (const CellRange range : std::exchange(waiting_, {})) {
    for (const CellRange part : PartsOf(range)) waiting_.push_back(part);
  }
  GiveAtOnce(waiting_);
}

bool SegmentPlanner::TakeOffer(const Member& worker) {
  const bool taken = crew_->IsSeated(worker.id()) && Give(waiting_, worker);
  bid_.tasks_waiting = waiting_.size();
  return taken;
}

// They wait for no seat, or they would end last. Workers with the fewest of the job's tasks go
// first.
void SegmentPlanner::GiveAtOnce(std::deque<CellRange>& ranges) {
  if (ranges.empty()) return;
  std::vector<const Member*> workers = crew_->Eligible();
  const auto has_late_neighbour = [this](const Member* one) {
    return crew_->HasLateNeighbour(*one);
  };
  if (!std::ranges::all_of(workers, has_late_neighbour)) std::erase_if(workers, has_late_neighbour);
  if (job_->has_waves()) {
    GiveWhereMemoryIs(ranges, workers);
    return;
  }
  std::multimap<uint32_t, const Member*> by_load;
  for (const Member* worker : workers) {
    by_load.emplace(fleet_.scheduler.LoadOf(worker->id(), bid_.priority), worker);
  }
  const uint32_t tasks_max = sizing_.order_tasks_at_once + 1;
  for (uint32_t tasks = 0, most = 0; tasks <= std::min(most, tasks_max); ++tasks) {
    for (const auto& [load, worker] : by_load) {
      const uint32_t& has = (*crew_)[worker->id()].tasks[kOrder];
      if (has == tasks) Give(ranges, *worker);
      most = std::max(most, has);
    }
  }
}

// A task that waited on its worker would need a lap of its own, whoever else became free meanwhile.
void SegmentPlanner::GiveWhereMemoryIs(std::deque<CellRange>& ranges,
                                       std::span<const Member* const> workers) {
  const auto bytes_for = [this](CellRange range) {
    return OrderTaskBytes(*job_, range.size(), sizing_.memory);
  };
  std::map<WorkerId, uint64_t> taken;
  for (const Attempt* attempt : attempts_->Orders()) {
    taken[attempt->worker] += bytes_for(attempt->cells());
  }
  std::multimap<uint64_t, const Member*> by_taken;
  for (const Member* worker : workers) by_taken.emplace(taken[worker->id()], worker);
  while (!ranges.empty() && !by_taken.empty()) {
    auto least = by_taken.extract(by_taken.begin());
    const bool is_idle = least.key() == 0;
    least.key() += bytes_for(ranges.front());
    const bool fits = is_idle || least.key() <= job_->waves().order_bytes_each_max();
    if (fits && Give(ranges, *least.mapped())) by_taken.insert(std::move(least));
  }
}

bool SegmentPlanner::Give(std::deque<CellRange>& ranges, const Member& worker) {
  if (ranges.empty()) return false;
  const AttemptId attempt = OrderOn(worker.id(), ranges.front());
  const auto bytes = static_cast<uint64_t>(cell_bytes_ * attempt.cells().size());
  if (attempts_->Has(attempt) || !crew_->room().Has(attempt.worker, bytes)) return false;
  crew_->room().Take(attempt.worker, bytes);
  Start(attempt);
  cells_begun_ += attempt.cells().size();
  ranges.pop_front();
  return true;
}

void SegmentPlanner::Start(AttemptId attempt) {
  // Tasks in waves leave some memory to other jobs, and so all the seats.
  attempts_->Start(attempt, {},
                   job_->has_waves() ? nullptr : fleet_.scheduler.Take(bid_, attempt.worker));
}

double SegmentPlanner::fraction() const {
  double cells = cells_made_;
  for (const Attempt* attempt : attempts_->Orders()) {
    if (!in_doubt_.contains(attempt->cells())) {
      cells += attempt->status.fraction() * attempt->cells().size();
    }
  }
  return std::min(cells / std::max(cells_wanted_, 1U), 1.0);
}

std::vector<pb::Segment> SegmentPlanner::segments() const {
  std::vector<pb::Segment> segments;
  segments.reserve(made_.size());
  for (const auto& [range, made] : made_) {
    CHECK(segments.emplace_back().ParseFromString(made.segment));
    for (const WorkerId holder : made.holders) segments.back().mutable_blob()->add_holders(holder);
  }
  std::ranges::sort(segments, {}, &pb::Segment::begin);
  return segments;
}

}  // namespace eshuf
