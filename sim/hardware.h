// What the processes of one machine share: its link, its disk and its cores.
#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/io/host.h"

namespace eshuf::sim {

struct HardwareSpeeds {
  uint64_t link_bytes_per_second;  // Each way. So is the next.
  uint64_t disk_bytes_per_second;

  // Of all cores together. A byte counts each time it is read, written, sent or received.
  uint64_t core_bytes_per_second;
  uint64_t core_bytes_per_message;         // What a message costs besides its bytes.
  uint64_t core_bytes_per_connection = 0;  // To open and close it, at each end.

  // What a link or a core does for one user before it turns to the next.
  uint64_t slice_bytes;

  bool cached;  // Whether the page cache hides all reads, and all writes of scratch files.

  // If so, threads take turns at the disk, so even the smallest call waits for all others.
  bool disk_is_fair = false;
};

// Serves one user at a time, in order of arrival.
class Device {
 public:
  explicit Device(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns when bytes that arrive now will have been served.
  Instant Serve(Instant now, uint64_t bytes) {
    bytes_served += bytes;
    return free_ = std::max(free_, now) + std::chrono::duration_cast<Duration>(
                                              Duration(1s) * bytes * slowness / bytes_per_second_);
  }

  double slowness = 1;
  uint64_t bytes_served = 0;

 private:
  uint64_t bytes_per_second_;
  Instant free_;
};

struct Hardware {
  explicit Hardware(const HardwareSpeeds& given) : speeds(given) {}

  HardwareSpeeds speeds;
  Device link_out{speeds.link_bytes_per_second};
  Device link_in{speeds.link_bytes_per_second};
  Device disk_reads{speeds.disk_bytes_per_second};
  Device disk_writes{speeds.disk_bytes_per_second};
  Device cores{speeds.core_bytes_per_second};
};

}  // namespace eshuf::sim
