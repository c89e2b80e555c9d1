#include "cluster/coordinator/driver/wave_sizing.h"

#include <algorithm>

#include "cluster/protocol/task_memory.h"

namespace eshuf {
namespace {

// In waves each piece is a pull of its own. Smaller ones are worth it only to spare the disks.
constexpr uint64_t kPullBytesMinFromMemory = 8 * kKiB;
constexpr uint64_t kPullBytesMin = 16 * kKiB;
constexpr uint64_t kPullBytesWanted = 128 * kKiB;

// The links wait for the first wave, so it should be a small part of the job.
constexpr uint64_t kWavesWanted = 16;
constexpr uint64_t kWavesMin = 3;

// Beside those that are being made: one is pulled, one is ready, and one is for the receivers that
// are behind.
constexpr uint64_t kMadeWavesWanted = 3;
constexpr uint64_t kOpenWavesMax = 32;

// The disks have nothing to write until the first parts are full, and a reader merges all parts.
constexpr uint64_t kPartsWanted = 6;
constexpr uint64_t kOrderBytesAmple = 16 * kMiB;  // For the pulls in flight too.

// One task uses all cores, but first sorts a part and then writes it. In a large cluster the
// links bind long before that matters, and each task costs the coordinator a call for each wave.
constexpr uint64_t kCoresForEachTask = 2;
constexpr uint64_t kTasksAmple = 1024;

// All pulls of a worker pass through its one event loop, so their size must grow with the rate that
// its cores could keep up. Only this many tasks are worth smaller pulls.
constexpr uint64_t kPullBytesForEachCore = 64 * kKiB;
constexpr uint64_t kTasksToOverlap = 2;

// A lost task is shared among so many workers. Each of them then pulls twice as often.
constexpr uint64_t kHeirsMax = 16;

// All of a worker's segments are open at once, with two descriptors each.
constexpr uint64_t kSegmentsEachMax = 128;

// Tasks are split between segments, so a host's share changes in steps of one of these. Each costs
// a sync, which a smaller segment is not worth.
constexpr uint64_t kSegmentsEachWanted = 32;
constexpr uint64_t kSegmentBytesMin = 512 * kKiB;

// Of the order tasks' memory, for each segment. With less, writing a part costs more than its
// bytes.
constexpr uint64_t kStrandRoomBytes = 2 * kMiB;

// For a shorter record, its note and its place in the weave cost as much as a second pass: through
// the page cache, and through a disk. See journal/passes-over-memory.md.
constexpr uint64_t kMeanRecordBytesMin = 64;
constexpr uint64_t kMeanRecordBytesMinOnDisk = 24;

// Outside waves, a small worker's runs go to scratch files. So much of them stays in the page
// cache.
constexpr uint64_t kCachedBytes = 8 * kMiB;

// A job does not wait for the turn of jobs that are so many times as large.
constexpr uint64_t kBytesAheadForEachOwn = 4;

// On a worker whose runs are mostly borrowed, they get the larger half of the work pool.
uint64_t FirstOrderBytes(WorkerMemory memory, const pb::Waves& waves) {
  const bool borrows = memory.RunBytes() < memory.BorrowedRunBytesMax();
  return std::min(FirstOrderBytesMax(waves), borrows ? memory.WorkBytes() / 3 : UINT64_MAX);
}

uint64_t RunBytesInWaves(WorkerMemory memory, const pb::Waves& waves) {
  const uint64_t idle =
      memory.WorkBytes() - FirstOrderBytes(memory, waves) - memory.UnborrowedBytes();
  return memory.RunBytes() + std::min(idle, memory.BorrowedRunBytesMax());
}

bool SizeRuns(const pb::ExchangeJob& job, const BlockSizes& blocks, WavePlan& plan) {
  Sizing& sizing = plan.sizing;
  const uint64_t room = LargeTaskBytesMax(sizing.memory);
  const uint64_t fixed = PartitionBytesFixed(job);
  const uint64_t largest = fixed + blocks.partition_bytes_max;
  const uint64_t beside_orders = (room / 4) - kKiB;
  const bool all_fit = largest <= std::max(sizing.memory.ScanBytes(), beside_orders);
  const uint64_t usual = all_fit ? largest : fixed + (blocks.partition_bytes_mean / 4 * 5);
  const bool own_pool = usual <= sizing.memory.ScanBytes();
  const uint64_t scan_bytes = own_pool ? sizing.memory.ScanBytes() : beside_orders;
  // A block with a very long record is a run by itself, made in what the order tasks leave.
  const uint64_t left =
      sizing.memory.WorkBytes() - std::min(sizing.memory.WorkBytes(), largest + kKiB);
  if (usual > scan_bytes || left < room / 3) return false;
  plan.waves.set_order_bytes_each_max(std::min(own_pool ? room / 8 * 7 : room / 4 * 3, left));
  sizing.partition_bytes_max = std::clamp(sizing.partition_bytes_max, fixed, scan_bytes);

  const uint64_t workers = sizing.workers_on_time;
  const uint64_t readers = blocks.all_stored ? std::min(workers, blocks.homes) : workers;
  const uint64_t slot_bytes = DivideUp(job.bytes(), job.slots());
  const uint64_t slots_each = DivideUp(job.slots(), readers);
  const uint64_t slots_kept = RunBytesInWaves(sizing.memory, plan.waves) / 8 * 7 / slot_bytes;
  const auto open_wanted = [&] { return sizing.partition_tasks_at_once + kMadeWavesWanted; };
  const auto stripe_max = [&] {
    return std::min((sizing.partition_bytes_max - fixed) / blocks.partition_bytes_mean,
                    slots_kept / open_wanted());
  };
  // In a wide job each pull costs more than its bytes, so runs are fewer at once, and larger.
  const uint64_t for_pulls =
      std::min(workers * kPullBytesWanted / slot_bytes, slots_each / kWavesWanted);
  while (own_pool && stripe_max() < for_pulls &&
         sizing.partition_tasks_at_once > DivideUp(sizing.cores, 2)) {
    sizing.partition_bytes_max = std::max(sizing.partition_bytes_max,
                                          (scan_bytes / --sizing.partition_tasks_at_once) - kKiB);
  }
  uint64_t stripe = std::max<uint64_t>(
      std::min(stripe_max(),
               std::max(slots_each / kWavesWanted,
                        std::min(workers * kPullBytesWanted / slot_bytes, slots_each / kWavesMin))),
      1);
  // If that makes pulls far too small, runs go to scratch files instead, which are gone before the
  // kernel would write them out. A sample makes no more pulls than all of its input would.
  const bool is_large = job.bytes() / workers > sizing.memory.total_bytes;
  const uint64_t counted_bytes = is_large ? std::max(slot_bytes, blocks.bytes_mean) : slot_bytes;
  const bool has_thin_pulls = stripe * counted_bytes / workers < kPullBytesMin;
  if (stripe * counted_bytes / workers < kPullBytesMinFromMemory) {
    stripe = DivideUp(workers * kPullBytesMin, counted_bytes);
  }
  sizing.waves_fit_memory = slots_kept >= stripe * open_wanted();
  sizing.waves_open =
      std::clamp(slots_kept / stripe, std::min(open_wanted(), kOpenWavesMax), kOpenWavesMax);
  // Blocks differ a little, and a stripe that was cut in two would make a very small run.
  sizing.partition_bytes_max = std::min(sizing.partition_bytes_max / 4 * 5, scan_bytes);
  plan.waves.set_count(DivideUp(slots_each, stripe));
  plan.waves.set_stripe_slots(stripe);

  const uint64_t pull_bytes = stripe * slot_bytes / workers;
  const uint64_t for_loop =
      std::max(pull_bytes / (sizing.cores * kPullBytesForEachCore), kTasksToOverlap);
  sizing.order_tasks_at_once =
      std::max<uint64_t>(std::min({sizing.cores / kCoresForEachTask, pull_bytes / kPullBytesWanted,
                                   for_loop, kTasksAmple / workers}),
                         1);
  // A short job with such pulls ends sooner as one wave.
  return plan.waves.count() >= (has_thin_pulls ? kWavesWanted : kWavesMin);
}

bool SizeTasks(const pb::ExchangeJob& job, WavePlan& plan) {
  Sizing& sizing = plan.sizing;
  const uint64_t workers = sizing.workers_on_time;
  const uint64_t tasks_each = sizing.order_tasks_at_once;
  const uint64_t tasks = workers * tasks_each;
  const uint64_t segments_min = tasks * DivideUp(kHeirsMax, tasks_each);
  plan.waves.set_tasks(tasks);
  const uint64_t room = FirstOrderBytes(sizing.memory, plan.waves);
  // A segment stays smaller than a worker's memory, since a thousandth of it lies on the heap while
  // it is finished or copied.
  const uint64_t segments_each = std::min(room / kStrandRoomBytes, kSegmentsEachMax);
  const uint64_t for_splits =
      std::min(job.bytes() / kSegmentBytesMin, workers * kSegmentsEachWanted / sizing.link_users);
  const uint64_t segments =
      std::max({std::min(sizing.order_tasks, workers * segments_each), for_splits,
                DivideUp(job.bytes(), sizing.memory.total_bytes / 4 * 3)});
  plan.waves.set_segments(RoundUp(segments, segments_min));
  const uint64_t for_all = tasks_each * OrderBytesWanted(job, DivideUp(job.cells(), tasks));
  const uint64_t fixed = std::min(room, tasks_each * OrderBytesMin());
  plan.waves.set_order_bytes(
      workers * std::min(room - fixed, std::max(for_all / kPartsWanted, kOrderBytesAmple)));
  return job.cells() >= tasks;
}

}  // namespace

// Beside other jobs, one that fits in memory moves each byte once anyway, and the others fill the
// links while it reads. Nor does it take the turn if a user's mount could hold it up there.
bool IsWorthWaves(const pb::ExchangeJob& job, const BlockSizes& blocks, const Sizing& sizing,
                  uint64_t bytes_ahead) {
  const WorkerMemory memory = sizing.memory;
  const uint64_t share = job.bytes() / sizing.workers_on_time;
  const bool fits =
      share <= std::max(memory.RunBytes() / 2, std::min(LargeTaskBytesMax(memory), kCachedBytes));
  const bool scans_long =
      memory.ScanBytes() > 0 && share > std::max(memory.ScanBytes() / 8, memory.WorkBytes() / 32);
  const uint64_t record_bytes_min =
      share > memory.total_bytes ? kMeanRecordBytesMinOnDisk : kMeanRecordBytesMin;
  return (sizing.crowded ? !fits && blocks.all_stored : !fits || scans_long) &&
         job.bytes() >= record_bytes_min * blocks.records &&
         bytes_ahead <= kBytesAheadForEachOwn * job.bytes();
}

std::optional<WavePlan> SizeWaves(const pb::ExchangeJob& job, const BlockSizes& blocks,
                                  Sizing sizing) {
  WavePlan plan{.sizing = sizing};
  if (!SizeRuns(job, blocks, plan) || !SizeTasks(job, plan)) return std::nullopt;
  return plan;
}

}  // namespace eshuf
