// Where a worker's stretch of slots is cut into runs. None of it affects the output.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

// What a partition task takes of a worker's pools, and of its heap for the list of its blocks.
struct RunCost {
  uint64_t pool_bytes = 0;
  uint64_t heap_bytes = 0;
};

// With what memory a run is made.
enum class RunMemory : uint8_t {
  kAll,          // No order task has any yet, or those in waves leave enough.
  kBesideLarge,  // What the order tasks of this job or of others leave.
};

RunCost RunCostMax(const Sizing& sizing, RunMemory memory);

struct SlotToCut {
  RunCost cost;
  bool is_border = false;  // A run must begin here.
};

// As few runs as can be. One exceeds `most` only if it has a single slot. Each takes `fixed_bytes`
// of the pools beside what its slots do.
std::vector<SlotRange> CutRuns(SlotRange stretch, RunCost most, uint64_t fixed_bytes,
                               const std::function<SlotToCut(uint32_t)>& slot);

}  // namespace eshuf
