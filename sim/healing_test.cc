// Healing at moments that drawn seeds would hardly ever hit.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

uint64_t BytesOn(Machine& machine) { return machine.workers.front().disk.UsedBytes(); }

// The healer has moved the only copies from the first machine to the second, and has decided to
// delete the old ones. Its request is held up until another healer has moved them back.
Task<> DelayADeletion(Cluster& cluster, ApiClient& api) {
  Machine& first = cluster.machines[0];
  Machine& second = cluster.machines[1];
  FakeNetwork& worker = first.workers.front().process.network();
  co_await AddDataset(api, "data", 100'000, 8);
  co_await cluster.client.Sleep(20s);

  Process* late = nullptr;
  std::string record;
  cluster.etcd.on_sent = [&](Process& sender, const MetaTransaction& sent) {
    if (sent.puts.empty() || !sent.puts[0].key.starts_with(keys::kDatasets)) return;
    const bool is_last_step = std::exchange(record, sent.puts[0].value) == sent.puts[0].value;
    if (!is_last_step || late != nullptr) return;
    late = &sender;
    late->network().Cut(worker);
  };
  co_await SetDraining(cluster, first, true);
  while (late == nullptr) co_await cluster.client.Sleep(1ms);
  co_await cluster.client.Sleep(100ms);
  ++late->pauses;
  co_await SetDraining(cluster, first, false);
  co_await SetDraining(cluster, second, true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, second, 60s));
  Destroy(second);

  late->network().Mend(worker);
  --late->pauses;
  co_await cluster.client.Sleep(5s);
  cluster.etcd.on_sent = nullptr;
  co_await TimeJob(api, "data", "1");
}

TEST(Healing, ADeletionThatComesLateTakesNoCopyThatIsNeededAgain) {
  uint64_t refusals = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Outcome outcome = Play(seed, {.machines = 2, .copies = 1}, DelayADeletion);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    refusals += outcome.counts["deletion_refused"];
  }
  EXPECT_GT(refusals, 0);
}

Task<bool> IsAllClear(ApiClient& api) {
  Result<nlohmann::json> report = co_await Try(api.Get("/v1/healing"));
  if (!report.ok()) co_return false;
  const auto is_zero = [&](const char* count) { return report.value().at(count) == 0; };
  co_return is_zero("to_check") && is_zero("copies_missing") && is_zero("copies_away");
}

// Two workers return with empty disks, perhaps before the healer has seen the dataset. Meanwhile
// the coordinators run on, or restart, or all but the first are paused.
Task<> EmptyTwoDisks(Cluster& cluster, ApiClient& api) {
  Dice& dice = cluster.world.dice();
  co_await cluster.client.Sleep(5s);
  co_await AddDataset(api, "data", 1'000'000, 200);
  co_await cluster.client.Sleep(dice.Magnitude(10ms, 20s));
  const Places before = PlacesOf(cluster, kBlocks);
  EXPECT_FALSE(before.empty());
  const uint64_t way = dice.Below(3);
  for (Server& coordinator : cluster.coordinators) {
    if (way == 1) {
      coordinator.Halt(false);
      coordinator.Resume(false);
    }
    if (way == 2 && &coordinator != &cluster.coordinators.front()) ++coordinator.process.pauses;
  }
  for (Machine& machine : cluster.machines | std::views::take(2)) {
    Server& worker = machine.workers.front();
    worker.Halt(false);
    worker.disk.Replace({});
    worker.Resume(false);
  }
  co_await cluster.client.Sleep(200ms);  // For their first heartbeats.
  const Instant deadline = cluster.world.now() + 60s;
  while (!co_await IsAllClear(api) && cluster.world.now() < deadline) {
    co_await cluster.client.Sleep(50ms);
  }
  EXPECT_LT(cluster.world.now(), deadline);
  Places after = PlacesOf(cluster, kBlocks);
  for (const auto& [name, copies] : before) EXPECT_GE(after[name].size(), 3) << name;
}

TEST(Healing, AnAllClearMeansThatAllCopiesExist) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(Play(seed, {.machines = 6, .coordinators = 3}, EmptyTwoDisks).violation, "");
  }
}

