// How the ordered records are cut into shards.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "runtime/base/bytes.h"

namespace eshuf {

inline constexpr uint64_t kShardsMax = 1'000'000;

// The position of the first record of `shard`; for shard == shards, the number of records.
constexpr uint64_t ShardStart(uint64_t records, uint64_t shard, uint64_t shards) {
  return ShareStart(records, shard, shards);
}

// The shard that holds `position`, which is less than `records`.
constexpr uint64_t ShardAt(uint64_t records, uint64_t position, uint64_t shards) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(position + 1) * shards - 1) / records);
}

// The smallest power of two that leaves at most 256 MiB of records a shard on average, but no
// more shards than records, nor than a recipe may have.
constexpr uint64_t DefaultShardCount(uint64_t records, uint64_t record_bytes) {
  return std::min(std::bit_ceil(DivideUp(record_bytes, 256 * kMiB)),
                  std::bit_floor(std::clamp<uint64_t>(records, 1, kShardsMax)));
}

}  // namespace eshuf
