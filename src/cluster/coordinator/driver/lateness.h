// Measures how long one job waits for each worker, has membership/condition.h judge that, and adds
// to the late ones' scores. A wrong verdict costs only work, within the budget of ExtraWork, since
// every task gives the same bytes whoever runs it.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/broken_links.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/standstills.h"
#include "cluster/coordinator/driver/wave_paces.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class Lateness {
 public:
  // `first_guess` stands for the usual wait for a result until enough have come. Without
  // `keeps_score`, this job's waits say nothing of the workers, and other jobs are not told.
  Lateness(Fleet fleet, Crew& crew, Duration first_guess, bool keeps_score, uint32_t waves,
           uint32_t waves_open);

  void NoteDelivered(const Attempt& attempt);

  // Order tasks of one wave owe no result while `runs_missing`. In a crowd, where a second attempt
  // finds no idle worker, they are also left alone while a first `waits_for_seats`.
  Crew::Verdicts Judge(std::span<const Attempt* const> under_way, bool runs_missing,
                       bool waits_for_seats);

 private:
  [[nodiscard]] Duration Patience() const;
  [[nodiscard]] int Spread() const;
  [[nodiscard]] Duration Effort(Instant since, Instant started) const;
  [[nodiscard]] Duration Usual(const std::deque<Duration>& waits,
                               std::vector<Duration> so_far) const;
  ObservedByJob& Observation(WorkerId worker);
  void MeasureTasks(std::span<const Attempt* const> under_way, TaskKind kind);
  void MeasurePulls(std::span<const Attempt* const> under_way);
  void MeasurePaces(std::span<const Attempt* const> under_way);
  [[nodiscard]] Duration StandstillOf(const Attempt& attempt) const;
  void MeasureSlack(std::span<const Attempt* const> under_way);
  void GrowIfMistaken(const Crew::Verdicts& late);
  Crew::Verdicts Verdicts();
  void AvoidBrokenLinks(std::span<const Attempt* const> under_way, Crew::Verdicts& late);
  void SpreadOverMachines(Crew::Verdicts& late) const;
  void KeepWithinBudget(Crew::Verdicts& late);
  [[nodiscard]] double ScoreForLateRuns(WorkerId worker) const;
  void Charge(const Crew::Verdicts& late);

  Fleet fleet_;
  Crew* crew_;
  Duration first_guess_;
  bool keeps_score_;
  uint32_t waves_;
  uint32_t waves_open_;
  bool has_stand_ins_ = false;
  WavePaces paces_;
  BrokenLinks broken_links_;
  std::map<WorkerId, Instant> stuck_since_;
  Standstills standstills_;
  Standstills stores_;                     // Of parts, also if the pulls go on meanwhile.
  std::set<std::string> machines_blamed_;  // Although they were heard.
  Duration worked_{};          // The time in which the job got on, and so what it has to lose.
  Duration grown_{};           // Slack, after verdicts that cannot all be right.
  std::set<WorkerId> behind_;  // With the waves.
  Duration wave_time_{};       // As it would be if nobody held the waves up.
  std::map<WorkerId, Duration> arrears_;  // With their runs, in waves. Less than none is a lead.
  Instant began_;
  Instant judged_;
  double pullers_ = 0;                          // At work in this review.
  std::map<WorkerId, ObservedByJob> observed_;  // In this review.
  std::map<WorkerId, double> charges_;          // To scores, in this review.
  std::set<std::string> machines_late_;         // In earlier ones.
  ByKind<Instant> could_begin_{};
  ByKind<std::deque<Duration>> waits_;      // The recent ones for one worker's next result.
  std::map<WorkerId, Instant> waited_for_;  // Since when enough pullers have, by source.
};

}  // namespace eshuf
