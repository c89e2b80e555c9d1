// A load that is confirmed has all its copies, whatever its holders have met while it ran.
#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "cluster/client/load/session.h"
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

// Returns the holders of a block, once it has stored some.
Task<std::set<size_t>> BeginASlowPipe(Cluster& cluster, ApiClient& api, TaskGroup& load) {
  cluster.client.slowness = 10'000;
  load.Spawn(AddFromPipe(api, 2'000'000));
  while (PlacesOf(cluster, kBlocks).size() < 20) co_await cluster.client.Sleep(100ms);
  co_return PlacesOf(cluster, kBlocks).begin()->second;
}

using Loss = void (*)(Cluster&, size_t machine);

void ReturnWithoutBlocks(Cluster& cluster, size_t machine) {
  Server& worker = WorkerOn(cluster, machine);
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    if (machines.contains(machine)) worker.disk.Remove(path);
  }
  worker.Halt(false);
  worker.Resume(false);
}

Task<> LoseAllFirstHolders(Loss loss, Cluster& cluster, ApiClient& api) {
  TaskGroup load(cluster.client);
  const std::set<size_t> holders = co_await BeginASlowPipe(cluster, api, load);
  for (const size_t machine : holders) {
    EXPECT_EQ(load.running(), 1);
    loss(cluster, machine);
    co_await cluster.client.Sleep(25s);
  }
  co_await load.Join();
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(LoadCopies, APipeOutlastsTheDeathOfEachHolderInTurn) {
  const Script script = std::bind_front(LoseAllFirstHolders, static_cast<Loss>(Destroy));
  for (const uint64_t seed : {1, 2, 3})
    EXPECT_EQ(Play(seed, {.machines = 6}, script).violation, "");
}

// One machine stays, which is fewer than the load needs, until the others return empty.
Task<> TakeMostMachinesFromAPipe(Cluster& cluster, ApiClient& api) {
  TaskGroup load(cluster.client);
  co_await BeginASlowPipe(cluster, api, load);
  cluster.client.slowness = 60;
  TaskGroup leaving(cluster.client);
  for (const size_t machine : {0, 1, 2, 3}) leaving.Spawn(LeaveForGood(cluster, machine));
  co_await leaving.Join();
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ(load.running(), 1);
  for (const size_t machine : {0, 1, 2, 3}) {
    cluster.machines[machine].present = true;
    WorkerOn(cluster, machine).disk.Replace({});
    WorkerOn(cluster, machine).Resume(true);
  }
  co_await load.Join();
  EXPECT_GE(FewestCopies(cluster), 3);
}

TEST(LoadCopies, APipeOutlastsNoticeToMostMachines) {
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_EQ(Play(seed, {.machines = 5}, TakeMostMachinesFromAPipe).violation, "") << seed;
}

TEST(LoadCopies, APipeOutlastsAnOldDiskOfEachHolderInTurn) {
  const Script script = std::bind_front(LoseAllFirstHolders, ReturnWithoutBlocks);
  for (const uint64_t seed : {1, 2, 3})
    EXPECT_EQ(Play(seed, {.machines = 6}, script).violation, "");
}

Task<> SendAllFirstHoldersAway(bool restart, Cluster& cluster, ApiClient& api) {
  TaskGroup load(cluster.client);
  const std::set<size_t> holders = co_await BeginASlowPipe(cluster, api, load);
  const std::string block = PlacesOf(cluster, kBlocks).begin()->first;
  for (const size_t machine : holders) {
    Server& worker = WorkerOn(cluster, machine);
    restart ? worker.Halt(false) : void(++worker.process.pauses);
    co_await cluster.client.Sleep(18s);
    EXPECT_EQ(PlacesOf(cluster, kBlocks).at(block).size(), 4);
    restart ? worker.Resume(false) : void(--worker.process.pauses);
    while (load.running() == 1 && PlacesOf(cluster, kBlocks).at(block).size() > 3)
      co_await cluster.client.Sleep(100ms);
    EXPECT_EQ(load.running(), 1);
    EXPECT_EQ(PlacesOf(cluster, kBlocks).at(block), holders);
  }
  co_await load.Join();
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(LoadCopies, APipeGivesBackTheCopiesThatItMadeForAbsentHolders) {
  for (const bool restart : {false, true}) {
    const Script script = std::bind_front(SendAllFirstHoldersAway, restart);
    EXPECT_EQ(Play(1, {.machines = 6}, script).violation, "");
  }
}

// The one other machine syncs so slowly that the load gives up its call before the copy exists.
Task<> ReplaceAHolderOnASlowDisk(Cluster& cluster, ApiClient& api) {
  TaskGroup load(cluster.client);
  const std::set<size_t> holders = co_await BeginASlowPipe(cluster, api, load);
  const std::string block = PlacesOf(cluster, kBlocks).begin()->first;
  size_t other = 0;
  while (holders.contains(other)) ++other;
  Server& paused = WorkerOn(cluster, *holders.begin());
  WorkerOn(cluster, other).disk.sync_time = 4s;
  ++paused.process.pauses;
  while (PlacesOf(cluster, kBlocks).at(block).size() < 4) co_await cluster.client.Sleep(100ms);
  WorkerOn(cluster, other).disk.sync_time = 0s;
  --paused.process.pauses;
  while (load.running() == 1 && PlacesOf(cluster, kBlocks).at(block).size() > 3)
    co_await cluster.client.Sleep(100ms);
  EXPECT_EQ(load.running(), 1);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).at(block), holders);
  co_await load.Join();
}

