// How much of an epoch the losses that a cluster promises to survive can leave without any copy.
#pragma once

#include <cstdint>
#include <map>

#include "cluster/coordinator/membership/membership.h"

namespace eshuf {

// Copies lie on different failure domains: racks if there are several, and machines otherwise.
uint32_t CountFailureDomains(const Membership& membership);

// The bytes whose copies lie on just one set of failure domains, by a hash of that set.
using BytesByDomains = std::map<uint64_t, uint64_t>;

// Among more failure domains, no set has enough of an epoch to be worth counting by itself.
inline constexpr uint32_t kDomainsCountedMax = 32;

// The share of an epoch with `copies` copies, placed at random, that has none left after the loss
// of `losses` of the `domains`. One domain is always taken to remain.
double ShareLost(uint32_t domains, uint32_t losses, uint32_t copies);

// The free space that all disks together need before such losses, so that the remaining ones can
// rebuild that share. It is given in sizes of the epoch.
double RoomToRebuild(uint32_t domains, uint32_t losses, uint32_t copies);

// Room for rebuilds is this much larger than what is lost: for uneven placement, for a rebuild's
// runs, and for epochs that the healer has not seen yet.
inline constexpr double kRebuildSlack = 1.25;

}  // namespace eshuf
