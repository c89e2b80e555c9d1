// A job in waves needs memory on all workers at once, from its first block to its last. Jobs that
// each had some of the workers would read their input twice, so they go in order of arrival.
#pragma once

#include <cstdint>

#include "runtime/base/task.h"

namespace eshuf {

class WaveLine {
 public:
  // A place in the line is given up when it is unlinked or destroyed.
  struct Place : UnlinkingHook {
    uint64_t bytes_left = 0;
  };

  void Join(Place& place) { line_.push_back(place); }
  void JoinFirst(Place& place) { line_.push_front(place); }

  [[nodiscard]] bool IsFirst(const Place& place) const {
    return !line_.empty() && &line_.front() == &place;
  }
  [[nodiscard]] bool contended() const { return !line_.empty() && !IsFirst(line_.back()); }

  [[nodiscard]] uint64_t BytesLeft() const {
    uint64_t bytes = 0;
    for (const Place& place : line_) bytes += place.bytes_left;
    return bytes;
  }

 private:
  UnlinkingList<Place> line_;
};

}  // namespace eshuf
