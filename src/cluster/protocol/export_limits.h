// What a worker spends on exports.
#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/base/bytes.h"
#include "runtime/io/host.h"

namespace eshuf {

// How many shards it writes at once. Each may have a compressor on the heap.
constexpr uint64_t ExportsAtOnce(uint64_t memory_bytes, uint64_t cores) {
  return std::max<uint64_t>(1, std::min(memory_bytes / (256 * kMiB), cores));
}

// How many more it may have under way while some stand still. Each of those may hold a thread.
constexpr uint64_t ExportsSetAsideMax(uint64_t memory_bytes) {
  return std::min<uint64_t>(memory_bytes / (30 * kMiB), kSpareThreads / 2);
}

// A shard that gets no further for so long stands still.
inline constexpr Duration kExportStandstill = kTransferTimeout / 3;

}  // namespace eshuf
