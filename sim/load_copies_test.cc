// A load that is confirmed has all its copies, whatever its holders have met while it ran.
#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

Task<> AddFromPipe(ApiClient& api, uint64_t bytes, uint32_t part = 0, uint32_t parts = 1) {
  const Records records = IncompressibleRecords(bytes);
  const DatasetPlan plan{.blocks = bytes / 10'000, .parts = parts, .repeatable = false};
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, part);
  AddOptions options{.dataset = "data", .part = part, .parts = parts};
  co_await AddFromSource(api, std::move(options), *source);
}

Task<> LoseAllFirstHolders(Cluster& cluster, ApiClient& api) {
  cluster.client.slowness = 10'000;
  TaskGroup load(cluster.client);
  load.Spawn(AddFromPipe(api, 2'000'000));
  while (PlacesOf(cluster, kBlocks).size() < 20) co_await cluster.client.Sleep(100ms);
  const std::set<size_t> holders = PlacesOf(cluster, kBlocks).begin()->second;
  for (const size_t machine : holders) {
    EXPECT_EQ(load.running(), 1);
    Destroy(cluster, machine);
    co_await cluster.client.Sleep(25s);
  }
  co_await load.Join();
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(LoadCopies, APipeOutlastsTheDeathOfEachHolderInTurn) {
  for (const uint64_t seed : {1, 2, 3})
    EXPECT_EQ(Play(seed, {.machines = 6}, LoseAllFirstHolders).violation, "");
}

// The dataset still lacks a part, so no join counts its copies.
Task<> RepairBesideADrain(Cluster& cluster, ApiClient& api) {
  co_await AddFromPipe(api, 1'000'000, 0, 2);
  co_await cluster.client.Sleep(20s);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    for (const size_t machine : machines) WorkerOn(cluster, machine).disk.Remove(path);
  }
  for (Server* const worker : cluster.Workers()) {
    worker->Halt(false);
    worker->Resume(false);
  }
  co_await cluster.client.Sleep(20s);
  cluster.client.slowness = 3000;
  TaskGroup repair(cluster.client);
  repair.Spawn(AddFromPipe(api, 1'000'000, 0, 2));
  while (PlacesOf(cluster, kBlocks).empty()) co_await cluster.client.Sleep(10ms);
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await repair.Join();
  cluster.machines[0].present = false;
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(LoadCopies, ARepairCountsNoCopyOnADrainedWorker) {
  for (const uint64_t seed : {1, 2, 3})
    EXPECT_EQ(Play(seed, {.machines = 4}, RepairBesideADrain).violation, "");
}

using Death = Task<> (*)(Cluster&, size_t machine);

Task<> DiskFails(Cluster& cluster, size_t machine) {
  ++WorkerOn(cluster, machine).disk.write_bans;
  ++WorkerOn(cluster, machine).disk.read_failures;
  co_return;
}

Task<> DiskFailsSlowly(Cluster& cluster, size_t machine) {
  ++WorkerOn(cluster, machine).disk.hangs;
  co_await DiskFails(cluster, machine);
  co_await cluster.client.Sleep(7s);
  --WorkerOn(cluster, machine).disk.hangs;
}

Task<> MachineDies(Cluster& cluster, size_t machine) {
  Destroy(cluster, machine);
  co_return;
}

// After the first part.
Task<> AddAfter(Death death, uint32_t part, uint32_t parts, Cluster& cluster, ApiClient& api) {
  co_await AddFromPipe(api, 10'000, 0, parts);
  co_await cluster.client.Sleep(21s);
  const size_t dead = HolderOfFirstBlock(cluster);
  TaskGroup fault(cluster.client);
  fault.Spawn(death(cluster, dead));
  cluster.machines[dead].present = false;
  co_await AddFromPipe(api, 10'000, part, parts);
  EXPECT_EQ(FewestCopies(cluster), 3) << part << '/' << parts;
}

TEST(LoadCopies, NeitherARepetitionNorALastPartCountsAHolderThatHasJustDied) {
  for (const Death death : {DiskFails, DiskFailsSlowly, MachineDies}) {
    for (const auto& [part, parts] : {std::pair(0, 1), {0, 2}, {1, 2}}) {
      const Script script = std::bind_front(AddAfter, death, part, parts);
      EXPECT_EQ(Play(1, {.machines = 9}, script).violation, "");
    }
  }
}

}  // namespace
}  // namespace eshuf::sim
