// Sees to it that every wanted cell is in exactly one segment, on a worker that answers.
//
// Each range is given out once, when the scheduler offers a seat, or in waves all at once. If its
// worker is late, or fails, the range is in doubt, and gets a second attempt on a worker that has
// little to do. A job that is alone or in waves shares that among several workers. Whichever result
// comes first is kept, and the other attempts are cancelled.
//
// Its ranges are of places (shuffle/deal.h), where nothing else is said.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/plan.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/ids.h"
#include "shuffle/deal.h"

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
  SegmentPlanner(Fleet fleet, Crew& crew, Attempts& attempts, const Sizing& sizing,
                 const pb::ExchangeJob& job, SegmentGoal goal,
                 const std::vector<WorkerSurvey>& surveys, double cell_bytes);

  void Dispatch(bool may_pull);
  void Ended(Attempt& attempt);

  // Finds the ranges that are in doubt.
  void Review();

  // A flag for each wave that is lacked by a task that is worth waiting for.
  [[nodiscard]] std::vector<uint8_t> WavesNeeded() const;

  // Takes back all tasks that are under way, to be given out again.
  void RecallAll();

  // Notes a copy of a segment. A segment is made again only once all its holders are gone.
  void AddHolder(const pb::Segment& segment, WorkerId holder);

  // For the cells of a segment that this holder does not give.
  void DropHolder(CellRange cells, WorkerId holder);

  [[nodiscard]] bool complete() const { return cells_made_ == cells_wanted_ && in_doubt_.empty(); }
  [[nodiscard]] bool waiting() const { return !waiting_.empty(); }  // For a seat.
  [[nodiscard]] bool all_given() const { return waiting_.empty() && second_attempts_.empty(); }
  [[nodiscard]] double fraction() const;

  // How many attempts there have been for each cell.
  [[nodiscard]] double attempts_per_cell() const {
    return static_cast<double>(cells_begun_) / std::max(cells_wanted_, 1U);
  }
  [[nodiscard]] std::vector<pb::Segment> segments() const;  // In order.
  [[nodiscard]] size_t size() const { return made_.size(); }
  void ForgetAll() { made_.clear(); }  // Only to be destroyed more quickly.

 private:
  // A full job makes 70,000, so each is kept small.
  struct Made {
    std::vector<WorkerId> holders;
    uint64_t mark = 0;    // Of its blob.
    std::string segment;  // Serialized, without holders.
  };

  [[nodiscard]] bool IsHeld(const Made& made) const;
  [[nodiscard]] bool IsOnTime(const Attempt& attempt) const;
  [[nodiscard]] bool IsInDoubt(CellRange range) const;
  [[nodiscard]] std::set<AttemptId> Overtaken() const;
  [[nodiscard]] bool IsLeftBehind(const Attempt& attempt) const;
  [[nodiscard]] bool IsMade(CellRange range) const;
  [[nodiscard]] std::vector<CellRange> PartsOf(CellRange range) const;
  void Doubt(CellRange segment);
  void Forget(CellRange range);
  void Accept(CellRange range, pb::Segment segment, WorkerId holder);
  void CallOffIfRecovered(CellRange range);
  void PlanSecondAttempts();
  void SplitWaitingShare();
  void Start(AttemptId attempt);
  bool Give(std::deque<CellRange>& ranges, const Member& worker);
  bool TakeOffer(const Member& worker);
  void GiveAtOnce(std::deque<CellRange>& ranges);
  void GiveWhereMemoryIs(std::deque<CellRange>& ranges, std::span<const Member* const> workers);
  void GiveAllWaiting();

  Fleet fleet_;
  Crew* crew_;
  Attempts* attempts_;
  const pb::ExchangeJob* job_;
  PlaceFinder places_;
  Sizing sizing_;
  SegmentGoal goal_;
  double cell_bytes_;  // What a cell takes on disk, about.
  uint32_t cells_wanted_ = 0;
  uint32_t cells_made_ = 0;
  uint64_t cells_begun_ = 0;
  size_t fewest_workers_;

  std::deque<CellRange> waiting_;
  std::map<CellRange, Made> made_;
  std::set<CellRange> in_doubt_;
  std::deque<CellRange> second_attempts_;  // That those need now.

  bool cuts_ = false;  // Whether second attempts take one cell each.

  bool any_may_be_free_ = true;  // If not, a task's end needs no look at every worker.
  Scheduler::Bid bid_;
};

}  // namespace eshuf
