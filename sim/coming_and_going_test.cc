// Machines that stop with notice, are in maintenance, or are gone for so long that they are
// forgotten.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <utility>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

using testing::HasSubstr;

Task<> KeepSubmitting(ApiClient& api, int& committed) {
  for (;; co_await api.host().Sleep(1s)) {
    co_await TimeJob(api, "data", std::to_string(committed));
    ++committed;
  }
}

Task<> ReclaimAThird(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 200);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  int committed = 0;
  TaskGroup jobs(cluster.client);
  jobs.Spawn(KeepSubmitting(api, committed));
  co_await cluster.client.Sleep(3s);
  co_await ForEach(cluster.client, 4, 4, std::bind_front(LeaveForGood, std::ref(cluster)));
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
  EXPECT_GE(FewestCopies(cluster), 3);
  for (const int before = committed; committed == before && jobs.running() > 0;) {
    co_await cluster.client.Sleep(1s);
  }
  EXPECT_EQ(jobs.running(), 1);
  jobs.Cancel();
  co_await cluster.client.Sleep(90s);
  EXPECT_EQ(co_await Problems(cluster), "[]");
}

TEST(Notice, AThirdOfTheMachinesLeaveBesideJobsAndAreSoonForgotten) {
  PlaySeeds({.machines = 12}, ReclaimAThird);
}

Task<> KeepLeaving(Cluster& cluster, size_t machine) {
  for (;; co_await cluster.client.Sleep(500ms)) co_await Leave(cluster, machine, 30s);
}

