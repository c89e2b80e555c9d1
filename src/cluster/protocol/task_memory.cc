#include "cluster/protocol/task_memory.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

#include "cluster/protocol/intervals.h"
#include "cluster/protocol/waves.h"
#include "records/order/mixture.h"
#include "runtime/net/channel.h"
#include "shuffle/ordering.h"
#include "shuffle/partition.h"

namespace eshuf {
namespace {

uint64_t KeyBytesMax(const pb::ExchangeJob& job, uint32_t range_cells) {
  const ExchangePlan plan{.records = job.records(), .cells = job.cells()};
  return OrderScratchBytes(RecordsInRangeMax(plan, range_cells)) - OrderScratchBytes(0);
}

}  // namespace

ExchangePlan PlanOf(const pb::ExchangeJob& job, const pb::RunTask& run) {
  return {.job_key = job.key(),
          .records = job.records(),
          .cells = job.cells(),
          .wanted = CellFilter(WantedOf(job, run), job.cells(), DealOf(job)),
          .deal = DealOf(job),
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

// Each also has its offset and its index.
uint64_t PickedBytesFor(uint64_t records, uint64_t bytes) {
  constexpr uint64_t kPaddingBytes = 32;
  return PartitionBytesFor(records, bytes) + (records * (sizeof(uint64_t) + sizeof(uint32_t))) +
         kPaddingBytes;
}

// A part of a run gets two appearances of a large block, or many of a small one.
uint64_t PartitionBytesForRepeat(uint64_t records, uint64_t repeat) {
  constexpr uint64_t kRecordsAmple = 64 * kKiB;
  const uint64_t later = (AppearancesMax(repeat) - 1) * records;
  return PartitionScratchBytes(std::min(later, std::max(records, kRecordsAmple)), 0) -
         PartitionScratchBytes(0, 0);
}

uint64_t PartitionBytesFixed(const ExchangePlan& plan) {
  return PartitionScratchBytes(0, plan.CellsWanted());
}

uint64_t PartitionBytesFixed(const pb::ExchangeJob& job) {
  return PartitionBytesFixed(PlanOf(job));
}

uint64_t OrderBytesFixed() { return OrderScratchBytes(0) + kFrameBytes; }

uint64_t OrderBytesMin() { return OrderBytesFixed() + (64 * kKiB); }

uint64_t PieceBytesExpected(const pb::ExchangeJob& job, uint32_t range_cells) {
  const RecordLabels labels(std::max(job.records(), job.mix().numbers()));
  return ShareStart(job.bytes() + (job.records() * labels.BytesFor(0)), range_cells, job.cells());
}

uint64_t OrderBytesWanted(const pb::ExchangeJob& job, uint32_t range_cells) {
  const uint64_t mean = PieceBytesExpected(job, range_cells);
  return OrderBytesMin() + KeyBytesMax(job, range_cells) + mean + (mean / 16);
}

uint64_t OrderTaskBytes(const pb::ExchangeJob& job, uint32_t range_cells, WorkerMemory memory,
                        uint64_t bytes_taken) {
  const uint64_t bytes = std::min(OrderBytesWanted(job, range_cells), LargeTaskBytesMax(memory));
  if (!job.has_waves()) return bytes;
  const pb::Waves& waves = job.waves();
  const uint64_t share = ShareStart(waves.order_bytes(), range_cells, job.cells());
  const uint64_t left =
      waves.order_bytes_each_max() - std::min(bytes_taken, waves.order_bytes_each_max());
  const uint64_t most = bytes_taken == 0 ? FirstOrderBytesMax(waves) : left / 2;
  // A small heir still needs room for a few pieces beside its fixed part.
  return std::max(std::min({bytes, share + OrderBytesMin(), most}), OrderBytesMin());
}

uint64_t FirstOrderBytesMax(const pb::Waves& waves) { return waves.order_bytes_each_max() / 3 * 2; }

// Each takes half of what is left.
uint32_t HeirsEachMax(const pb::Waves& waves) {
  const uint64_t left = waves.order_bytes_each_max() - FirstOrderBytesMax(waves);
  return std::bit_width(left / (OrderBytesMin() + kKiB));
}

uint64_t SortBytesOf(const pb::ExchangeJob& job, uint32_t range_cells, uint64_t bytes) {
  constexpr uint64_t kRecordsMin = 256;
  const uint64_t keys = KeyBytesMax(job, range_cells);
  const uint64_t share =
      ShareStart(bytes - OrderBytesMin(), keys, keys + PieceBytesExpected(job, range_cells) + 1);
  return OrderScratchBytes(kRecordsMin) + std::min(keys, share);
}

}  // namespace eshuf
