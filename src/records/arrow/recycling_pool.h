// The memory of Arrow's buffers.
#pragma once

#include <arrow/memory_pool.h>

#include <cstdint>

#include "runtime/base/bytes.h"

namespace eshuf {

// Smaller buffers come from malloc.
inline constexpr int64_t kBlockStepBytes = 32 * kKiB;

// Keeps large buffers for the next row group, since fresh pages cost more than the decoding does.
// Unlike Arrow's own pool, it holds at most a quarter more than was once in use at one time, and
// nothing once no buffer is in use. Any thread may call it.
arrow::MemoryPool* RecyclingPool();

}  // namespace eshuf