// Of the three machines that take data, restarted coordinators hear two, and then only one.
Task<> RestartBesideADrainedMachine(Cluster& cluster, ApiClient& api) {
  co_await SetDraining(cluster, cluster.machines[3], true);
  co_await cluster.client.Sleep(5s);
  cluster.machines[1].workers.front().Halt(false);
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
  co_await cluster.client.Sleep(5s);
  cluster.machines[0].workers.front().Halt(false);
  co_await cluster.client.Sleep(5s);
  const Result<> added =
      co_await Try(Within(cluster.client, 20s, "the load", AddDataset(api, "data", 1000, 1)));
  EXPECT_FALSE(added.ok());
}

TEST(Healing, ADrainedMachineDoesNotPassForOneThatIsUnheard) {
  EXPECT_EQ(Play(1, {.machines = 4}, RestartBesideADrainedMachine).violation, "");
}

// Two of three machines are gone, and the restarted coordinators have never heard them.
Task<> DrainUnheardMachines(Cluster& cluster, ApiClient& api) {
  co_await cluster.client.Sleep(5s);
  for (Machine& machine : cluster.machines | std::views::take(2)) Destroy(machine);
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
  co_await cluster.client.Sleep(5s);
  for (const char* worker : {"m0w0", "m1w0"}) {
    const HttpRequest drain{.method = "PUT", .path = fmt::format("/v1/workers/{}/drain", worker)};
    co_await api.SendForJson(drain);
  }
  co_await Within(cluster.client, 20s, "the load", AddDataset(api, "data", 1000, 1));
}

TEST(Healing, ADrainedMachineIsNotWaitedForThoughItWasNeverHeard) {
  EXPECT_EQ(Play(1, {.machines = 3}, DrainUnheardMachines).violation, "");
}

// Release 0.2.0 kept only the number of machines, and each drain under a worker's name.
Task<> TakeOverFromAnEarlierRelease(Cluster& cluster, ApiClient& api) {
  co_await SetDraining(cluster, cluster.machines[3], true);
  co_await cluster.client.Sleep(2s);
  co_await AddDataset(api, "old", 1000, 1);
  const std::string by_id = keys::Of(keys::kDraining, cluster.machines[3].workers.front().Id());
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  cluster.etcd.process.Kill();
  Destroy(cluster.machines[0]);
  cluster.machines[3].workers.front().Halt(false);  // An upgrade restarts it on its old folder.
  cluster.machines[3].workers.front().Resume(false);
  MetaTransaction earlier{
      .puts = {{"fleet/machines-1", "3"}, {keys::Of(keys::kDraining, "m3w0"), ""}},
      .deletes = {"fleet/workers-3", by_id}};
  co_await cluster.etcd.store.Commit(std::move(earlier));
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
  co_await cluster.client.Sleep(20s);
  EXPECT_FALSE((co_await Try(AddDataset(api, "data", 1000, 1))).ok());
  const nlohmann::json workers = (co_await api.Get("/v1/workers")).at("workers");
  const std::string absent = workers.back().at("name");
  EXPECT_EQ(workers.size(), 4);
  EXPECT_TRUE(absent.starts_with("unheard-"));
  const HttpRequest drain{.method = "PUT", .path = "/v1/workers/" + absent + "/drain"};
  co_await api.SendForJson(drain);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[3], 20s));
  co_await AddDataset(api, "data", 1000, 1);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), 2);
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks))
    EXPECT_EQ(machines, (std::set<size_t>{1, 2}));
}

TEST(Healing, TheMachinesAndDrainsOfAnEarlierReleaseStillCount) {
  EXPECT_EQ(Play(1, {.machines = 4}, TakeOverFromAnEarlierRelease).violation, "");
}

Task<> ReplaceADrainedMachine(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  const HttpRequest drain{.method = "PUT", .path = "/v1/workers/m0w0/drain"};
  co_await api.SendForJson(drain);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[0], 20s));
  Server& worker = cluster.machines[0].workers.front();
  worker.Halt(false);
  worker.disk.Replace({});
  worker.Resume(false);
  co_await cluster.client.Sleep(20s);
  EXPECT_TRUE((co_await api.Get("/v1/healing")).at("drained").empty());
  for (const auto& [name, copies] : PlacesOf(cluster, kBlocks)) EXPECT_EQ(copies.size(), 3) << name;
}

