#include "cluster/coordinator/driver/wave_sizing.h"

#include <gtest/gtest.h>

#include <string_view>

#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/driver/test_fleet.h"
#include "cluster/protocol/task_memory.h"

namespace eshuf {
namespace {

constexpr uint64_t kMB = 1'000'000;
constexpr uint64_t kGB = 1000 * kMB;

struct Bed {
  std::string_view what;
  uint64_t workers;
  uint64_t memory_bytes;
  uint32_t cores;
  uint64_t bytes_each;
  uint64_t pull_bytes_min = 0;  // Or 0 if the job is to be one wave.
  uint64_t record_bytes = 300;
  bool crowded = false;
  uint64_t bytes_ahead = 0;
  bool has_longest_record = false;
  uint64_t input_for_each_byte = 1;
};

void Check(const Bed& bed) {
  SCOPED_TRACE(bed.what);
  TestFleet cluster;
  for (uint64_t id = 1; id <= bed.workers; ++id)
    cluster.AddWorker(WorkerId(id), bed.memory_bytes, bed.cores);
  const WorkerMemory memory{bed.memory_bytes};
  pb::ExchangeJob job;
  job.set_bytes(bed.workers * bed.bytes_each);
  job.set_records(job.bytes() / bed.record_bytes);
  job.set_slots(DivideUp(job.bytes() * bed.input_for_each_byte, memory.BlockBytes()));
  job.set_cells(ChooseCells(cluster.membership, job.records(), job.bytes()));
  const uint64_t block =
      PartitionBytesFor(memory.BlockBytes() / bed.record_bytes, memory.BlockBytes());
  const uint64_t largest = block + (bed.has_longest_record ? memory.RecordBytesMax() : 0);
  const BlockSizes blocks{.records = job.records(),
                          .bytes_mean = memory.BlockBytes(),
                          .partition_bytes_mean = block,
                          .partition_bytes_max = largest,
                          .homes = bed.workers};
  const Sizing sizing = SizeJob(cluster.membership, job.records(), job.bytes(), bed.crowded);
  const WavePlan plan = SizeWaves(job, blocks, sizing).value_or(WavePlan());
  const pb::Waves& waves = plan.waves;
  ASSERT_EQ(IsWorthWaves(job, blocks, sizing, bed.bytes_ahead) && waves.count() > 0,
            bed.pull_bytes_min > 0);
  if (bed.pull_bytes_min == 0) return;

  const uint64_t run_bytes = waves.stripe_slots() * memory.BlockBytes();
  EXPECT_GE(run_bytes / waves.tasks(), bed.pull_bytes_min);
  if (memory.total_bytes >= 256 * kMB) {
    EXPECT_LE(plan.sizing.waves_open * run_bytes, memory.RunBytes());
  }
  EXPECT_LT(waves.order_bytes() / bed.workers, waves.order_bytes_each_max());
  EXPECT_LE(PartitionBytesFixed(job) + (waves.stripe_slots() * block),
            std::max(memory.ScanBytes(), LargeTaskBytesMax(memory) - waves.order_bytes_each_max()));
  EXPECT_LE(PartitionBytesFixed(job) + largest + waves.order_bytes_each_max(), memory.WorkBytes());
  EXPECT_EQ(waves.segments() % waves.tasks(), 0);
  EXPECT_LT(job.bytes() / waves.segments(), memory.total_bytes);
  EXPECT_GE(waves.segments() / bed.workers, 32);

  // Heirs of a whole share each fit beside the first tasks.
  *job.mutable_waves() = waves;
  uint64_t taken = 0;
  const auto start = [&](uint64_t tasks, uint64_t cells) {
    for (; tasks > 0; --tasks) taken += OrderTaskBytes(job, cells, memory, taken);
  };
  start(plan.sizing.order_tasks_at_once, job.cells() / waves.tasks());
  start(HeirsEachMax(waves), job.cells() / bed.workers);
  EXPECT_GE(HeirsEachMax(waves), bed.has_longest_record ? 1 : 2);
  EXPECT_LE(taken, waves.order_bytes_each_max());
}

TEST(WaveSizing, JobsGoInWavesWhereverTheirPullsStayWorthWhile) {
  for (const Bed& bed : {
           Bed{"120 TB on 800", 800, 16 * kGB, 8, 150 * kGB, 500'000},
           Bed{"120 TB on 4,000", 4000, 16 * kGB, 8, 30 * kGB, 100'000},
           Bed{"500 of one core", 500, 850 * kMB, 1, 1200 * kMB, 100'000},
           Bed{"200 of one core", 200, 256 * kMB, 1, 2 * kGB, 75'000},
           Bed{"eight times the memory", 60, 256 * kMB, 2, 2 * kGB, 64'000},
           Bed{"the smallest workers", 8, 32 * kMB, 1, 20 * kMB, 64'000},
           Bed{"a thousand times their memory", 8, 32 * kMB, 1, 32 * kGB, 64'000},
           Bed{"after its like", 800, 16 * kGB, 8, 15 * kGB, 500'000, 300, true, 12'000 * kGB},
           Bed{"after a far larger one", 60, 256 * kMB, 2, 200 * kMB, 0, 300, true, 120 * kGB},
           Bed{"it fits, and others fill the links", 60, 256 * kMB, 2, 20 * kMB, 0, 300, true},
           Bed{"many small workers", 800, 64 * kMB, 1, 20 * kMB},
           Bed{"a short job on them", 200, 64 * kMB, 1, 20 * kMB},
           Bed{"a long job on them", 200, 64 * kMB, 1, 200 * kMB, 8'000},
           Bed{"a small job", 8, 16 * kGB, 8, 10 * kMB},
           Bed{"short records", 8, 256 * kMB, 2, kGB, 0, 8},
           Bed{"longer ones that fit", 8, 256 * kMB, 2, 200 * kMB, 0, 30},
           Bed{"longer ones that do not", 8, 256 * kMB, 2, kGB, 64'000, 30},
       }) {
    Check(bed);
  }
}

TEST(WaveSizing, WorkersOfManyCoresGetLargePulls) {
  Check({"12 TB on 100", 100, 32 * kGB, 32, 120 * kGB, 1'500'000});
  Check({"with more memory", 100, 256 * kGB, 32, 120 * kGB, 1'500'000});
  Check({"on 20", 20, 64 * kGB, 64, 120 * kGB, 4'000'000});
}

TEST(WaveSizing, ALargeMixtureThatTakesLittleOfEachBlockGoesInWaves) {
  Check({.what = "a twentieth",
         .workers = 8,
         .memory_bytes = 32 * kMB,
         .cores = 1,
         .bytes_each = 256 * kMB,
         .pull_bytes_min = 64'000,
         .has_longest_record = true,
         .input_for_each_byte = 20});
}

TEST(WaveSizing, ARecordOfTheGreatestLengthFitsBesideTheOrderTasks) {
  for (const uint64_t memory : {32 * kMB, 256 * kMB, 16 * kGB}) {
    Check({.what = "one long record",
           .workers = 8,
           .memory_bytes = memory,
           .cores = 2,
           .bytes_each = 8 * memory,
           .pull_bytes_min = 64'000,
           .has_longest_record = true});
  }
}

}  // namespace
}  // namespace eshuf
