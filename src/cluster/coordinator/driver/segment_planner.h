// Sees to it that every wanted cell is in exactly one segment, on a worker that answers.
//
// Each range is given out once, when the scheduler offers a task slot, or in waves all at once.
// From then on a place has at most one task that owns it. Places change hands only by a split
// (splits.h), which also deals out those whose owner or holder is gone.
//
// Its ranges are of places (shuffle/deal.h), where nothing else is said.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/forecaster.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/made_segments.h"
#include "cluster/coordinator/driver/plan.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

struct SegmentGoal {
  std::vector<CellRange> ranges;  // One for each order task, in the order in which they are begun.
  bool may_split = true;          // False if the segments must have exactly these ranges.

  // Called with each segment that is kept, as it comes. It may be empty.
  std::function<void(const pb::Segment&)> on_made;
};

class SegmentPlanner {
 public:
  // Keeps the segments, and the tasks under way, that the surveys show.
  SegmentPlanner(Fleet fleet, JobWorkers& job_workers, Attempts& attempts, const Sizing& sizing,
                 const pb::ExchangeJob& job, SegmentGoal goal,
                 const std::vector<WorkerSurvey>& surveys, double cell_bytes);

  void Dispatch(bool may_pull);
  void Ended(Attempt& attempt);
  void NoteRunEnded(const Attempt& attempt) { forecaster_.NoteRunEnded(attempt); }

  // Measures the workers' speeds, and returns the workers that should get no more tasks.
  std::set<WorkerId> Measure(bool runs_missing);

  // Finds the places that have lost their owner or their holder.
  void Review();

  // A flag for each wave that is lacked by a task that is worth waiting for.
  [[nodiscard]] std::vector<uint8_t> WavesNeeded() const;

  // The places of the tasks that lack any slot of this wave, ascending, with neighbours joined.
  [[nodiscard]] std::vector<CellRange> PlacesLacking(uint32_t wave) const;

  // Takes back all tasks that are under way, to be given out again.
  void RecallAll();

  // Notes a copy of a segment. A segment is made again only once all its holders are gone.
  void AddHolder(const pb::Segment& segment, WorkerId holder) { made_.AddHolder(segment, holder); }

  // For the cells of a segment that this holder does not give.
  void DropHolder(CellRange cells, WorkerId holder);

  [[nodiscard]] bool complete() const { return made_.cells() == cells_wanted_ && open_.empty(); }
  [[nodiscard]] bool all_given() const { return waiting_.empty() && unowned_.empty(); }
  [[nodiscard]] double fraction() const;
  [[nodiscard]] Duration time_left() const {
    return std::chrono::duration_cast<Duration>(1s * std::min(forecaster_.horizon(), 1e6));
  }
  [[nodiscard]] const Speeds& speeds() const { return forecaster_.speeds(); }

  // The share of the cells that has changed hands.
  [[nodiscard]] double share_moved() const { return 1.0 * cells_moved_ / cells_wanted_; }
  [[nodiscard]] std::vector<pb::Segment> segments() const { return made_.InOrder(); }
  [[nodiscard]] size_t size() const { return made_.size(); }
  void ForgetAll() { made_.Clear(); }  // Only to be destroyed more quickly.

 private:
  void Adopt(const std::vector<WorkerSurvey>& surveys);
  [[nodiscard]] bool CountsAsHolder(WorkerId worker) const;
  void Accept(CellRange range, pb::Segment segment, WorkerId holder);
  void Settle();
  void GiveUp(const Attempt& attempt, uint32_t end);

  [[nodiscard]] bool CutsRanges() const;
  [[nodiscard]] bool AreWorkersBusy() const;
  [[nodiscard]] double UnitCells() const;
  [[nodiscard]] std::vector<CellRange> UnitsOf(CellRange range) const;
  [[nodiscard]] bool MustHandOn(const Attempt& attempt) const;
  [[nodiscard]] bool MayRedo(const Attempt& attempt) const;
  void OpenWaitingShare();
  void Split();
  void StartHeirs(Forecaster::Survey& survey, const Splits& splits);

  bool Give(CellRange range, const Member& worker);
  bool GiveWaiting(const Member& worker);
  bool TakeOffer(const Member& worker);
  void GiveAllWaiting();
  void Start(AttemptId attempt);

  Fleet fleet_;
  JobWorkers* job_workers_;
  Attempts* attempts_;
  const pb::ExchangeJob* job_;
  Sizing sizing_;
  SegmentGoal goal_;
  double cell_bytes_;  // What a cell takes on disk, about.
  uint32_t cells_wanted_;
  uint32_t task_cells_ = 1;  // Of the largest of the goal's ranges.
  size_t fewest_workers_ = job_workers_->Eligible().size();
  uint64_t cells_moved_ = 0;

  MadeSegments made_;
  std::deque<CellRange> waiting_;  // For their first task.
  std::set<CellRange> open_;       // They have lost a task or a holder, and are not made again yet.
  std::vector<CellRange> unowned_;  // The units of those that no task has, ascending.

  Forecaster forecaster_;
  bool split_due_ = true;
  Scheduler::Bid bid_;
};

}  // namespace eshuf
