#include "sim/stand_in_pace.h"

#include <algorithm>

namespace eshuf::sim {

StandInPace::StandInPace(const Life& life, FleetClock clock, double disk_speed)
    : link_(life), disk_(life), clock_(clock) {
  // Work is timed when it is taken up, and must not tell of a loss before that happens.
  link_.destroyed = disk_.destroyed = kNever;
  disk_.links = {{-kNever, disk_speed}};
}

Instant StandInPace::EndOfReading(Instant begin, Duration work) const {
  return clock_.At(disk_.EndOfWork(clock_.MomentOf(begin), Seconds(work)));
}

Instant StandInPace::EndOfReceiving(Instant begin, Duration work) const {
  return clock_.At(link_.EndOfWork(clock_.MomentOf(begin), Seconds(work)));
}

// A link has the same speed each way.
Instant StandInPace::Send(Instant now, Duration work) {
  return sends_until_ = EndOfReceiving(std::max(sends_until_, now), work);
}

Instant StandInPace::Until(Instant now, bool frozen) const {
  double moment = clock_.MomentOf(now);
  if (link_.IsFrozenAt(moment) == frozen) return now;
  while (moment < kNever && link_.IsFrozenAt(moment) != frozen) moment = link_.NextChange(moment);
  return clock_.At(moment);
}

}  // namespace eshuf::sim
