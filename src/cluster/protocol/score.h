// How much a worker has lately held jobs up. A job adds 1 for each usual wait that it spends
// waiting for the worker beyond what is late. Coordinators tell each worker its score in answer to
// its heartbeats, and it tells all of them the highest, so that no coordinator must learn for
// itself.
#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/io/host.h"

namespace eshuf {

class Score {
 public:
  // A worker that gets no work cannot show that it is well again, so its score just fades.
  static constexpr Duration kHalfLife = kFaultMemory / 2;
  static constexpr double kMax = 12;

  [[nodiscard]] double At(Instant now) const {
    return value_ == 0 ? 0 : value_ * std::exp2(-Seconds(now - noted_) / Seconds(kHalfLife));
  }

  void Add(double amount, Instant now) { RaiseTo(At(now) + amount, now); }

  void RaiseTo(double value, Instant now) {
    value_ = std::min(std::max(At(now), value), kMax);
    noted_ = now;
  }

 private:
  double value_ = 0;
  Instant noted_;
};

}  // namespace eshuf
