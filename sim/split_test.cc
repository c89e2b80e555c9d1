// Jobs in waves that split their tasks: for a worker that joins or leaves, and through a takeover.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/reads.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 5;

constexpr uint64_t kJobBytes = kMachines * 8'000'000;
constexpr uint64_t kLinkBytesPerSecond = 500'000;
constexpr double kIdealSeconds = 1.0 * kJobBytes / kMachines / kLinkBytesPerSecond;

using Fault = std::function<Task<>(Cluster&)>;

struct Cost {
  double seconds = 0;
  Counts events;
};

Task<> ShuffleAndRead(const Fault& fault, Cost& cost, Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(kJobBytes);
  const DatasetPlan plan{.records = records.size(), .blocks = 80 * kMachines};
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = "data"};
  co_await AddFromSource(api, std::move(options), *source);
  TaskGroup faults(cluster.client);
  faults.Spawn(fault(cluster));
  cost.seconds =
      co_await Within(cluster.client, 3min, "the job", TimeJob(api, "data", "1", /*spare=*/false));
  co_await faults.Join();
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  const ExpectedEpoch expected({&records, 1}, {.datasets = {0}, .seed = "1"});
  const Reading reading{cluster.world, api, job, expected, cluster.plan};
  co_await ReadWhole(reading);
}

Cost CostOf(const Fault& fault, uint64_t seed = 1) {
  ClusterPlan plan = BedNamed("large").cluster;
  plan.machines = kMachines;
  plan.worker_memory_bytes = 75'000'000;
  plan.hardware = HardwareSpeeds{.link_bytes_per_second = kLinkBytesPerSecond,
                                 .disk_bytes_per_second = 8 * kLinkBytesPerSecond,
                                 .core_bytes_per_second = 20'000'000,
                                 .core_bytes_per_message = 1000,
                                 .slice_bytes = 8 * kKiB,
                                 .cached = false};
  Cost cost;
  Outcome outcome =
      Play(seed, plan, std::bind_front(ShuffleAndRead, std::cref(fault), std::ref(cost)));
  EXPECT_EQ(outcome.violation, "");
  cost.events = std::move(outcome.counts);
  EXPECT_TRUE(cost.events.contains("job_in_waves"));
  return cost;
}

Task<> UntilLogged(Cluster& cluster, std::string event) {
  const auto has_happened = [&] { return cluster.world.outcome().counts.contains(event); };
  const Instant end = cluster.client.Now() + 10s;
  while (!has_happened() && cluster.client.Now() < end) co_await cluster.client.Sleep(50us);
  EXPECT_TRUE(has_happened()) << event;
}

void SlowDownOneReceiver(Cluster& cluster) {
  cluster.machines.front().hardware->link_in.slowness = 4;
}

Task<> KillTheDriverAfterASplit(Duration delay, Cluster& cluster) {
  SlowDownOneReceiver(cluster);
  co_await UntilLogged(cluster, "task_split");
  co_await cluster.client.Sleep(delay);
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
}

// The donor and its heirs hear of a split at different times, so the next driver may find any of
// them told and the others not. Waiting for the slow receiver would take over three times the
// ideal.
class MidSplit : public testing::TestWithParam<int> {};

TEST_P(MidSplit, TheNextDriverEndsTheJobRightAndInGoodTime) {
  const Cost cost =
      CostOf(std::bind_front(KillTheDriverAfterASplit, 1ms * GetParam()), 1 + GetParam());
  EXPECT_EQ(cost.events.at("job_in_waves"), 2);
  EXPECT_LT(cost.seconds, 2.5 * kIdealSeconds);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, MidSplit, testing::Values(0, 20, 150, 500, 3000),
                         testing::PrintToStringParamName());

Task<> KillTheDriverAndTheHeirs(Cluster& cluster) {
  co_await KillTheDriverAfterASplit(2s, cluster);
  cluster.machines.front().hardware->link_in.slowness = 1;
  for (Machine& machine : cluster.machines | std::views::drop(1)) {
    machine.workers.front().Halt(false);
    machine.workers.front().Resume(false);
  }
}

// The next driver finds only the donor, whose task's id still names the cells that it gave up.
// The donor is quick again, so no further split hands those on.
TEST(Split, CellsWhoseHeirsDieWithTheDriverGetNewOnes) {
  EXPECT_LT(CostOf(KillTheDriverAndTheHeirs).seconds, 2.5 * kIdealSeconds);
}

// All links but those into the first machines then have room to spare.
Task<> JoinSpares(Cluster& cluster) {
  for (Machine& machine : cluster.machines | std::views::take(kMachines)) {
    machine.hardware->link_in.slowness = 2;
  }
  co_await cluster.client.Sleep(5s);
  const std::array joiners{&cluster.AddMachine(), &cluster.AddMachine(), &cluster.AddMachine()};
  co_await Within(cluster.client, 4s, "a split", UntilLogged(cluster, "task_split"));
  co_await cluster.client.Sleep(15s);
  for (const Machine* joiner : joiners) {
    EXPECT_GT(joiner->hardware->link_in.bytes_served, kJobBytes / (kMachines + joiners.size()) / 2);
  }
}

TEST(Split, MachinesThatJoinTakeCellsWithinSeconds) {
  EXPECT_LT(CostOf(JoinSpares).seconds, 2 * kIdealSeconds);
}

Task<> Join(uint32_t machines, Cluster& cluster) {
  co_await cluster.client.Sleep(3s);
  for (uint32_t added = 0; added < machines; ++added) cluster.AddMachine();
}

// Expected to fail, see journal/sending-from-the-source.md. The holders' links set the pace.
TEST(OpenBug, MachinesThatJoinDoNotSlowAJobOnStoredData) {
  const double steady = CostOf(std::bind_front(Join, 0)).seconds;
  const double seconds = CostOf(std::bind_front(Join, kMachines)).seconds;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seconds, 1.03 * steady), "seconds");
}

// The job is then too long for the machine to end its task and send its segments to others.
Task<> GiveNotice(Cluster& cluster) {
  for (Machine& machine : cluster.machines | std::views::take(kMachines))
    machine.hardware->link_in.slowness = 2;
  co_await cluster.client.Sleep(2s);
  co_await BeTakenAway(cluster, 0, 60s);
}

TEST(Split, AMachineWithNoticeHandsOnItsCells) {
  const Cost cost = CostOf(GiveNotice);
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_FALSE(cost.events.contains("worker_failed"));
}

}  // namespace
}  // namespace eshuf::sim
