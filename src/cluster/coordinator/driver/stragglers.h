// Finds the workers that one job does without for now: they get no more tasks, and other holders
// make their runs. What becomes of their cells is for splits.h. A wrong verdict costs only work,
// within the budget of ExtraWork, since every task gives the same bytes whoever runs it.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/broken_links.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/speeds.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class Stragglers {
 public:
  // `first_guess` stands for the usual time of a run until one is made. Without `keeps_score`, this
  // job's waits say nothing of the workers, and other jobs are not told.
  Stragglers(Fleet fleet, JobWorkers& job_workers, Duration first_guess, bool keeps_score,
             bool in_waves);

  void NoteDelivered(const Attempt& attempt);

  // Call regularly. `slow` has the workers whose order tasks are far behind.
  std::set<WorkerId> Find(std::span<const Attempt* const> under_way, std::set<WorkerId> slow,
                          const Speeds& order_speeds, Duration time_left);

  [[nodiscard]] Duration usual_stall() const { return runs_.usual_stall(); }

 private:
  [[nodiscard]] Duration Timeout() const;
  void AddSlowReaders(std::span<const Attempt* const> partitions, std::set<WorkerId>& slow);
  std::set<WorkerId> AwaitedSources(std::span<const Attempt* const> orders);
  void AddNeighbours(std::set<WorkerId>& late) const;
  [[nodiscard]] bool MayDoWithout(WorkerId worker) const;
  void AddToScores(const std::set<WorkerId>& slow, const std::set<WorkerId>& awaited,
                   size_t pullers);
  void FindBrokenLinks(std::span<const Attempt* const> orders, const Speeds& speeds,
                       Duration time_left);

  Fleet fleet_;
  JobWorkers* job_workers_;
  Duration first_guess_;
  Speeds runs_;
  bool keeps_score_;
  bool in_waves_;
  BrokenLinks broken_links_;
  Instant began_;
  Instant reviewed_;
  Instant excused_until_;  // Tasks may be slow because they have waited for a source.
  std::map<WorkerId, Instant> awaited_since_;  // By enough pullers.
  std::map<WorkerId, Instant> found_;          // When each was last found slow or awaited.
};

}  // namespace eshuf
