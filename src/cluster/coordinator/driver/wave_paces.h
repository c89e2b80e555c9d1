// Measures how fast order tasks take in their waves. All of them go at the pace of the slowest, so
// it compares the time in which they are busy. It makes no verdict, and has no clock.
#pragma once

#include <map>
#include <span>
#include <utility>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/fleet/condition.h"

namespace eshuf {

class WavePaces {
 public:
  // Call regularly. What is older than `memory` fades.
  void Follow(std::span<const Attempt* const> under_way, Instant now, Duration memory);

  // How long the median worker would be busy with all waves. Those that have ended count too.
  [[nodiscard]] Duration UsualLap() const;

  // Of the tasks that have been busy for longer than a lap of that length explains.
  [[nodiscard]] std::vector<std::pair<WorkerId, WavePace>> SlowerThan(Duration lap) const;

 private:
  struct Track {
    [[nodiscard]] double LapSeconds() const;

    Instant begun;  // Tells attempts with the same id apart.
    Instant idled;
    Instant followed;
    double seconds_idle = 0;  // As last seen. So are the next two.
    double seconds_busy = 0;
    double fraction = 0;
    double busy = 0;  // Lately. So is the next.
    double gained = 0;
    double left = 1;  // The share of the waves that it lacks.
  };

  std::map<AttemptId, Track> tracks_;
  std::map<WorkerId, double> lap_seconds_;  // Of its slowest task.
  Instant followed_;
};

}  // namespace eshuf
