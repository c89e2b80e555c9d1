// On machines that are all equally slow, a job takes about what they need, and does its work once.
#include <gtest/gtest.h>

#include <functional>
#include <ostream>
#include <string>
#include <vector>

#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kBytesPerSecond = 20'000'000;  // Of links and disks, before they slow down.

struct Trial {
  std::string name;
  uint32_t machines = 3;
  uint64_t memory_bytes = 77'500'000;
  uint64_t bytes_each = 24'000'000;
  uint64_t blocks_each = 70;
  uint64_t record_bytes = 1000;
  size_t jobs = 1;
  unsigned cores = 2;
  Duration rest = 30s;  // After the load.
  bool disk_is_fair = false;
  std::vector<Device Hardware::*> slow{&Hardware::disk_reads, &Hardware::disk_writes};
  double slowness = 100;
  double needs_seconds = 120;  // The slow devices do.
};

void PrintTo(const Trial& trial, std::ostream* out) { *out << trial.name; }

Task<> RunJob(ApiClient& api, size_t seed) {
  co_await TimeJob(api, "data", std::to_string(seed), false);
}

Task<> ShuffleSlowly(const Trial& trial, Cluster& cluster, ApiClient& api) {
  const uint64_t bytes = trial.machines * trial.bytes_each;
  co_await AddDataset(api, "data", bytes, trial.machines * trial.blocks_each, trial.record_bytes);
  co_await cluster.client.Sleep(trial.rest);
  for (Server* worker : cluster.Workers()) {
    Hardware& hardware = *worker->disk.hardware;
    for (const auto device : trial.slow) (hardware.*device).slowness = trial.slowness;
  }
  const auto limit = std::chrono::duration_cast<Duration>(2s * trial.needs_seconds);
  const auto run = [&](size_t job) { return RunJob(api, job); };
  co_await Within(cluster.client, limit, "the jobs",
                  ForEach(cluster.client, trial.jobs, trial.jobs, run));
}

// Returns how often a job undid work.
uint64_t SetbacksOf(const Trial& trial, uint64_t seed) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = trial.machines;
  plan.coordinators = 1;
  plan.worker_memory_bytes = trial.memory_bytes;
  plan.hardware->link_bytes_per_second = plan.hardware->disk_bytes_per_second = kBytesPerSecond;
  plan.hardware->core_bytes_per_second = 6 * kBytesPerSecond;
  plan.hardware->disk_is_fair = trial.disk_is_fair;
  plan.compute.cores = trial.cores;
  Outcome outcome = Play(seed, plan, std::bind_front(ShuffleSlowly, std::cref(trial)));
  EXPECT_EQ(outcome.violation, "");
  return outcome.counts["second_attempts"] + outcome.counts["runs_given_up"] +
         outcome.counts["job_makes_way"];
}

TEST(SlowLinks, ThreeMachinesWithEquallySlowLinksDoTheirWorkOnce) {
  const Trial trial{.slow = {&Hardware::link_in, &Hardware::link_out}};
  for (uint64_t seed = 1; seed <= 6; ++seed) EXPECT_EQ(SetbacksOf(trial, seed), 0) << seed;
}

// Each pull then takes a large part of the job's time.
Trial LargeBlocks(uint32_t machines, uint64_t blocks_each, uint64_t block_bytes, double slowness) {
  const uint64_t bytes_each = blocks_each * block_bytes;
  return {.machines = machines,
          .memory_bytes = 256'000'000,
          .bytes_each = bytes_each,
          .blocks_each = blocks_each,
          .slow = {&Hardware::link_in, &Hardware::link_out},
          .slowness = slowness,
          .needs_seconds = slowness * static_cast<double>(bytes_each) / kBytesPerSecond};
}

TEST(SlowLinks, LongPullsSeldomMakeAReceiverLate) {
  Trial trial = LargeBlocks(3, 4, 2'500'000, 100);
  trial.memory_bytes = 64'000'000;
  int set_back = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) set_back += SetbacksOf(trial, seed) > 0 ? 1 : 0;
  EXPECT_LE(set_back, 4);
}

