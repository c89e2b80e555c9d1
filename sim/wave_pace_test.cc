// What a worker that is slow for a moment, or a little for good, costs a job in waves.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>

#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 8;
constexpr uint64_t kJobBytes = kMachines * 24'000'000;

struct Slowdown {
  double slowness = 1;  // Of what one machine receives.
  Duration lasts = 1h;
  bool all_stall = false;  // Each at times of its own, for an eighth of the time.
};

struct Cost {
  double seconds = 0;
  double sent = 0;  // For each byte of the job.
  Counts events;
};

Task<> Slow(Cluster& cluster, Slowdown slowdown) {
  Device& link = cluster.machines.front().hardware->link_in;
  link.slowness = slowdown.slowness;
  co_await cluster.client.Sleep(slowdown.lasts);
  link.slowness = 1;
}

Task<> StallNowAndThen(Cluster& cluster, Process& worker) {
  while (true) {
    co_await cluster.client.Sleep(cluster.world.dice().UpTo(49s));
    ++worker.pauses;
    co_await cluster.client.Sleep(3500ms);
    --worker.pauses;
  }
}

Task<> Measure(Slowdown slowdown, Cost& cost, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kJobBytes, 140 * kMachines);
  co_await cluster.client.Sleep(30s);
  const uint64_t sent_before = cluster.BytesSent();
  TaskGroup fault(cluster.client);
  fault.Spawn(Slow(cluster, slowdown));
  for (Server* worker : cluster.Workers()) {
    if (slowdown.all_stall) fault.Spawn(StallNowAndThen(cluster, worker->process));
  }
  cost.seconds = co_await TimeJob(api, "data", "1");
  cost.sent = static_cast<double>(cluster.BytesSent() - sent_before) / kJobBytes;
}

// The links allow 52 s.
Cost CostOf(Slowdown slowdown) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = kMachines;
  plan.worker_memory_bytes = 71'000'000;
  plan.hardware->link_bytes_per_second = 404'000;
  Cost cost;
  Outcome outcome = Play(1, plan, std::bind_front(Measure, slowdown, std::ref(cost)));
  EXPECT_EQ(outcome.violation, "");
  cost.events = std::move(outcome.counts);
  EXPECT_TRUE(cost.events.contains("job_in_waves"));
  return cost;
}

TEST(WavePace, AHiccupCostsAboutItsLengthAndMarksNoWorker) {
  const Cost healthy = CostOf({});
  const Cost cost = CostOf({.slowness = 6, .lasts = 6s});
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_FALSE(cost.events.contains("worker_suspect"));
  EXPECT_LT(cost.seconds, healthy.seconds + 7);
  EXPECT_LT(cost.sent, healthy.sent * (1 + (0.5 / kMachines)));
}

TEST(WavePace, AReceiverAtTwoThirdsOfTheSpeedDoesNotSetThePace) {
  const Cost cost = CostOf({.slowness = 1.5});
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_LT(cost.seconds, 1.35 * 52);
}

// Expected to fail, see journal/bugs/jobs/brief-stalls-add-up.md.
TEST(OpenBug, BriefStallsOfDifferentWorkersDoNotAddUp) {
  const double seconds = CostOf({.all_stall = true}).seconds;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seconds, 1.35 * 52), "seconds");
}

Task<> Starve(Cluster& cluster, Process& worker) {
  while (true) {
    ++worker.pauses;
    co_await cluster.client.Sleep(250ms);
    --worker.pauses;
    co_await cluster.client.Sleep(15ms);
  }
}

Task<> TimeWithStarved(uint32_t starved, double& seconds, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 60'000'000, 1000);
  TaskGroup faults(cluster.client);
  for (uint32_t worker = 0; worker < starved; ++worker) {
    faults.Spawn(Starve(cluster, cluster.Workers()[worker]->process));
  }
  seconds = co_await TimeJob(api, "data", "1");
}

double SecondsOfThreeBeside(uint32_t starved) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = 3 + starved;
  plan.worker_memory_bytes = 32'000'000;
  plan.hardware->link_bytes_per_second = 10'000'000;
  double seconds = 0;
  const auto script = std::bind_front(TimeWithStarved, starved, std::ref(seconds));
  EXPECT_EQ(Play(1, plan, script).violation, "");
  return seconds;
}

// Expected to fail, see journal/bugs/jobs/starved-workers-set-the-pace.md.
TEST(OpenBug, WorkersThatHardlyRunDoNotSetThePace) {
  const double alone = SecondsOfThreeBeside(0);
  const double seconds = SecondsOfThreeBeside(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seconds, 1.5 * alone), "seconds");
}

Task<> TimeWithHungDisks(uint32_t hung, double& seconds, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 60'000'000, 200);
  co_await cluster.client.Sleep(5s);
  for (uint32_t worker = 0; worker < hung; ++worker) ++cluster.Workers()[worker]->disk.hangs;
  seconds = co_await TimeJob(api, "data", "1", /*spare=*/false);
}

// Each block has three copies, so one of them can be read.
double SecondsOfFourWithHungDisks(uint32_t hung) {
  ClusterPlan plan = BedNamed("large").cluster;
  plan.machines = 4;
  plan.worker_memory_bytes = 32'000'000;
  plan.hardware->disk_bytes_per_second = 100'000'000;
  double seconds = 0;
  const Outcome outcome =
      Play(1, plan, std::bind_front(TimeWithHungDisks, hung, std::ref(seconds)));
  EXPECT_EQ(outcome.violation, "");
  EXPECT_TRUE(outcome.counts.contains("job_in_waves"));
  return seconds;
}

// Expected to fail, see journal/bugs/jobs/half-of-the-disks-hang.md.
TEST(OpenBug, TwoHungDisksOfFourCostAtMostTwiceAsMuchAsOne) {
  const double with_one = SecondsOfFourWithHungDisks(1);
  const double seconds = SecondsOfFourWithHungDisks(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seconds, 2 * with_one), "seconds");
}

}  // namespace
}  // namespace eshuf::sim