Task<> RebootOneOfThree(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "old", 100'000, 10);
  co_await Leave(cluster, 0, 30s);
  TaskGroup notice(cluster.client);
  notice.Spawn(KeepLeaving(cluster, 0));
  const Result<> while_leaving = co_await Try(AddDataset(api, "new", 100'000, 10));
  EXPECT_THAT(while_leaving.ok() ? "" : while_leaving.error().what(), HasSubstr("m0w0 (stopping)"));
  notice.Cancel();
  WorkerOn(cluster, 0).Halt(false);
  co_await cluster.client.Sleep(5min);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr("silent workers: m0w0"));
  WorkerOn(cluster, 0).Resume(false);
  co_await AddDataset(api, "new", 100'000, 10);
  co_await cluster.client.Sleep(30s);
  EXPECT_EQ(co_await Problems(cluster), "[]");
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(Notice, LowersNoCopiesThatAreOwedAndEndsWithTheRun) {
  PlaySeeds({.machines = 3}, RebootOneOfThree);
}

Task<> RebootOneOfThreeDuringALoad(Cluster& cluster, ApiClient& api) {
  cluster.client.slowness = 1000;
  TaskGroup load(cluster.client);
  load.Spawn(AddDataset(api, "data", 2'000'000, 200));
  while (WorkerOn(cluster, 0).disk.BlobPaths().size() < 10) co_await cluster.client.Sleep(10ms);
  co_await Leave(cluster, 0, 30s);
  EXPECT_EQ(load.running(), 1);
  WorkerOn(cluster, 0).Halt(false);
  WorkerOn(cluster, 0).Resume(false);
  co_await load.Join();
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(Notice, DoesNotWaitForALoadThatWaitsForIt) {
  PlaySeeds({.machines = 3}, RebootOneOfThreeDuringALoad);
}

Task<> LeaveWhilePaused(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  ++WorkerOn(cluster, 0).process.pauses;
  co_await cluster.client.Sleep(4s);
  TaskGroup leaving(cluster.client);
  leaving.Spawn(LeaveForGood(cluster, 0));
  co_await cluster.client.Sleep(20s);
  --WorkerOn(cluster, 0).process.pauses;
  co_await leaving.Join();
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Notice, WaitsForAWorkerThatIsSilentJustThen) {
  PlaySeeds({.machines = 3, .copies = 1}, LeaveWhilePaused);
}

// As a notice does that was held up until its node had restarted.
Task<> GiveNoticeAndStay(Cluster& cluster, ApiClient& api) {
  co_await Leave(cluster, 0, 30s);
  co_await AddDataset(api, "data", 100'000, 10);
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(Notice, LapsesUnlessItIsRepeated) { PlaySeeds({.machines = 3}, GiveNoticeAndStay); }

Task<> LeaveBeforeASuccessorIsUp(bool with_a_metadata_host, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  TaskGroup nodes(cluster.client);
  if (with_a_metadata_host) nodes.Spawn(StopMetadataHost(cluster, 0, 5min));
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine)
    nodes.Spawn(Leave(cluster, machine, 5min));
  co_await cluster.client.Sleep(4min);
  cluster.machines.back().present = true;
  cluster.machines.back().workers.front().Resume(true);
  co_await nodes.Join();
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine)
    Wipe(WorkerOn(cluster, machine));
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
  co_await TimeJob(api, "data", "1");
}

TEST(Notice, WaitsForASuccessorWhenAllWorkersHaveIt) {
  for (const bool with_a_metadata_host : {false, true})
    PlaySeeds({.coordinators = 3},
              std::bind_front(LeaveBeforeASuccessorIsUp, with_a_metadata_host));
}

Task<> LeaveWhileCoordinatorsAreDown(bool power_lost, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(power_lost);
  TaskGroup node(cluster.client);
  node.Spawn(BeTakenAway(cluster, HolderOfFirstBlock(cluster), 5min));
  co_await cluster.client.Sleep(4min);
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(power_lost);
  co_await node.Join();
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Notice, WaitsForCoordinatorsThatAreStoppedOrSwitchedOff) {
  for (const bool power_lost : {false, true})
    PlaySeeds({.copies = 1}, std::bind_front(LeaveWhileCoordinatorsAreDown, power_lost));
}

Task<> LeaveDuringAPause(bool of_coordinator, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Server& paused = of_coordinator ? cluster.coordinators.front() : WorkerOn(cluster, 4);
  ++paused.process.pauses;
  TaskGroup notices(cluster.client);
  for (size_t machine = 0; machine < 4; ++machine)
    notices.Spawn(BeTakenAway(cluster, machine, 100s));
  co_await cluster.client.Sleep(1min);
  --paused.process.pauses;
  co_await notices.Join();
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Notice, OutlastsAPauseOfTheCoordinatorOrOfAllOtherWorkers) {
  for (const bool of_coordinator : {false, true}) {
    PlaySeeds({.coordinators = 1}, std::bind_front(LeaveDuringAPause, of_coordinator));
  }
}

Task<> LeaveAfterOneDiedDeleting(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await cluster.client.Sleep(20s);
  co_await SetDraining(cluster, cluster.machines[0], true);
  while (!cluster.world.outcome().counts.contains("repaired")) co_await cluster.client.Sleep(10ms);
  co_await WorkerOn(cluster, 0).CatchChanging(8);
  Destroy(cluster, 0);
  co_await Leave(cluster, 1, 25s);
}

TEST(Notice, WaitsForNoDeletionOnAMachineThatIsGone) { PlaySeeds({}, LeaveAfterOneDiedDeleting); }

Task<> StayAwayTooLong(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await cluster.client.Sleep(20s);
  const Places before = PlacesOf(cluster, kBlocks);
  co_await Maintain(api, "m0w0", 5min);
  co_await Leave(cluster, 0, 1s);
  WorkerOn(cluster, 0).Halt(false);
  RestartCoordinators(cluster);
  co_await cluster.client.Sleep(4min);
  EXPECT_EQ(PlacesOf(cluster, kBlocks), before);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr("m0w0 (in maintenance)"));
  co_await cluster.client.Sleep(2min);
  cluster.machines[0].present = false;
  EXPECT_EQ(FewestCopies(cluster), 3);
  EXPECT_TRUE((co_await cluster.etcd.store.List("catalog/board/maintenance/", 0)).entries.empty());
}

TEST(Maintenance, MovesNoDataUntilItsTimeIsUp) { PlaySeeds({}, StayAwayTooLong); }

Task<> DrainBesideMaintenance(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await Maintain(api, "m0w0", 1h);
  WorkerOn(cluster, 0).Halt(false);
  co_await SetDraining(cluster, cluster.machines[1], true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[1], 90s));
  Destroy(cluster, 1);
  EXPECT_GE(FewestCopies(cluster), 3);
}

TEST(Maintenance, HoldsUpNoDrainOfAnotherMachine) { PlaySeeds({}, DrainBesideMaintenance); }

Task<> ReplaceADiskInMaintenance(bool restart, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await Maintain(api, "m0w0", 24h);
  Wipe(WorkerOn(cluster, 0));
  if (restart) RestartCoordinators(cluster);
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(FewestCopies(cluster), 3);
  EXPECT_EQ(co_await Problems(cluster), "[]");
}

TEST(Maintenance, EndsForADiskThatIsReplaced) {
  for (const bool restart : {false, true})
    PlaySeeds({}, std::bind_front(ReplaceADiskInMaintenance, restart));
}

Task<> LoseOneBesideTwoInMaintenance(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  for (int away = 0; away < 2; ++away)
    co_await GoAwayInMaintenance(cluster, api, HolderOfFirstBlock(cluster));
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(FewestCopies(cluster), 2);
  if (cluster.MachinesInUse() == 2) co_return;
  Destroy(cluster, HolderOfFirstBlock(cluster));
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(FewestCopies(cluster), 2);
}

TEST(Maintenance, LeavesNoBlockWithOneLiveCopy) {
  for (const uint32_t machines : {4, 7})
    PlaySeeds({.machines = machines}, LoseOneBesideTwoInMaintenance);
}

Task<> DrainTheDeadBesideMaintenance(bool restart, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const size_t away = HolderOfFirstBlock(cluster);
  co_await GoAwayInMaintenance(cluster, api, away);
  const size_t dead = HolderOfFirstBlock(cluster);
  Destroy(cluster, dead);
  if (restart) RestartCoordinators(cluster);
  for (const size_t machine : {dead, away}) {
    co_await SetDraining(cluster, cluster.machines[machine], true);
    EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[machine], 90s));
  }
}

