// What a worker spends on exports.
#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/base/bytes.h"

namespace eshuf {

// How many shards it writes at once. Each may have a compressor on the heap.
constexpr uint64_t ExportsAtOnce(uint64_t memory_bytes, uint64_t cores) {
  return std::max<uint64_t>(1, std::min(memory_bytes / (256 * kMiB), cores));
}

}  // namespace eshuf