TEST(Healing, AReplacementDoesNotInheritADrain) {
  EXPECT_EQ(Play(1, {.machines = 3}, ReplaceADrainedMachine).violation, "");
}

// Starts the spare machine on a copy of the first one's folder.
Server& StartACopy(Cluster& cluster) {
  Server& copy = cluster.machines.back().workers.front();
  copy.disk.Replace(cluster.machines[0].workers.front().disk.Image());
  copy.Resume(false);
  return copy;
}

// It is off when it is drained, and comes back under another name.
Task<> MoveADrainingWorker(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Destroy(cluster.machines[0]);
  const HttpRequest drain{.method = "PUT", .path = "/v1/workers/m0w0/drain"};
  co_await api.SendForJson(drain);
  StartACopy(cluster);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines.back(), 30s));
  for (const auto& [name, copies] : PlacesOf(cluster, kBlocks)) EXPECT_GE(copies.size(), 3) << name;
}

TEST(Healing, ADrainFollowsAWorkerThatMoves) {
  EXPECT_EQ(Play(1, {}, MoveADrainingWorker).violation, "");
}

Task<> MoveAWorkerBesideARestart(Cluster& cluster, ApiClient& api) {
  Destroy(cluster.machines[0]);
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
  StartACopy(cluster);
  co_await Within(cluster.client, 20s, "the load", AddDataset(api, "data", 1000, 1));
}

TEST(Healing, AWorkerThatMovesIsNotMissedWhereItWas) {
  EXPECT_EQ(Play(1, {.machines = 2}, MoveAWorkerBesideARestart).violation, "");
}

// The copy stays refused while the original is paused, and through a restart of the coordinators.
Task<> RunACopyBesideTheOriginal(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "old", 100'000, 20);
  const Server& copy = StartACopy(cluster);
  const std::vector<std::string> before = copy.disk.BlobPaths();
  co_await AddDataset(api, "data", 100'000, 20);
  co_await api.Delete("/v1/datasets/old");
  co_await cluster.client.Sleep(10s);
  ++cluster.machines[0].workers.front().process.pauses;
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
  co_await cluster.client.Sleep(10s);
  co_await AddDataset(api, "more", 100'000, 20);
  const std::string problems = (co_await api.Get("/v1/health")).at("problems").dump();
  EXPECT_NE(problems.find("must be emptied: m5w0"), std::string::npos) << problems;
  EXPECT_EQ(copy.disk.BlobPaths(), before);
  for (const auto& [name, copies] : PlacesOf(cluster, kBlocks)) {
    if (std::ranges::count(before, name) == 0) EXPECT_GE(copies.size(), 3) << name;
  }
}

TEST(Healing, ASecondProcessWithAKnownIdIsRefusedAndHarmsNothing) {
  EXPECT_EQ(Play(1, {}, RunACopyBesideTheOriginal).violation, "");
}

constexpr uint64_t kDiskBytes = 1'000'000;

// Five disks are 84% full, so four cannot take all copies.
Task<> LoseAMachineOfAFullCluster(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'400'000, 200);
  Destroy(cluster.machines[0]);
  co_await cluster.client.Sleep(60s);
  for (size_t index = 1; index < 5; ++index) {
    EXPECT_GT(BytesOn(cluster.machines[index]), kDiskBytes * 90 / 100);
    EXPECT_LT(BytesOn(cluster.machines[index]), kDiskBytes * 98 / 100);
  }

  Machine& spare = cluster.machines.back();
  spare.present = true;
  spare.workers.front().Resume(false);
  co_await cluster.client.Sleep(60s);
  for (size_t index = 1; index < 5; ++index) {
    EXPECT_LT(BytesOn(cluster.machines[index]), kDiskBytes * 80 / 100);
  }
}

TEST(Healing, LeavesRoomOnFullDisksAndEmptiesThemOnceAMachineJoins) {
  ClusterPlan plan{.worker_memory_bytes = 22'000'000};
  plan.disk_bytes.assign(5, kDiskBytes);
  plan.disk_bytes.push_back(10 * kDiskBytes);
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    EXPECT_EQ(Play(seed, plan, LoseAMachineOfAFullCluster).violation, "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace eshuf::sim
