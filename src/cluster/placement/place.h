// The one rule for where a copy goes. Loads, jobs, documents, healing and evening out all use it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "cluster/placement/topology.h"

namespace eshuf {

// What a caller knows of a worker that can take the copy.
struct Bid {
  bool is_late = false;
  int64_t load = 0;
  uint64_t turn = 0;  // Decides among equal loads, and among the members of a set.
};

// Of the worker at that place in the topology. No value if it cannot take the copy.
using Bids = std::function<std::optional<Bid>(size_t worker)>;

struct CopyWanted {
  std::span<const Location> holders;  // Of the other copies. They need not be in the topology.

  // Of a block: how many copies it has in the end. 0 for a blob that needs no fixed set.
  size_t set_size = 0;
  bool only_in_set = false;

  uint64_t chance = 0;         // Decides among equal bids.
  size_t compared = SIZE_MAX;  // Without a set, so many good bids are enough to choose from.
};

// Returns a place in the topology, or nothing if no other machine bids. The worker is never on a
// holder's machine. Beyond that, in order of importance:
//
// 1. Its rack has the fewest holders.
// 2. It is not late.
// 3. It is in a fixed set with the holders, and that set's other members bid too. If there is no
//    such set, all blocks of these holders go to the same machine, and so make only one more set.
// 4. It has the least load, or its set has.
std::optional<size_t> PlaceCopy(const Topology& topology, const CopyWanted& wanted,
                                const Bids& bids);

}  // namespace eshuf
