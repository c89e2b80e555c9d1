#include "cluster/coordinator/driver/wave_sizing.h"

#include <algorithm>
#include <set>

#include "cluster/coordinator/fleet/wave_lanes.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "records/order/mixture.h"
#include "shuffle/ordering.h"

namespace eshuf {
namespace {

// The last part is written while the links stand idle, and a reader merges all parts. So a job
// takes both lanes rather than have more than a few dozen.
constexpr uint64_t kPartsWanted = 12;
constexpr uint64_t kPartsInOneLaneMax = 32;
constexpr uint64_t kPartsMax = 256;

// Fewer open waves do not hide the time that it takes to hear of one and to read the next.
constexpr uint64_t kOpenWavesWanted = 8;
constexpr uint64_t kOpenWavesMin = 3;

// A task pulls less while its part fills up, and nothing while it sorts.
constexpr uint64_t kTasksForEachCore = 2;

// Each task reports at most once in a tick, so this bounds the driver's messages.
constexpr uint64_t kTasksForEachTickMs = 4;
constexpr uint64_t kTickMsMin = 20;

// A part has room for so many pieces, and for the pulls that are under way as it ends.
constexpr uint64_t kPiecesInPartWanted = 8;

// For a shorter record, its note and its place in the weave cost as much as a second pass.
constexpr uint64_t kMeanRecordBytesMin = 64;

// The rest is for second attempts, and for jobs of one wave.
uint64_t OrderBytesInLanes(WorkerMemory memory, uint32_t lanes) {
  return LargeTaskBytesMax(memory) / 4 * 3 / WaveLanes::kCount * lanes;
}
uint64_t RunBytesInLanes(WorkerMemory memory, uint32_t lanes) {
  return memory.RunBytes() / 5 * 4 / WaveLanes::kCount * lanes;
}

// All of a worker's segments are written at once, and the heap holds a CRC of each of their pages.
bool FitsHeap(const Plan& plan, uint32_t lanes) {
  constexpr uint64_t kBytesForEachHeapByte = 768;
  return plan.job.bytes() / plan.sizing.workers / kBytesForEachHeapByte <=
         plan.sizing.memory.HeapBytes() / 2 / WaveLanes::kCount * lanes;
}

pb::Amount Scaled(const pb::Amount& amount, uint64_t times, uint64_t parts) {
  return AmountOf(amount.records() * times / parts, amount.bytes() * times / parts);
}

struct SlotSizes {
  pb::Amount most;  // In a run.
  pb::Amount all;   // A task keeps room to sort as many records for each slot as the fullest has.
  uint64_t bytes_mean = 0;
  uint64_t partition_bytes_max = 0;
  uint64_t partition_bytes_mean = 0;
  uint64_t readers = 0;
};

SlotSizes MeasureSlots(const Plan& plan) {
  const JobBlocks& slots = plan.slots;
  SlotSizes sizes;
  std::set<WorkerId> homes;
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    sizes.most = AmountOf(std::max(sizes.most.records(), slots.records_max(slot)),
                          std::max(sizes.most.bytes(), slots.bytes(slot)));
    sizes.partition_bytes_max = std::max(sizes.partition_bytes_max, slots.partition_bytes(slot));
    sizes.partition_bytes_mean += slots.partition_bytes(slot);
    homes.insert(slots.home(slot));
  }
  sizes.partition_bytes_mean = DivideUp(sizes.partition_bytes_mean, slots.size());
  sizes.all = AmountOf(slots.size() * sizes.most.records(), plan.job.bytes());
  sizes.bytes_mean = DivideUp(plan.job.bytes(), slots.size());
  sizes.readers = plan.sizing.workers;
  if (slots.all_stored()) sizes.readers = std::min(sizes.readers, homes.size());
  return sizes;
}

// Beside other jobs, one whose runs fit in memory moves each byte once anyway, and the others fill
// the links while it reads. Nor does it take a lane if a user's mount could hold it up there.
bool IsWorthWaves(const Plan& plan) {
  const Sizing& sizing = plan.sizing;
  const uint64_t share = plan.job.bytes() / sizing.workers;
  if (sizing.crowded && (share <= sizing.memory.RunBytes() / 3 || !plan.slots.all_stored()))
    return false;
  return sizing.memory.AmpleBytes() > 0 && share > sizing.memory.ScanBytes() / 8 &&
         plan.job.bytes() >= kMeanRecordBytesMin * plan.slots.likely_output().records();
}

// The next two return false if the job cannot go in waves.

bool SizeStripes(const Plan& plan, const SlotSizes& slots, Sizing& sizing, pb::Waves& waves) {
  const uint64_t fixed = PartitionBytesFixed(plan.job);
  const uint64_t scan_bytes = sizing.memory.ScanBytes() / 2;
  if (fixed + slots.partition_bytes_max > scan_bytes) return false;
  sizing.partition_bytes_max = std::clamp(sizing.partition_bytes_max, fixed, scan_bytes);
  // Tasks that share a disk end together, and the links would wait for them. One more is queued.
  sizing.partition_tasks_at_once = std::min<uint32_t>(sizing.partition_tasks_at_once,
                                                      std::max<uint64_t>(sizing.cores / 2, 2) - 1);
  const uint64_t slots_each = DivideUp(plan.slots.size(), slots.readers);
  const uint64_t slots_open = RunBytesInLanes(sizing.memory, sizing.lanes) / slots.bytes_mean;
  const uint64_t slots_in_run = (sizing.partition_bytes_max - fixed) / slots.partition_bytes_mean;
  const uint64_t stripe = std::max<uint64_t>(
      std::min(slots_in_run, std::min(slots_open, slots_each) / kOpenWavesWanted), 1);
  sizing.waves_open = slots_open / stripe;
  waves.set_count(DivideUp(slots_each, stripe));
  waves.set_stripe_slots(stripe);
  *waves.mutable_slot_max() = slots.most;
  *waves.mutable_run_max() = Scaled(slots.most, stripe, 1);
  return waves.count() > 1 && sizing.waves_open >= kOpenWavesMin;
}

bool SizeTasks(const pb::ExchangeJob& job, const SlotSizes& slots, Sizing& sizing,
               pb::Waves& waves) {
  const uint64_t tasks_each =
      std::min({kTasksForEachCore * sizing.cores, job.cells() / sizing.workers,
                sizing.partition_bytes_max / sizing.workers / kPieceBytesMin});
  if (tasks_each < 2) return false;
  const uint64_t tasks = tasks_each * sizing.workers;
  const auto bytes_for = [&](const pb::Amount& input) {
    return tasks_each * OrderBytesWanted(job, DivideUp(job.cells(), tasks), input);
  };
  const uint64_t room = OrderBytesInLanes(sizing.memory, sizing.lanes);
  const uint64_t wanted = std::max(bytes_for(Scaled(slots.all, 1, kPartsWanted)),
                                   bytes_for(Scaled(waves.run_max(), kPiecesInPartWanted, 1)));
  waves.set_part_bytes(sizing.workers * std::min(wanted, room));
  waves.set_tasks_each(tasks_each);
  waves.set_tick_ms(
      std::clamp<uint64_t>(tasks / kTasksForEachTickMs, kTickMsMin, kReviewInterval / 1ms));
  waves.set_segments(RoundUp(sizing.order_tasks, tasks));
  sizing.order_tasks = tasks;
  sizing.order_tasks_at_once = tasks_each * LargeTaskBytesMax(sizing.memory) / room;
  const uint64_t segment_records =
      RecordsInRangeMax(job.records(), DivideUp(job.cells(), waves.segments()), job.cells());
  return bytes_for(Scaled(waves.run_max(), 2, 1)) <= room &&
         bytes_for(slots.all) <= kPartsMax * room && WeavingBytes(segment_records) <= room / 2;
}

}  // namespace

void PlanWaves(Plan& plan) {
  if (!IsWorthWaves(plan) || !FitsHeap(plan, WaveLanes::kCount)) return;
  const SlotSizes slots = MeasureSlots(plan);
  Sizing sizing = plan.sizing;
  const uint64_t share = OrderBytesWanted(plan.job, plan.job.cells(), slots.all) / sizing.workers;
  const bool fits_one_lane =
      share <= kPartsInOneLaneMax * OrderBytesInLanes(sizing.memory, 1) &&
      kOpenWavesWanted * slots.bytes_mean <= RunBytesInLanes(sizing.memory, 1) && FitsHeap(plan, 1);
  sizing.lanes = fits_one_lane ? 1 : WaveLanes::kCount;
  pb::Waves waves;
  if (!SizeStripes(plan, slots, sizing, waves) || !SizeTasks(plan.job, slots, sizing, waves))
    return;
  plan.sizing = sizing;
  *plan.job.mutable_waves() = waves;
}

}  // namespace eshuf
