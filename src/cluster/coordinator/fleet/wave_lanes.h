// A job in waves needs memory on all workers at once, from its first block to its last. Jobs that
// each had some of the workers would wait for each other, so they take lanes, in order of arrival.
#pragma once

#include <cstdint>

#include "runtime/base/task.h"

namespace eshuf {

class WaveLanes {
 public:
  // While one job stores its last parts, the other keeps the links busy.
  static constexpr uint32_t kCount = 2;

  // It is given up when it is unlinked or destroyed.
  struct Claim : UnlinkingHook {
    uint32_t lanes = 1;
  };

  // Puts the claim at the end of the line.
  void Join(Claim& claim) {
    claim.unlink();
    line_.push_back(claim);
  }

  [[nodiscard]] bool Serves(const Claim& claim) const {
    uint32_t taken = 0;
    for (const Claim& other : line_) {
      taken += other.lanes;
      if (taken > kCount) break;
      if (&other == &claim) return true;
    }
    return false;
  }

  [[nodiscard]] bool contended() const { return !line_.empty() && !Serves(line_.back()); }

 private:
  UnlinkingList<Claim> line_;
};

}  // namespace eshuf
