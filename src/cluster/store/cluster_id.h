// A cluster's id. Its upper half, the origin, is drawn at the first use and stays. Each restore
// that may have left the earlier cluster running draws the next 24 bits anew, so that two such
// restores differ, and adds one to the lowest 8, which count them.
#pragma once

#include <algorithm>
#include <cstdint>

namespace eshuf {

inline constexpr uint64_t kRestoresCounted = 0xff;

constexpr uint64_t OriginOf(uint64_t cluster) { return cluster & ~uint64_t{UINT32_MAX}; }
constexpr uint64_t RestoresOf(uint64_t cluster) { return cluster & kRestoresCounted; }

constexpr uint64_t FirstClusterId(uint64_t random) { return random & ~kRestoresCounted; }

constexpr uint64_t ClusterIdAfter(uint64_t earlier, uint64_t random) {
  return OriginOf(earlier) | FirstClusterId(random & UINT32_MAX) |
         std::min(RestoresOf(earlier) + 1, kRestoresCounted);
}

// Whether `cluster` can be `earlier`, or have taken over from it. Only its metadata knows.
constexpr bool MayContinue(uint64_t cluster, uint64_t earlier) {
  if (OriginOf(cluster) != OriginOf(earlier)) return false;
  return cluster == earlier || RestoresOf(cluster) > RestoresOf(earlier) ||
         RestoresOf(cluster) == kRestoresCounted;
}

// Whether the ids alone show that it has. Restores once only counted, and drew nothing.
constexpr bool Continues(uint64_t cluster, uint64_t earlier) {
  return MayContinue(cluster, earlier) &&
         (RestoresOf(earlier) == 0 || FirstClusterId(cluster) == FirstClusterId(earlier));
}

}  // namespace eshuf
