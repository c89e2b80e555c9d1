// For how long a job's workers usually show no progress while they are at work of their own, such
// as making a run or storing a part. On slow machines that is minutes, and they do not all end it
// at once. Waits for other workers are left out, so one straggler does not raise it. It has no
// clock.
#pragma once

#include <cstddef>
#include <map>

#include "cluster/protocol/ids.h"
#include "runtime/io/host.h"

namespace eshuf {

class Standstills {
 public:
  // `first_guess` is how long one may plausibly be before any has ended.
  explicit Standstills(Duration first_guess) : first_guess_(first_guess) {}

  // Call regularly, with how long each worker's present one has lasted. Returns the median of the
  // longest recent one on each of so many workers. Present ones may be hangs, so they count only up
  // to some times what is plausible, unless all workers have them.
  Duration Follow(const std::map<WorkerId, Duration>& present, Instant now, size_t workers);

 private:
  struct Track {
    Duration present{};
    Duration longest{};  // Of those that have ended.
    Instant ended;
  };

  Duration first_guess_;
  std::map<WorkerId, Track> tracks_;
};

}  // namespace eshuf
