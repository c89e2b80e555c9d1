#include "cluster/coordinator/driver/run_cuts.h"

#include <algorithm>

#include "cluster/protocol/task_memory.h"

namespace eshuf {

RunCost RunCostMax(const Sizing& sizing, RunMemory memory) {
  const WorkerMemory worker = sizing.memory;
  uint64_t room = UINT64_MAX;
  if (memory == RunMemory::kBesideLarge) room = worker.WorkBytes() - LargeTaskBytesMax(worker);
  // The lists of the tasks that wait their turn lie on the heap too.
  return {.pool_bytes = std::min(sizing.partition_bytes_max, room),
          .heap_bytes = std::min(worker.total_bytes / 256, kMiB)};
}

std::vector<SlotRange> CutRuns(SlotRange stretch, RunCost most, uint64_t fixed_bytes,
                               const std::function<SlotToCut(uint32_t)>& slot) {
  std::vector<SlotRange> runs;
  RunCost sum;
  for (uint32_t index = stretch.begin; index < stretch.end; ++index) {
    const auto [cost, is_border] = slot(index);
    if (runs.empty() || is_border || sum.pool_bytes + cost.pool_bytes > most.pool_bytes ||
        sum.heap_bytes + cost.heap_bytes > most.heap_bytes) {
      runs.push_back({.begin = index, .end = index});
      sum = {.pool_bytes = fixed_bytes};
    }
    ++runs.back().end;
    sum.pool_bytes += cost.pool_bytes;
    sum.heap_bytes += cost.heap_bytes;
  }
  return runs;
}

}  // namespace eshuf
