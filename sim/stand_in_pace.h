// How long a stand-in's work takes on a machine of an unsteady fleet. All work is given as the time
// that a usual link needs for its bytes.
#pragma once

#include "sim/fleets.h"

namespace eshuf::sim {

class StandInPace {
 public:
  // A usual disk reads at `disk_speed`, where 1 is a usual link's.
  StandInPace(const Life& life, FleetClock clock, double disk_speed);

  [[nodiscard]] Instant EndOfReading(Instant begin, Duration work) const;
  [[nodiscard]] Instant EndOfReceiving(Instant begin, Duration work) const;

  // Queues the work behind all that is being sent, and returns when it ends.
  Instant Send(Instant now, Duration work);

  // The machine's next freeze, or the one that it is in.
  [[nodiscard]] Instant BeginOfFreeze(Instant now) const { return Until(now, /*frozen=*/true); }
  [[nodiscard]] Instant EndOfFreeze(Instant now) const { return Until(now, /*frozen=*/false); }

 private:
  [[nodiscard]] Instant Until(Instant now, bool frozen) const;

  Life link_;
  Life disk_;  // The same life with a link that never binds.
  FleetClock clock_;
  Instant sends_until_;
};

}  // namespace eshuf::sim