TEST(Maintenance, HoldsUpNoDrainOfADeadMachine) {
  for (const bool restart : {false, true})
    PlaySeeds({.machines = 7}, std::bind_front(DrainTheDeadBesideMaintenance, restart));
}

Task<> LeaveOneAfterAnother(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await ForEach(cluster.client, 10, 10, std::bind_front(LeaveForGood, std::ref(cluster)));
  co_await cluster.client.Sleep(5s);
  for (size_t machine = 10; machine < 13; ++machine) {
    co_await Leave(cluster, machine, 10s);
    Destroy(cluster, machine);
  }
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(Notice, DrainsHoweverManyHaveLeftBefore) {
  for (const uint32_t coordinators : {1, 3})
    PlaySeeds({.machines = 16, .coordinators = coordinators}, LeaveOneAfterAnother);
}

// Those that went before have fallen silent, but are not forgotten yet.
Task<> LeaveInTurns(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Dice& dice = cluster.world.dice();
  for (size_t staying = cluster.plan.machines; staying > 1;) {
    TaskGroup turn(cluster.client);
    for (const size_t rest = 1 + dice.Below(staying - 1); staying > rest;)
      turn.Spawn(LeaveForGood(cluster, --staying));
    co_await Within(cluster.client, 20s, "the turn", turn.Join());
    EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
    EXPECT_GE(FewestCopies(cluster), std::min<size_t>(staying, 3));
    co_await cluster.client.Sleep(dice.Magnitude(1s, 30s));
  }
}

TEST(Notice, EndsInTimeWhenAllMachinesButOneLeaveInTurns) {
  for (uint32_t seed = 1; seed <= 12; ++seed) {
    const ClusterPlan plan{.machines = 9, .coordinators = 1 + (seed % 3)};
    EXPECT_EQ(Play(seed, plan, LeaveInTurns).violation, "") << seed;
  }
}

Task<> LeaveAfterARestart(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  co_await LeaveForGood(cluster, 0);
  RestartCoordinators(cluster);
  co_await LeaveForGood(cluster, 1);
}

TEST(Notice, WaitsForNoMachineThatLeftBeforeTheCoordinatorsRestarted) {
  PlaySeeds({.machines = 4}, LeaveAfterARestart);
}

// The caches are more than the healer looks at at once.
Task<> LeaveWhileSourcesHang(Cluster& cluster, ApiClient& api) {
  const Records records({.records = 100, .record_bytes_max = 200});
  const SourceFiles source(records, 1, 1);
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  for (int cache = 0; cache < 70; ++cache) {
    AddOptions options{.dataset = std::to_string(cache), .cache = true};
    co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  }
  for (const auto& [block, machines] : PlacesOf(cluster, kBlocks)) {
    co_await HangSourceOf(cluster, block);
  }
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine)
    Wipe(WorkerOn(cluster, machine));
  co_await cluster.client.Sleep(30s);
  co_await AddDataset(api, "data", 200'000, 40);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  for (int left = 0; left < 3; ++left) co_await LeaveForGood(cluster, HolderOfFirstBlock(cluster));
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(Notice, WaitsForNoSourceThatIsReadAgain) {
  EXPECT_EQ(Play(1, {.machines = 7}, LeaveWhileSourcesHang).violation, "");
}

Task<> PutAFileBack(Cluster& cluster, ApiClient& api) {
  const Records records({.records = 1000, .record_bytes_max = 200});
  const SourceFiles source(records, 1, 1);
  const std::string& path = source.parts().front().front();
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  AddOptions options{.dataset = "data"};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/true);
  co_await TimeJob(api, "data", "1");
  std::filesystem::rename(path, path + ".away");
  const Places segments = PlacesOf(cluster, "/s-");
  for (const size_t machine : segments.begin()->second) Wipe(WorkerOn(cluster, machine));
  co_await cluster.client.Sleep(15min);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr("blobs with no copy left"));
  std::filesystem::rename(path + ".away", path);
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(co_await Problems(cluster), "[]");
}

