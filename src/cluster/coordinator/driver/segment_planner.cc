#include "cluster/coordinator/driver/segment_planner.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr TaskKind kOrder = pb::TaskId::ORDER;

// The first entry that has a cell from `cell` on.
auto FirstFrom(auto& by_range, uint32_t cell) {
  const auto next = by_range.lower_bound({.begin = cell, .end = 0});
  return next != by_range.begin() && std::prev(next)->first.end > cell ? std::prev(next) : next;
}

}  // namespace

SegmentPlanner::SegmentPlanner(Fleet fleet, Crew& crew, Attempts& attempts, const Sizing& sizing,
                               std::string team, SegmentGoal goal,
                               const std::vector<WorkerSurvey>& surveys, double cell_bytes)
    : fleet_(fleet),
      crew_(&crew),
      attempts_(&attempts),
      sizing_(sizing),
      goal_(std::move(goal)),
      cell_bytes_(cell_bytes),
      fewest_workers_(crew.Eligible().size()) {
  bid_.team = std::move(team);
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
      if (covered.Add(CellsOf(segment))) Accept(segment, worker->id());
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

bool SegmentPlanner::Holds(WorkerId worker) const {
  return crew_->Reachable(worker) && crew_->LateWith(worker) != Late::kSigns;
}

bool SegmentPlanner::IsMade(CellRange range) const {
  for (auto made = FirstFrom(made_, range.begin); range.begin < range.end; ++made) {
    if (made == made_.end() || made->first.begin > range.begin || !Holds(made->second.holder)) {
      return false;
    }
    range.begin = made->first.end;
  }
  return true;
}

std::vector<CellRange> SegmentPlanner::PartsOf(CellRange range) const {
  if (!cuts_) return {range};
  std::vector<CellRange> cells;
  for (uint32_t cell = range.begin; cell < range.end; ++cell) {
    cells.push_back({.begin = cell, .end = cell + 1});
  }
  return cells;
}

// It takes the place of the segments that it overlaps.
void SegmentPlanner::Accept(pb::Segment segment, WorkerId holder) {
  const CellRange range = CellsOf(segment);
  if (IsMade(range)) return;
  for (auto old = FirstFrom(made_, range.begin);
       old != made_.end() && old->first.begin < range.end;) {
    Drop((old++)->first);
  }
  segment.mutable_blob()->clear_holders();
  segment.mutable_blob()->add_holders(holder);
  made_[range] = {.holder = holder, .segment = segment.SerializeAsString()};
  cells_made_ += range.size();
  if (goal_.on_made) goal_.on_made(segment);
}

void SegmentPlanner::Drop(CellRange range) {
  if (made_.erase(range) == 0) return;
  cells_made_ -= range.size();
  in_doubt_.insert(range);
}

void SegmentPlanner::Ended(Attempt& attempt) {
  if (attempt.failure) {
    in_doubt_.insert(attempt.cells());
  } else {
    Accept(std::move(*attempt.status.mutable_segment()), attempt.worker);
  }
  if (waiting_.empty() || attempt.failure) PlanSecondAttempts();
}

void SegmentPlanner::Review() {
  any_may_be_free_ = true;
  // Each part pulls from every source, which only idle workers can afford.
  const bool are_busy = crew_->crowded() || fleet_.roster.slack() > kLateMargin;
  if (in_doubt_.empty()) cuts_ = goal_.may_split && !are_busy;
  if (crew_->troubled()) {
    SplitWaitingShare();
    for (const Attempt* attempt : attempts_->UnderWay()) {
      if (attempt->kind == kOrder && !IsOnTime(attempt->worker)) in_doubt_.insert(attempt->cells());
    }
    for (const auto& [range, made] : made_) {
      if (!Holds(made.holder)) in_doubt_.insert(range);
    }
  }
  PlanSecondAttempts();
}

bool SegmentPlanner::IsOnTime(WorkerId worker) const {
  return crew_->Reachable(worker) &&
         (crew_->LateWith(worker) == Late::kNothing || crew_->IsEligible(worker));
}

void SegmentPlanner::PlanSecondAttempts() {
  std::set<CellRange> needed;
  std::erase_if(in_doubt_, [&](CellRange range) {
    std::vector<AttemptId> rivals = attempts_->Within(kOrder, AsTaskRange(range));
    std::erase_if(rivals, [&](const AttemptId& rival) {
      const bool beaten = IsMade(rival.cells());
      if (beaten) attempts_->Cancel(rival);
      return beaten || !IsOnTime(rival.worker);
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
    if (attempt.cells().size() > 1 && !in_doubt_.contains(attempt.cells())) {
      waiting_.push_front(attempt.cells());
    } else {
      in_doubt_.insert(attempt.cells());
    }
  }
}

void SegmentPlanner::Dispatch(bool may_pull, bool runs_complete) {
  const bool look_at_all = may_pull && std::exchange(any_may_be_free_, false);
  if (look_at_all && runs_complete) GiveSecondAttempts();
  bid_.tasks_waiting = may_pull ? waiting_.size() : 0;
  bid_.workers = crew_->Eligible().size();
  const bool needs_seats = look_at_all && !waiting_.empty();
  fleet_.scheduler.Fill(needs_seats ? crew_->Eligible() : std::span<const Member* const>());
}

bool SegmentPlanner::TakeOffer(const Member& worker) {
  const bool taken = crew_->IsSeated(worker.id()) && Give(waiting_, worker);
  bid_.tasks_waiting = waiting_.size();
  return taken;
}

// They wait for no seat, or they would end last. Workers with the fewest of the job's tasks go
// first.
void SegmentPlanner::GiveSecondAttempts() {
  if (second_attempts_.empty()) return;
  std::vector<const Member*> workers = crew_->Eligible();
  const auto has_late_neighbour = [this](const Member* one) {
    return crew_->HasLateNeighbour(*one);
  };
  if (!std::ranges::all_of(workers, has_late_neighbour)) std::erase_if(workers, has_late_neighbour);
  std::multimap<uint32_t, const Member*> by_load;
  for (const Member* worker : workers) {
    by_load.emplace(fleet_.scheduler.LoadOf(worker->id(), bid_.priority), worker);
  }
  const uint32_t tasks_max = sizing_.order_tasks_at_once + 1;
  for (uint32_t tasks = 0, most = 0; tasks <= std::min(most, tasks_max); ++tasks) {
    for (const auto& [load, worker] : by_load) {
      const uint32_t& has = (*crew_)[worker->id()].tasks[kOrder];
      if (has == tasks) Give(second_attempts_, *worker);
      most = std::max(most, has);
    }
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
  attempts_->Start(attempt, {}, fleet_.scheduler.Take(bid_, attempt.worker));
}

double SegmentPlanner::fraction() const {
  double cells = cells_made_;
  for (const Attempt* attempt : attempts_->UnderWay()) {
    if (attempt->kind == kOrder && !in_doubt_.contains(attempt->cells())) {
      cells += attempt->status.fraction() * attempt->cells().size();
    }
  }
  return std::min(cells / std::max(cells_wanted_, 1U), 1.0);
}

std::vector<pb::Segment> SegmentPlanner::segments() const {
  std::vector<pb::Segment> segments;
  segments.reserve(made_.size());
  for (const auto& [range, made] : made_)
    CHECK(segments.emplace_back().ParseFromString(made.segment));
  return segments;
}

}  // namespace eshuf
