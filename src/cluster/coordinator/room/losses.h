// The losses that a cluster promises to survive, each with what it destroys and the room that it
// leaves. All that the cluster decides about room for rebuilds follows from this one pure function.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/coordinator/room/exposure.h"
#include "cluster/placement/topology.h"

namespace eshuf {

// A worker's disk, or its part of one that several share.
struct WorkerRoom {
  Location location;
  uint64_t size_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t reserve_bytes = 0;  // As far as it is free.
};

struct ExposedData {
  Exposure needed;       // The epochs that can be rebuilt, and the caches that they are made from.
  Exposure idle_caches;  // All other caches. They need room only once a job uses them.
  Exposure irreplaceable;  // Of `needed`, the epochs whose last copies get a second at once.
  uint64_t largest_epoch_bytes = 0;
};

struct Loss {
  Domain kind = Domain::kMachine;
  uint32_t count = 0;  // Of the domains that are lost. With none, it tells what is lost already.

  // Empty among too many domains. The figures are then bounds for all losses of `count` domains.
  boost::container::small_vector<DomainId, 3> domains;

  uint32_t count_left = 0;
  double share_left = 1;    // Of all disks' size.
  uint64_t size_bytes = 0;  // Of the disks that remain. So are the next two.
  uint64_t free_bytes = 0;
  uint64_t reserve_bytes = 0;
  uint64_t lost_bytes = 0;  // Of the needed data.

  // If the domains go one after another, the survivors take second copies of so much in between. A
  // bound of `lost_bytes` covers these already.
  uint64_t rescued_bytes = 0;
  uint64_t idle_cache_bytes = 0;
  uint64_t largest_epoch_bytes = 0;

  [[nodiscard]] bool Spares(Location location) const;
};

// No room is kept for the loss of a machine or rack with more than so many times the disk of all
// smaller ones and all that remain. That would stop all work while most disks are nearly empty.
inline constexpr double kFarLargerMachine = 4;
inline constexpr double kFarLargerRack = 2.5;

// Of up to `count_max` machines, and as many racks. One domain always remains. A holder that is not
// among the `workers` counts as lost already. The first loss is that of nothing.
std::vector<Loss> PromisedLosses(std::span<const WorkerRoom> workers, const ExposedData& data,
                                 uint32_t count_max);

}  // namespace eshuf
