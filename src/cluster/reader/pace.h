// How long one holder has lately taken for reads of like size.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "runtime/io/host.h"

namespace eshuf {

// The quickest of the last few reads counts. So a handshake or a lost packet makes no holder slow,
// and one prompt answer clears it.
class Pace {
 public:
  void Note(Duration took, Instant now) {
    last_[reads_++ % last_.size()] = took;
    quickest_ = std::ranges::min(last_);
    noted_at_ = now;
  }

  // Whether this holder is far slower than the other. The verdict lapses, so that a holder that is
  // shunned gets another try.
  [[nodiscard]] bool Lags(const Pace& other, Instant now) const {
    return other.reads_ >= last_.size() && quickest_ > (kFactor * other.quickest_) + kNoise &&
           now - noted_at_ < kVerdictLasts;
  }

 private:
  static constexpr int kFactor = 4;
  static constexpr Duration kNoise = 1ms;
  static constexpr Duration kVerdictLasts = 10s;

  std::array<Duration, 4> last_{};
  size_t reads_ = 0;
  Duration quickest_{};
  Instant noted_at_;
};

}  // namespace eshuf
