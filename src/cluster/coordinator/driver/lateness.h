// Measures how long one job waits for each worker, has membership/condition.h judge that, and adds
// to the late ones' scores. A wrong verdict costs only work, within the budget of ExtraWork, since
// every task gives the same bytes whoever runs it.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/broken_links.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/speeds.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class Lateness {
 public:
  // `first_guess` stands for the usual wait for a result until enough have come. Without
  // `keeps_score`, this job's waits say nothing of the workers, and other jobs are not told.
  Lateness(Fleet fleet, Crew& crew, Duration first_guess, bool keeps_score, bool in_waves);

  void NoteDelivered(const Attempt& attempt);

  // `stragglers` are late with their order tasks.
  Crew::Verdicts Judge(std::span<const Attempt* const> under_way, std::set<WorkerId> stragglers,
                       Duration time_left);

  [[nodiscard]] Duration usual_stall() const { return runs_.usual_stall(); }

 private:
  [[nodiscard]] Duration Patience() const;
  ObservedByJob& Observation(WorkerId worker);
  void MeasureRuns(std::span<const Attempt* const> under_way);
  void MeasurePulls(std::span<const Attempt* const> under_way);
  Crew::Verdicts Verdicts();
  void AvoidBrokenLinks(std::span<const Attempt* const> under_way, Duration time_left,
                        Crew::Verdicts& late);
  void SpreadOverMachines(Crew::Verdicts& late) const;
  void KeepWithinBudget(Crew::Verdicts& late);
  [[nodiscard]] double ScoreForLateRuns(WorkerId worker) const;
  void Charge(const Crew::Verdicts& late);

  Fleet fleet_;
  Crew* crew_;
  Speeds runs_;
  bool keeps_score_;
  bool in_waves_;
  BrokenLinks broken_links_;
  Instant began_;
  Instant judged_;
  double pullers_ = 0;                          // At work in this review.
  std::map<WorkerId, ObservedByJob> observed_;  // In this review.
  std::map<WorkerId, double> charges_;          // To scores, in this review.
  std::set<std::string> machines_late_;         // In earlier ones.
  std::map<WorkerId, Instant> waited_for_;      // Since when enough pullers have, by source.
};

}  // namespace eshuf
