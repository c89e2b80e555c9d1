// The memory that tasks take, by which drivers size them and workers grant it.
#pragma once

#include <cstdint>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/limits.h"
#include "shuffle/plan.h"

namespace eshuf {

// Large tasks together leave the rest of the work pool to those of small jobs.
constexpr uint64_t LargeTaskBytesMax(WorkerMemory memory) { return memory.WorkBytes() / 8 * 7; }
constexpr bool IsSmallTask(WorkerMemory memory, uint64_t bytes) {
  return bytes <= memory.WorkBytes() - LargeTaskBytesMax(memory);
}

ExchangePlan PlanOf(const pb::ExchangeJob& job);

// What a block adds to a partition task, and what the task takes without any. With less, a task
// writes its run in several parts.
uint64_t PartitionBytesFor(const pb::Block& block);
uint64_t PartitionBytesFor(uint64_t records, uint64_t bytes);
uint64_t PartitionBytesForRepeat(uint64_t records, uint64_t repeat);  // Wanted beyond that.
uint64_t PartitionBytesFixed(const pb::ExchangeJob& job);

// What an order task takes to spill seldom, and the least with which it sorts in one pass.
uint64_t OrderBytesWanted(const pb::ExchangeJob& job, uint32_t range_cells);
uint64_t OrderBytesMin(const pb::ExchangeJob& job, uint32_t range_cells);
uint64_t OrderBytesFixed();

// How many passes it needs with so much memory. That is more than one only if the range was cut for
// larger workers.
uint32_t OrderPasses(const ExchangePlan& plan, uint32_t range_cells, uint64_t bytes);

}  // namespace eshuf
