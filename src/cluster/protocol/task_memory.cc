#include "cluster/protocol/task_memory.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "cluster/protocol/intervals.h"
#include "records/order/mixture.h"
#include "runtime/net/channel.h"
#include "shuffle/ordering.h"
#include "shuffle/partition.h"

namespace eshuf {

ExchangePlan PlanOf(const pb::ExchangeJob& job) {
  std::vector<CellRange> wanted;
  for (const pb::CellRange& range : job.wanted()) wanted.push_back(CellsOf(range));
  return {.job_key = job.key(),
          .records = job.records(),
          .cells = job.cells(),
          .wanted = CellFilter(wanted),
          .mix = job.has_mix() ? std::make_shared<pb::MixRules>(job.mix()) : nullptr};
}

uint64_t PartitionBytesFor(const pb::Block& block) {
  // The list of its files lies on the heap, of which a worker has far less than of its pools.
  constexpr uint64_t kPoolBytesForHeapByte = 64;
  const uint64_t files = block.has_in_place() ? block.in_place().ByteSizeLong() : 0;
  return PartitionBytesFor(block.digest().records(), block.digest().bytes()) +
         (files * kPoolBytesForHeapByte);
}

uint64_t PartitionBytesFor(uint64_t records, uint64_t bytes) {
  constexpr uint64_t kPaddingBytes = 48;
  return bytes + (records * (sizeof(uint32_t) + sizeof(uint8_t))) + kPaddingBytes +
         PartitionScratchBytes(records, 0) - PartitionScratchBytes(0, 0);
}

// A part of a run gets two appearances of a large block, or many of a small one.
uint64_t PartitionBytesForRepeat(uint64_t records, uint64_t repeat) {
  constexpr uint64_t kRecordsAmple = 64 * kKiB;
  const uint64_t later = (AppearancesMax(repeat) - 1) * records;
  return PartitionScratchBytes(std::min(later, std::max(records, kRecordsAmple)), 0) -
         PartitionScratchBytes(0, 0);
}

uint64_t PartitionBytesFixed(const pb::ExchangeJob& job) {
  return PartitionScratchBytes(0, PlanOf(job).CellsWanted());
}

uint64_t OrderBytesFixed() { return OrderScratchBytes(0) + kFrameBytes; }

uint64_t OrderBytesMin(const pb::ExchangeJob& job, uint32_t range_cells) {
  return OrderScratchBytes(RecordsInRangeMax(PlanOf(job), range_cells)) + kFrameBytes;
}

uint32_t OrderPasses(const ExchangePlan& plan, uint32_t range_cells, uint64_t bytes) {
  constexpr uint32_t kPassesMax = 1 << 20;
  uint32_t passes = 1;
  while (passes < kPassesMax &&
         OrderScratchBytes(RecordsInRangeMax(plan, range_cells, passes)) + kFrameBytes > bytes) {
    ++passes;
  }
  return passes;
}

uint64_t OrderBytesWanted(const pb::ExchangeJob& job, uint32_t range_cells) {
  const RecordLabels labels(std::max(job.records(), job.mix().numbers()));
  const uint64_t labelled = job.bytes() + (job.records() * labels.BytesFor(0));
  const uint64_t mean = ShareStart(labelled, range_cells, job.cells());
  return OrderBytesMin(job, range_cells) + mean + (mean / 16) + (64 * kKiB);
}

}  // namespace eshuf
