// Finds out whether a process moves its data faster without compressing it, as on links that carry
// more than its cores can pack. Nothing tells a link's speed, so it tries now and then.
#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/io/host.h"

namespace eshuf {

class PackingTrials {
 public:
  [[nodiscard]] bool plain_is_faster() const { return plain_; }

  // `bytes` were just sent, counted before any packing.
  void Count(uint64_t bytes, Instant now) {
    bytes_ += bytes;
    if (now - began_ < kWindow) return;
    const double rate = static_cast<double>(bytes_) / Seconds(now - began_);
    bytes_ = 0;
    began_ = now;
    if (!plain_) {
      packed_rate_ = rate;
      plain_ = rate >= kRateWorthATrial && now >= next_trial_;
      plain_since_ = now;
    } else if (rate < packed_rate_ * kShareThatKeepsUp) {
      plain_ = false;
      const bool failed_at_once = now - plain_since_ < 3 * kWindow;
      pause_ = failed_at_once ? std::min(2 * pause_, kPauseMax) : kWindow;
      next_trial_ = now + pause_;
    }
  }

 private:
  static constexpr Duration kWindow = kFastPoll;
  static constexpr Duration kPauseMax = 100 * kWindow;  // So failed trials cost a hundredth.

  // Below this, the sockets' buffers could swallow a whole window.
  static constexpr double kRateWorthATrial = 200e6;

  // A link that binds carries less than half as much plain text.
  static constexpr double kShareThatKeepsUp = 0.8;

  bool plain_ = false;
  uint64_t bytes_ = 0;  // In the window.
  Instant began_;
  double packed_rate_ = 0;  // In the last window in which packing was allowed.
  Instant plain_since_;
  Instant next_trial_;
  Duration pause_ = kWindow;
};

}  // namespace eshuf