TEST(SlowLinks, LongFirstPullsMakeNoSourceLate) {
  EXPECT_EQ(SetbacksOf(LargeBlocks(8, 2, 8'000'000, 100), 1), 0);
}

TEST(SlowLinks, PullsOfAMinuteMakeNoReceiverLate) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    EXPECT_EQ(SetbacksOf(LargeBlocks(3, 8, 4'000'000, 100), seed), 0) << seed;
  }
}

Task<> HangAllThenOne(Cluster& cluster) {
  co_await cluster.client.Sleep(500ms);
  for (Server* worker : cluster.Workers()) ++worker->disk.hangs;
  co_await cluster.client.Sleep(40s);
  for (Server* worker : cluster.Workers()) --worker->disk.hangs;
  ++cluster.Workers().front()->disk.hangs;
}

Task<> ShuffleThroughAHang(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 24'000'000, 120);
  TaskGroup fault(cluster.client);
  fault.Spawn(HangAllThenOne(cluster));
  EXPECT_LT(co_await TimeJob(api, "data", "1", false), 40 + 70);
}

TEST(SlowAtFirst, ADiskThatStaysHungIsNotExcusedByAHangOfAll) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = 6;
  EXPECT_EQ(Play(1, plan, ShuffleThroughAHang).violation, "");
}

class SlowAllOver : public testing::TestWithParam<Trial> {};

TEST_P(SlowAllOver, AJobEndsInTimeAndDoesItsWorkOnce) { EXPECT_EQ(SetbacksOf(GetParam(), 1), 0); }

std::vector<Trial> Trials() {
  const Trial large{.name = "DisksBehindMuchMemory",
                    .memory_bytes = 160'000'000,
                    .bytes_each = 100'000'000,
                    .blocks_each = 30,
                    .slowness = 23,
                    .needs_seconds = 115};
  Trial writes = large;
  writes.name = "OnlyWritesBehindMuchMemory";
  writes.slow = {&Hardware::disk_writes};
  Trial fair = large;
  fair.name = "DisksThatAreSlowToListTheirBlobs";
  fair.cores = 4;
  fair.rest = 0s;  // The healer has yet to look at the dataset.
  fair.disk_is_fair = true;
  return {large,
          fair,
          writes,
          {.name = "OnlyWrites", .machines = 8, .slow = writes.slow},
          {.name = "DisksUnderThreeJobs", .jobs = 3, .needs_seconds = 360},
          {.name = "DisksThatAlsoHoldTheRuns",
           .machines = 8,
           .memory_bytes = 32'000'000,
           .needs_seconds = 246},
          {.name = "DisksUnderAJobOfOneWave",
           .machines = 4,
           .bytes_each = 10'000'000,
           .record_bytes = 20,
           .needs_seconds = 168},
          {.name = "Cores",
           .machines = 8,
           .memory_bytes = 32'000'000,
           .slow = {&Hardware::cores},
           .needs_seconds = 120},
          {.name = "Links",
           .machines = 8,
           .slow = {&Hardware::link_in, &Hardware::link_out},
           .needs_seconds = 105},
          {.name = "DisksTenTimes", .machines = 8, .slowness = 10, .needs_seconds = 12},
          {.name = "CoresTenTimes",
           .machines = 8,
           .memory_bytes = 32'000'000,
           .slow = {&Hardware::cores},
           .slowness = 10,
           .needs_seconds = 12},
          {.name = "LinksTenTimes",
           .machines = 8,
           .slow = {&Hardware::link_in, &Hardware::link_out},
           .slowness = 10,
           .needs_seconds = 10.5}};
}

INSTANTIATE_TEST_SUITE_P(Slow, SlowAllOver, testing::ValuesIn(Trials()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace eshuf::sim
