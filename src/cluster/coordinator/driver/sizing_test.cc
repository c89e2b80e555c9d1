#include "cluster/coordinator/driver/sizing.h"

#include <gtest/gtest.h>

#include <tuple>

#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/driver/test_fleet.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/task_memory.h"

namespace eshuf {
namespace {

// Workers, the memory and the cores of each, and the bytes of a record.
class Sizes : public testing::TestWithParam<std::tuple<uint64_t, uint64_t, uint32_t, uint64_t>> {};

TEST_P(Sizes, KeepTheTasksOfAWorkerWithinItsMemory) {
  const auto [workers, memory_bytes, cores, record_bytes] = GetParam();
  TestFleet cluster;
  for (uint64_t id = 1; id <= workers; ++id) cluster.AddWorker(WorkerId(id), memory_bytes, cores);
  const uint64_t room = LargeTaskBytesMax({memory_bytes});
  for (uint64_t records = 1; records * record_bytes <= workers * kGiB; records *= 7) {
    pb::ExchangeJob job;
    job.set_records(records);
    job.set_bytes(records * record_bytes);
    for (const bool crowded : {false, true}) {
      SCOPED_TRACE(fmt::format("{} records, crowded: {}", records, crowded));
      const Sizing sizing = SizeJob(cluster.membership, records, job.bytes(), crowded);
      ASSERT_GT(sizing.order_tasks, 0);
      EXPECT_GE(ChooseCells(cluster.membership, records, job.bytes()), sizing.order_tasks);
      job.set_cells(sizing.order_tasks);
      EXPECT_LE(sizing.order_tasks_at_once * OrderBytesMin(), room);
      EXPECT_LE(sizing.order_tasks_at_once * OrderBytesWanted(job, 1), room);
      EXPECT_LE(sizing.partition_tasks_at_once * sizing.partition_bytes_max, room);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Sizes,
                         testing::Combine(testing::Values(1, 5, 200),
                                          testing::Values(kWorkerMemoryMin, 64'000'000, 8 * kGiB),
                                          testing::Values(1, 8), testing::Values(8, 100, 4096)));

TEST(Sizing, OnlySmallJobsHaveSmallTasks) {
  constexpr WorkerMemory kMemory{64'000'000};
  TestFleet cluster;
  for (uint64_t id = 1; id <= 800; ++id) cluster.AddWorker(WorkerId(id), kMemory.total_bytes);
  const auto has_small_tasks = [&](uint64_t bytes, bool crowded) {
    pb::ExchangeJob job;
    job.set_records(bytes / 300);
    job.set_bytes(bytes);
    job.set_cells(SizeJob(cluster.membership, job.records(), bytes, crowded).order_tasks);
    return IsSmallTask(kMemory, OrderBytesWanted(job, 1));
  };
  for (const bool crowded : {false, true}) {
    EXPECT_TRUE(has_small_tasks(350'000'000, crowded));
    EXPECT_FALSE(has_small_tasks(500'000'000, crowded));
  }
}

TEST(Sizing, PullsGrowWithAJobsBytes) {
  TestFleet cluster;
  for (uint64_t id = 1; id <= 800; ++id) cluster.AddWorker(WorkerId(id), 64'000'000, 1, 8);
  for (uint64_t bytes = 500'000'000; bytes < 100'000'000'000; bytes *= 3) {
    EXPECT_LT(SizeJob(cluster.membership, bytes / 300, bytes, true).order_tasks,
              bytes / 15'000'000);
  }
}

TEST(Sizing, TasksGrowOnlyAsFarAsTheirPiecesNeed) {
  constexpr WorkerMemory kMemory{16'000'000'000};
  constexpr uint64_t kTerabyte = 1'000'000'000'000;
  struct Case {
    uint64_t bytes;
    uint64_t piece_bytes_min;
    uint32_t scans_at_once;
    uint32_t orders_at_once_min;
  };
  TestFleet cluster;
  for (uint64_t id = 1; id <= 800; ++id) cluster.AddWorker(WorkerId(id), kMemory.total_bytes, 8);
  // The first is held back by its links, which need twelve tasks each, and the last by memory.
  for (const Case one : {Case{kTerabyte / 2, 9000, 8, 9}, Case{12 * kTerabyte, 14'000, 4, 7},
                         Case{120 * kTerabyte, 3000, 3, 3}}) {
    SCOPED_TRACE(one.bytes);
    const Sizing sizing = SizeJob(cluster.membership, one.bytes / 300, one.bytes, false);
    EXPECT_GE(sizing.partition_bytes_max / sizing.order_tasks, one.piece_bytes_min);
    EXPECT_EQ(sizing.partition_tasks_at_once, one.scans_at_once);
    EXPECT_GE(sizing.order_tasks_at_once, one.orders_at_once_min);
    EXPECT_LE(sizing.partition_tasks_at_once * sizing.partition_bytes_max, kMemory.ScanBytes());
    pb::ExchangeJob job;
    job.set_records(one.bytes / 300);
    job.set_bytes(one.bytes);
    job.set_cells(sizing.order_tasks);
    EXPECT_LE(sizing.order_tasks_at_once * OrderBytesWanted(job, 1), LargeTaskBytesMax(kMemory));
  }
}

TEST(Sizing, AWorkerAloneOnItsLinkGetsMoreAndSmallerTasks) {
  const auto tasks_each = [](uint64_t workers_per_machine, bool crowded) {
    TestFleet cluster;
    for (uint64_t id = 1; id <= 160; ++id)
      cluster.AddWorker(WorkerId(id), 64'000'000, 1, workers_per_machine);
    return SizeJob(cluster.membership, 32'000'000, 9'600'000'000, crowded).order_tasks / 160;
  };
  EXPECT_EQ(tasks_each(1, false), 12);
  EXPECT_EQ(tasks_each(8, false), 3);
  EXPECT_EQ(tasks_each(1, true), 3);
}

TEST(Sizing, HalfOfTheTasksThatAWorkersCoresCanUsePullAtOnce) {
  for (const uint32_t cores : {4, 8, 16, 32}) {
    TestFleet cluster;
    cluster.AddWorker(WorkerId(1), 16 * kGiB, cores);
    EXPECT_EQ(SizeJob(cluster.membership, 20'000'000, 6'000'000'000, false).pulling_tasks,
              cores / 2);
  }
}

TEST(Sizing, FollowsTheSmallestWorkerAndNeedsOne) {
  TestFleet cluster;
  EXPECT_THROW(SizeJob(cluster.membership, 1, 1, false), Error);
  cluster.AddWorker(WorkerId(1), kGiB);
  cluster.AddWorker(WorkerId(2), 64'000'000);
  cluster.AddWorker(WorkerId(3), kGiB);
  EXPECT_EQ(SizeJob(cluster.membership, 1, 1, false).memory.total_bytes, 64'000'000);
}

}  // namespace
}  // namespace eshuf
