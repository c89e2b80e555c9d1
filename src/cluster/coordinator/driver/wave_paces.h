// Measures how fast order tasks take in their waves. All of them go at the pace of the slowest, so
// it compares the time in which they are busy. It makes no verdict, and has no clock.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/membership/condition.h"

namespace eshuf {

struct PaceNorm {
  Duration lap{};
  int spread = 1;  // A lap may take so many times as long before a worker is late, unless it drags.
  uint32_t waves_open = 0;
};

class WavePaces {
 public:
  // Call regularly. What is older than `memory` and than the pulls under way fades.
  void Follow(std::span<const Attempt* const> under_way, Instant now, Duration memory);

  // Whether some task has had two waves. The first pulls end in bunches, and say little.
  [[nodiscard]] bool AreKnown() const { return waves_had_ >= 2; }

  // How long the median worker would be busy with all waves. Those that have ended count too.
  [[nodiscard]] Duration UsualLap() const;

  // Of the workers that have been busy for longer than such a lap explains. A task that is busy and
  // gains nothing is taken to need as long again for each open wave that it lacks. Those that are
  // `behind` stay among them until they keep up.
  [[nodiscard]] std::map<WorkerId, WavePace> SlowerThan(
      const PaceNorm& norm, const std::set<WorkerId>& behind = {}) const;

  // Its tasks are measured afresh.
  void Forget(WorkerId worker);

 private:
  struct Effort {
    void Add(Effort more, double share_kept);
    [[nodiscard]] double LapSeconds() const;
    [[nodiscard]] Duration Beyond(double lap_seconds) const;

    double busy = 0;
    double gained = 0;
  };
  struct Track {
    Instant begun;  // Tells attempts with the same id apart.
    Instant idled;
    double pulled = 0;  // By pulls that have ended, since only those let waves close.
    double pulled_when_idle = 0;
    Instant followed;
    double seconds_idle = 0;  // As last seen. So are the next two.
    double seconds_busy = 0;
    double fraction = 0;
    Effort lately;
    Effort just_now;          // A recovery should show soon.
    double busy_in_vain = 0;  // Since it last gained.
    uint32_t waves_lacked = 0;
    double left = 1;  // The share of the waves that it lacks.

    // What the bytes of its pulls under way are worth, beyond a moment.
    [[nodiscard]] Duration LongInFlight(double lap_seconds) const;
  };

  [[nodiscard]] double LapSecondsWithoutTheSlowest() const;  // Few of those that still pull.
  [[nodiscard]] Duration UsualLongPull() const;
  [[nodiscard]] double QuickestLapSecondsSinceIdle() const;

  std::map<AttemptId, Track> tracks_;
  std::map<WorkerId, double> lap_seconds_;  // Of its slowest task.
  std::set<WorkerId> to_forget_;
  Instant followed_;
  uint32_t waves_had_ = 0;  // By one task, at most.
};

}  // namespace eshuf
