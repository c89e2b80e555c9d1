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

// With a `run`, it wants only that run's places.
ExchangePlan PlanOf(const pb::ExchangeJob& job, const pb::RunTask& run = {});

// What a block adds to a partition task, and what the task takes without any. With less, a task
// writes its run in several parts.
uint64_t PartitionBytesFor(const pb::Block& block);
uint64_t PartitionBytesFor(uint64_t records, uint64_t bytes);
uint64_t PickedBytesFor(uint64_t records, uint64_t bytes);  // If only those are read of a block.
uint64_t PartitionBytesForRepeat(uint64_t records, uint64_t repeat);  // Wanted beyond that.
uint64_t PartitionBytesFixed(const ExchangePlan& plan);
uint64_t PartitionBytesFixed(const pb::ExchangeJob& job);

// What all pieces of an order task add up to, on average.
uint64_t PieceBytesExpected(const pb::ExchangeJob& job, uint32_t range_cells);

// What an order task takes to sort nearly any range as one part, what it takes of that without any
// records, and the least with which it can order any range in several parts.
uint64_t OrderBytesWanted(const pb::ExchangeJob& job, uint32_t range_cells);
uint64_t OrderBytesFixed();
uint64_t OrderBytesMin();

// What it asks of such a worker, on which the job's other order tasks have `bytes_taken`. In waves
// it always leaves room for more, since a task that waited for memory would need waves of its own.
uint64_t OrderTaskBytes(const pb::ExchangeJob& job, uint32_t range_cells, WorkerMemory memory,
                        uint64_t bytes_taken = 0);

// What a worker's first order tasks in waves take at most, and how many heirs of any size then fit
// beside them.
uint64_t FirstOrderBytesMax(const pb::Waves& waves);
uint32_t HeirsEachMax(const pb::Waves& waves);

// How much of the `bytes` that an order task gets are for sorting.
uint64_t SortBytesOf(const pb::ExchangeJob& job, uint32_t range_cells, uint64_t bytes);

}  // namespace eshuf