TEST(LoadCopies, APipeGivesBackACopyThatAFailedCallHasLeft) {
  for (const uint64_t seed : {1, 2, 3, 4})
    EXPECT_EQ(Play(seed, {.machines = 4}, ReplaceAHolderOnASlowDisk).violation, "") << seed;
}

// A permit that reaches its worker late could undo the revocation by another load's receipt.
Task<> DeleteByAPermit(bool is_late, Cluster& cluster, ApiClient& api) {
  pb::UploadRequest upload;
  upload.set_dataset("data");
  upload.set_parts(1);
  UploadSession session(api, upload);
  co_await session.Renew();
  pb::TrimRequest request;
  request.set_worker(session.grant().workers(0).address().peer().id());
  request.set_permit((co_await session.Trim(request)).permit());  // This opens the connection.
  if (is_late) {
    for (Server* worker : cluster.Workers()) ++worker->process.pauses;
    request.set_permit((co_await session.Trim(request)).permit());
    for (Server* worker : cluster.Workers()) --worker->process.pauses;
  }
  co_await cluster.client.Sleep(2s);
  request.add_names("block-0-0-0");
  const auto deleted = co_await Try(session.Trim(request));
  EXPECT_EQ(deleted.ok(), !is_late) << (deleted.ok() ? "" : deleted.error().what());
}

TEST(LoadCopies, APermitThatCameLateDeletesNothing) {
  for (const bool is_late : {false, true})
    EXPECT_EQ(Play(1, {.machines = 3}, std::bind_front(DeleteByAPermit, is_late)).violation, "");
}

// The dataset still lacks a part, so no join counts its copies.
Task<> RepairBeside(Task<> departure, Cluster& cluster, ApiClient& api) {
  co_await AddFromPipe(api, 1'000'000, 0, 2);
  co_await cluster.client.Sleep(20s);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  for (size_t machine = 0; machine < cluster.machines.size(); ++machine)
    ReturnWithoutBlocks(cluster, machine);
  co_await cluster.client.Sleep(20s);
  cluster.client.slowness = 3000;
  TaskGroup repair(cluster.client);
  repair.Spawn(AddFromPipe(api, 1'000'000, 0, 2));
  while (PlacesOf(cluster, kBlocks).empty()) co_await cluster.client.Sleep(10ms);
  co_await std::move(departure);
  co_await repair.Join();
  cluster.machines[0].present = false;
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
  EXPECT_EQ(FewestCopies(cluster), 3);
}

Task<> RepairBesideADrain(Cluster& cluster, ApiClient& api) {
  return RepairBeside(SetDraining(cluster, cluster.machines[0], true), cluster, api);
}

Task<> GoAwayWithBlocks(Cluster& cluster, ApiClient& api) {
  while (PlacesOf(cluster, kBlocks).size() < 30) co_await cluster.client.Sleep(10ms);
  co_await GoAwayInMaintenance(cluster, api, 0);
}

Task<> RepairBesideAMaintenance(Cluster& cluster, ApiClient& api) {
  return RepairBeside(GoAwayWithBlocks(cluster, api), cluster, api);
}

// The healer would wait for that worker.
TEST(LoadCopies, ARepairReplacesTheCopiesThatItLoses) {
  for (const uint64_t seed : {1, 2, 3})
    EXPECT_EQ(Play(seed, {.machines = 4}, RepairBesideAMaintenance).violation, "");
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

Task<> RepeatWithoutHolders(Cluster& cluster, ApiClient& api) {
  co_await AddFromPipe(api, 10'000);
  co_await cluster.client.Sleep(21s);
  const std::set<size_t> holders = PlacesOf(cluster, kBlocks).begin()->second;
  for (const size_t machine : holders) Destroy(cluster, machine);
  const Result<> repeated = co_await Try(AddFromPipe(api, 10'000));
  EXPECT_TRUE(!repeated.ok() ||
              (!PlacesOf(cluster, kBlocks).empty() && FewestCopies(cluster) >= 3));
}

TEST(LoadCopies, ARepetitionIsNeverConfirmedOnHoldersThatStayAway) {
  EXPECT_EQ(Play(1, {.machines = 9}, RepeatWithoutHolders).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