TEST(Rebuilds, AreTriedAgainUntilAFileInPlaceIsBack) {
  EXPECT_EQ(Play(1, {}, PutAFileBack).violation, "");
}

Task<> LeaveCutOff(size_t coordinator, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  WorkerOn(cluster, 0).process.network().Cut(cluster.coordinators[coordinator].process.network());
  co_await BeTakenAway(cluster, 0, 30s);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Notice, IsServedByACoordinatorThatHearsIt) {
  for (const size_t coordinator : {0, 1})
    PlaySeeds({.copies = 1}, std::bind_front(LeaveCutOff, coordinator));
}

Task<> Flap(Server& worker, Host& clock) {
  while (true) {
    ++worker.process.pauses;
    co_await clock.Sleep(10s);
    --worker.process.pauses;
    co_await clock.Sleep(1ms);
  }
}

Task<> BeHeardNowAndThen(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  TaskGroup flapping(cluster.client);
  flapping.Spawn(Flap(WorkerOn(cluster, 0), cluster.client));
  co_await cluster.client.Sleep(1min);
  cluster.machines[0].present = false;
  EXPECT_EQ(FewestCopies(cluster), 3);
  co_await SetDraining(cluster, cluster.machines[0], true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[0], 90s));
}

TEST(Flapping, AWorkerThatIsOnlyHeardNowAndThenIsHealedAndDrained) {
  PlaySeeds({.machines = 6}, BeHeardNowAndThen);
}

Task<> LeaveBesideMaintenance(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await GoAwayInMaintenance(cluster, api, 0);
  co_await LeaveForGood(cluster, 1);
  co_await cluster.client.Sleep(2min);
  EXPECT_THAT(co_await Problems(cluster), testing::Not(HasSubstr("m1w0")));
}

TEST(Forgetting, GoesOnWhileAnotherIsAwayInMaintenance) {
  PlaySeeds({.machines = 7}, LeaveBesideMaintenance);
}

Task<> ComeBackAfterAnHour(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  WorkerOn(cluster, 0).Halt(false);
  co_await cluster.client.Sleep(59min);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr("silent workers: m0w0"));
  co_await cluster.client.Sleep(2min);
  EXPECT_EQ(co_await Problems(cluster), "[]");
  WorkerOn(cluster, 0).Resume(false);
  co_await cluster.client.Sleep(5s);
  WorkerOn(cluster, 0).Halt(false);
  co_await cluster.client.Sleep(1min);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr("silent workers: m0w0"));
}

TEST(Forgetting, AWorkerStopsCountingAfterAnHourAndCountsAgainWhenItIsBack) {
  EXPECT_EQ(Play(1, {.machines = 4}, ComeBackAfterAnHour).violation, "");
}

Task<> StayAwayWithTheOnlyCopies(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  WorkerOn(cluster, 0).Halt(false);
  co_await cluster.client.Sleep(65min);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr("silent workers: m0w0"));
}

TEST(Forgetting, SparesAWorkerThatMayHoldWhatIsMissing) {
  EXPECT_EQ(Play(1, {.machines = 3, .copies = 1}, StayAwayWithTheOnlyCopies).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
