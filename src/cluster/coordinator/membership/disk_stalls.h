// Tells a disk that hangs from one that is only slow, whose stalls end.
#pragma once

#include "cluster/coordinator/membership/absence_timing.h"
#include "runtime/io/host.h"

namespace eshuf {

class DiskStalls {
 public:
  // For each `tick` in which the worker is heard. A stall `stands_out` unless most disks have one.
  void Note(Duration tick, bool stalls, bool stands_out, bool large_jobs_run) {
    since_stall_ = stalls ? 0s : since_stall_ + tick;
    length_ = stalls ? length_ + tick : 0s;
    stood_out_ = stalls && stands_out ? stood_out_ + tick : 0s;
    const Duration grace = large_jobs_run ? kHealingGraceBesideJobs : kHealingGrace;
    hangs_ = stalls && (hangs_ || stood_out_ >= grace || length_ >= kCommonDiskStallMax);
  }

  [[nodiscard]] bool hangs() const { return hangs_; }
  [[nodiscard]] Duration stood_out() const { return stood_out_; }

  // The stalls of disks that are all slow are out of step, so they are compared by this.
  [[nodiscard]] bool stalled_lately() const { return since_stall_ < kLately; }

 private:
  // Longer than the pause between a slow disk's stalls.
  static constexpr Duration kLately = 3 * kDiskTestMax;

  Duration since_stall_ = kLately;
  Duration length_{};     // Of the present stall.
  Duration stood_out_{};  // Without a break.
  bool hangs_ = false;
};

}  // namespace eshuf
