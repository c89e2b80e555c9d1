// Blobs, added up by the workers that are listed for them. Blocks lie on fixed sets of machines, so
// a dataset of any size comes to about eight sums for each machine.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "runtime/base/signal.h"

namespace eshuf {

class HolderSets {
 public:
  using Ids = boost::container::small_vector<uint64_t, 3>;

  struct Set {
    Ids holders;  // Sorted.
    uint64_t blobs = 0;
    uint64_t bytes = 0;
    uint64_t largest_bytes = 0;
    uint64_t mark_sum = 0;
  };

  void Add(const pb::Blob& blob);

  [[nodiscard]] const std::vector<Set>& all() const { return sets_; }
  [[nodiscard]] size_t NumberOf(const pb::Blob& added) const;  // The index of the blob's set.
  [[nodiscard]] uint64_t owner() const { return owner_; }      // 0 if there is no blob.

 private:
  std::vector<Set> sets_;
  boost::unordered_flat_map<Ids, size_t> numbers_;
  uint64_t owner_ = 0;
};

// A document keeps its sets once they have been added up. Only the event loop may use this.
struct KeptSets {
  Semaphore adding{1};
  std::shared_ptr<const HolderSets> sets;
};

}  // namespace eshuf
