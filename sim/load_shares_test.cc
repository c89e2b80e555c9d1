// A cache lies on the machines in proportion to their speeds.
#include <gtest/gtest.h>

#include <ranges>
#include <utility>
#include <vector>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

ClusterPlan PlanOf(uint32_t machines) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = machines;
  plan.coordinators = 1;
  plan.worker_memory_bytes = 40'000'000;
  return plan;
}

Task<> AddCache(ApiClient& api, uint64_t bytes) {
  const Records records(
      {.records = bytes / 10'000, .record_bytes_max = 20'000, .compresses = false});
  const SourceFiles source(records, 1, 1);
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  AddOptions options{.dataset = "data", .cache = true};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
}

// Of all blocks, for each machine.
std::vector<double> Shares(const Cluster& cluster) {
  const Places places = PlacesOf(cluster, kBlocks);
  std::vector<double> shares(cluster.machines.size());
  for (const auto& [path, holders] : places)
    shares[*holders.begin()] += 1 / static_cast<double>(places.size());
  return shares;
}

// The files are read without a link, so only the test of the links can tell.
Task<> LoadOnUnequalLinks(Cluster& cluster, ApiClient& api) {
  const std::vector<double> speeds{1, 4, 2, 4, 1, 2};
  for (size_t index = 0; index < speeds.size(); ++index) {
    Hardware& hardware = cluster.machines[index].hardware.value();
    hardware.link_in.slowness = hardware.link_out.slowness = 1 / speeds[index];
  }
  co_await AddCache(api, 220'000'000);
  for (size_t index = 0; index < speeds.size(); ++index)
    EXPECT_NEAR(Shares(cluster)[index] * 14 / speeds[index], 1, 0.25) << index;
}

TEST(LoadShares, FollowTheLinks) {
  EXPECT_EQ(Play(1, PlanOf(6), LoadOnUnequalLinks).violation, "");
}

Task<> LoadBesideASmallDisk(Cluster& cluster, ApiClient& api) {
  for (Machine& machine : cluster.machines | std::views::take(6) | std::views::drop(1)) {
    Hardware& hardware = machine.hardware.value();
    hardware.link_in.slowness = hardware.link_out.slowness = 3;
  }
  co_await AddCache(api, 220'000'000);
  EXPECT_NEAR(Shares(cluster).front(), 1.0 / 6, 0.03);
}

// By its link, the first machine would get 82 MB.
TEST(LoadShares, AQuickLinkDoesNotFillASmallDisk) {
  ClusterPlan plan = PlanOf(6);
  plan.disk_bytes = {90'000'000};
  EXPECT_EQ(Play(1, plan, LoadBesideASmallDisk).violation, "");
}

Task<> LoadBesideASlowDisk(Cluster& cluster, ApiClient& api) {
  cluster.machines.front().hardware.value().disk_writes.slowness = 4;
  const Instant began = api.host().Now();
  co_await AddCache(api, 120'000'000);
  EXPECT_NEAR(Shares(cluster).front(), 1.0 / 13, 0.04);
  EXPECT_LT(api.host().Now() - began, 30s);  // An equal share would take that disk 60 s.
}

TEST(LoadShares, FollowTheSpeedOfLoading) {
  EXPECT_EQ(Play(1, PlanOf(4), LoadBesideASlowDisk).violation, "");
}

Task<> JoinDuringTheLoad(Cluster& cluster) {
  while (PlacesOf(cluster, kBlocks).size() < 10) co_await cluster.client.Sleep(100ms);
  cluster.AddMachine();
  const Instant joined = cluster.client.Now();
  while (Shares(cluster).back() == 0) co_await cluster.client.Sleep(100ms);
  EXPECT_LT(cluster.client.Now() - joined, 5s);
}

Task<> LoadWhileAMachineJoins(Cluster& cluster, ApiClient& api) {
  TaskGroup joining(cluster.client);
  joining.Spawn(JoinDuringTheLoad(cluster));
  co_await AddCache(api, 120'000'000);
  EXPECT_EQ(joining.running(), 0);
  EXPECT_GT(Shares(cluster).back(), 0.2);
}

TEST(LoadShares, AMachineThatJoinsTakesWorkWithinSeconds) {
  EXPECT_EQ(Play(1, PlanOf(2), LoadWhileAMachineJoins).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
