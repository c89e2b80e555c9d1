// By how much a worker's heartbeats have lately been late, at most, if long silences count too.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"

namespace eshuf {

class Stalls {
 public:
  [[nodiscard]] Duration At(Instant now) const {
    if (longest_ == 0s) return 0s;
    const Duration half_life = std::max(kHalfLifeMin, 2 * longest_);  // Outlasts the next stall.
    return std::chrono::floor<std::chrono::milliseconds>(
        longest_ * std::exp2(-Seconds(now - ended_) / Seconds(half_life)));
  }

  // After one long silence, the worker was away and not overloaded. That does not hold for a
  // second one soon after.
  void NoteEnded(Duration stall, Instant now) {
    if (stall > kRestartMax) return;
    if (stall >= kLong && now > std::exchange(expects_long_until_, now + (kLongMemory * stall)))
      return;
    if (stall <= At(now)) return;
    longest_ = stall;
    ended_ = now;
  }

 private:
  static constexpr Duration kHalfLifeMin = kFaultMemory / 2;
  static constexpr Duration kLong = kRestartMax / 5;
  static constexpr int kLongMemory = 8;

  Duration longest_{};
  Instant ended_;
  Instant expects_long_until_ = Instant::min();
};

}  // namespace eshuf
