// Workers that go on sending heartbeats with a dead or hung disk, or under another's name.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using testing::HasSubstr;

Task<std::string> Problems(ApiClient& api) {
  co_return (co_await api.Get("/v1/health")).at("problems").dump();
}

// Writes fail first, so that no block is still being passed on: a read would give the disk away.
Task<> KillOnceItHasBlocks(FakeDisk& disk, ApiClient& api) {
  while (disk.BlobPaths().size() < 10) co_await api.host().Sleep(10ms);
  ++disk.write_bans;
  co_await api.host().Sleep(3s);
  ++disk.read_failures;
  co_await api.host().Sleep(12s);
  EXPECT_THAT(co_await Problems(api), HasSubstr("failing or read-only disk: m0w0"));
}

// The load is so slow that the disk fails its test before the end.
Task<> LoadBesideADeadDisk(Cluster& cluster, ApiClient& api) {
  cluster.client.slowness = 1000;
  TaskGroup fault(cluster.client);
  fault.Spawn(KillOnceItHasBlocks(cluster.machines[0].workers.front().disk, api));
  co_await AddDataset(api, "data", 2'000'000, 200);
  EXPECT_EQ(fault.running(), 0);
  size_t fewest = 3;
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    fewest = std::min(fewest, machines.size() - machines.count(0));
  }
  EXPECT_EQ(fewest, 3);
}

TEST(AilingWorkers, ALoadCountsNoCopyOnADiskThatIsKnownToBeDead) {
  PlaySeeds({}, LoadBesideADeadDisk);
}

Task<> ShuffleBesideAHungDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 6'000'000, 60);
  ++cluster.machines[0].workers.front().disk.hangs;
  co_await api.host().Sleep(60s);
  co_await TimeJob(api, "data", "1");
}

TEST(AilingWorkers, AJobGivesNoTaskToADiskThatIsKnownToHang) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Outcome outcome = Play(seed, {.worker_memory_bytes = 22'000'000}, ShuffleBesideAHungDisk);
    EXPECT_EQ(outcome.violation, "");
    EXPECT_EQ(outcome.counts["worker_late"], 0);
  }
}

// The list of the blocks is the last thing that a load stores.
Task<> KillBeforeTheSeal(Duration call, Cluster& cluster) {
  while (PlacesOf(cluster, "/block-list").empty()) co_await cluster.client.Sleep(10us);
  FakeDisk& disk = cluster.machines[0].workers.front().disk;
  ++disk.write_bans;
  ++disk.read_failures;
  disk.microseconds_per_call = call / 1us;
}

// Each call of the disk takes so long, but for a moment in which it gets its blocks.
Task<> LoadOntoADiskThatThenDies(Duration call, Cluster& cluster, ApiClient& api) {
  if (call > 0s) {
    FakeDisk& disk = cluster.machines[0].workers.front().disk;
    disk.microseconds_per_call = call / 1us;
    co_await api.host().Sleep(15s);
    disk.microseconds_per_call = 0;
  }
  TaskGroup fault(cluster.client);
  fault.Spawn(KillBeforeTheSeal(call, cluster));
  co_await AddDataset(api, "data", 100'000, 20);
  EXPECT_EQ(fault.running(), 0);
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    EXPECT_GE(machines.size() - machines.count(0), 3);
  }
}

TEST(AilingWorkers, ALoadCountsNoCopyOnADiskThatHasJustDied) {
  PlaySeeds({}, std::bind_front(LoadOntoADiskThatThenDies, 0s));
}

TEST(AilingWorkers, ALoadCountsNoCopyOnASlowDiskThatHasJustDied) {
  PlaySeeds({}, std::bind_front(LoadOntoADiskThatThenDies, 1500ms));
}

// The healer cannot move the drained worker's copies, since no other disk takes them.
Task<> RepeatALoadAsADrainedDiskDies(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  for (Machine& machine : cluster.machines | std::views::drop(1))
    ++machine.workers.front().disk.fillers;
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await api.host().Sleep(5s);
  co_await AddDataset(api, "data", 100'000, 20);
  ++WorkerOn(cluster, 0).disk.write_bans;
  EXPECT_FALSE((co_await Try(AddDataset(api, "data", 100'000, 20))).ok());
}

TEST(AilingWorkers, ARepeatedLoadCountsNoCopyOnADrainedDiskThatHasJustDied) {
  PlaySeeds({.machines = 4}, RepeatALoadAsADrainedDiskDies);
}

// Each of the two disks has a copy of everything, and no other could take its place.
Task<> CountCopiesAsADiskFails(int FakeDisk::* fault, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 10'000, 2);
  co_await TimeJob(api, "data", "1", true);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  co_await api.host().Sleep(10s);
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("all_copies"), true);
  FakeDisk& disk = cluster.machines[0].workers.front().disk;
  ++(disk.*fault);
  while ((co_await Problems(api)) == "[]") co_await api.host().Sleep(10ms);
  const nlohmann::json report = co_await api.Get("/v1/healing");
  EXPECT_TRUE(report.at("current") == false || report.at("copies_missing") != 0 ||
              report.at("copies_away") != 0)
      << report;
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("all_copies"), false);
  --(disk.*fault);
  co_await api.host().Sleep(1min);
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("all_copies"), true);
  EXPECT_EQ(co_await Problems(api), "[]");
}

TEST(AilingWorkers, NoCountOfCopiesOutlastsTheFailureOfADisk) {
  for (const auto fault : {&FakeDisk::write_bans, &FakeDisk::hangs}) {
    PlaySeeds({.machines = 2, .coordinators = 1}, std::bind_front(CountCopiesAsADiskFails, fault));
  }
}

// Two machines go down, and the first one's worker comes back under the second one's name. By
// default its machine then has the second one's name too.
Task<> ReuseAName(bool restart, bool of_the_machine, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "old", 100'000, 5);
  Server& mover = cluster.machines[0].workers.front();
  Server& displaced = cluster.machines[1].workers.front();
  const std::string former = fmt::format("m1w0-former-{:016x}", displaced.Id());
  mover.Halt(false);
  displaced.Halt(false);
  co_await cluster.client.Sleep(5s);
  cluster.machines[0].worker_name = "m1w0";
  if (of_the_machine) cluster.machines[0].name = "m1";
  for (Server& coordinator : cluster.coordinators) {
    if (!restart) break;
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
  for (int starts = 0; starts < 2; ++starts) {
    mover.Resume(false);
    co_await cluster.client.Sleep(5s);
    EXPECT_THAT(co_await Problems(api), HasSubstr("silent workers: " + former));
    mover.Halt(false);
  }
  mover.Resume(false);
  const Result<> added = co_await Try(AddDataset(api, "data", 100'000, 5));
  EXPECT_THAT(added.ok() ? "" : added.error().what(), HasSubstr(former + " (silent)"));
  const HttpRequest drain{.method = "PUT", .path = "/v1/workers/" + former + "/drain"};
  co_await api.SendForJson(drain);
  co_await AddDataset(api, "data", 100'000, 5);
}

// As a metadata host is replaced: the new machine works under its own name until DNS has changed.
Task<> JoinAndThenTakeAName(bool restart, bool was_back, Cluster& cluster, ApiClient& /*api*/) {
  Server& lost = cluster.machines[1].workers.front();
  Server& heir = cluster.machines[0].workers.front();
  lost.Halt(false);
  heir.Halt(false);
  co_await cluster.client.Sleep(restart ? 5s : 1s);  // In the second case, before it is missed.
  heir.disk.Replace({});
  heir.Resume(false);
  co_await cluster.client.Sleep(5s);
  if (was_back) {
    lost.Resume(false);
    co_await cluster.client.Sleep(5s);
    lost.Halt(false);
  }
  heir.Halt(false);
  if (restart) cluster.coordinators[0].Halt(false);
  cluster.machines[0].worker_name = "m1w0";
  cluster.machines[0].name = "m1";
  heir.Resume(false);
  if (restart) cluster.coordinators[0].Resume(false);
  co_await cluster.client.Sleep(30s);
  for (const std::string& url : cluster.Api().urls) {
    ApiClient one(cluster.client, {.urls = {url}, .token = cluster.Api().token});
    const std::string problems = co_await Problems(one);
    EXPECT_EQ(problems.find("m1w0-former") != std::string::npos, was_back) << problems;
    EXPECT_EQ(problems == "[]", !was_back) << problems;
  }
}

TEST(AilingWorkers, AWorkerThatJoinedWhileAnotherWasGoneReplacesItByTakingItsName) {
  for (const bool restart : {false, true}) {
    for (const bool was_back : {false, true}) {
      PlaySeeds({.machines = 4}, std::bind_front(JoinAndThenTakeAName, restart, was_back));
    }
  }
}

// A coordinator that has been paused goes on hearing the heir under its first name for a moment.
Task<> TakeANameBesideAPausedCoordinator(Cluster& cluster, ApiClient& /*api*/) {
  Server& heir = cluster.machines[0].workers.front();
  cluster.machines[1].workers.front().Halt(false);
  heir.Halt(false);
  co_await cluster.client.Sleep(5s);
  heir.disk.Replace({});
  heir.Resume(false);
  co_await cluster.client.Sleep(5s);
  ++cluster.coordinators[0].process.pauses;
  heir.Halt(false);
  cluster.machines[0].worker_name = "m1w0";
  cluster.machines[0].name = "m1";
  heir.Resume(false);
  co_await cluster.client.Sleep(15s);
  --cluster.coordinators[0].process.pauses;
  co_await cluster.client.Sleep(30s);
  for (const std::string& url : cluster.Api().urls) {
    ApiClient one(cluster.client, {.urls = {url}, .token = cluster.Api().token});
    EXPECT_EQ(co_await Problems(one), "[]");
  }
}

TEST(AilingWorkers, ACoordinatorThatHearsOfAReplacementLateDoesNotBringBackTheOldWorker) {
  PlaySeeds({.machines = 4}, TakeANameBesideAPausedCoordinator);
}

Task<> RunTwoUnderOneName(Cluster& cluster, ApiClient& api) {
  Server& second = cluster.machines[0].workers.front();
  const auto start_as = [&](const std::string& name, bool emptied) {
    second.Halt(false);
    if (emptied) second.disk.Replace({});
    cluster.machines[0].worker_name = name;
    second.Resume(false);
  };
  start_as("m1w0", true);
  co_await cluster.client.Sleep(3s);
  for (int look = 0; look < 10; ++look) {
    EXPECT_THAT(co_await Problems(api), HasSubstr("has the name of another worker"));
    co_await cluster.client.Sleep(700ms);
  }
  const HttpRequest drain{.method = "PUT", .path = "/v1/workers/m0w0/drain"};
  co_await api.SendForJson(drain);
  const Result<> added = co_await Try(AddDataset(api, "data", 100'000, 5));
  EXPECT_THAT(added.ok() ? "" : added.error().what(), HasSubstr("3 machines"));
  start_as("other", false);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ(co_await Problems(api), "[]");
}

TEST(AilingWorkers, TwoThatRunUnderOneNameBothCount) {
  PlaySeeds({.machines = 3}, RunTwoUnderOneName);
}

TEST(AilingWorkers, AKnownWorkerUnderAnothersNameDoesNotReplaceIt) {
  for (const bool restart : {false, true}) {
    PlaySeeds({.machines = 3}, std::bind_front(ReuseAName, restart, false));
  }
}

TEST(AilingWorkers, AKnownWorkerAtAnothersAddressDoesNotJoinItsMachine) {
  for (const bool restart : {false, true}) {
    PlaySeeds({.machines = 3}, std::bind_front(ReuseAName, restart, true));
  }
}

size_t FewestHosts(const Cluster& cluster) {
  size_t fewest = SIZE_MAX;
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    std::set<size_t> hosts;
    for (const size_t machine : machines) hosts.insert(machine / 3);
    fewest = std::min(fewest, hosts.size());
  }
  return fewest;
}

// Each three machines are disks of one host, which an earlier release did not notice.
Task<> LearnOfSharedHosts(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 2'000'000, 100);
  EXPECT_LT(FewestHosts(cluster), 3);
  for (size_t index = 0; index < cluster.plan.machines; ++index) {
    cluster.machines[index].host_marks = {index / 3};
    cluster.machines[index].workers.front().Halt(false);
    cluster.machines[index].workers.front().Resume(false);
  }
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(co_await Problems(api), "[]");
  EXPECT_EQ(FewestHosts(cluster), 3);
}

TEST(AilingWorkers, CopiesThatTurnOutToShareAHostAreSpread) {
  PlaySeeds({.machines = 9}, LearnOfSharedHosts);
}

// The first job meets the hang before it is known, and the second one long after.
Task<> CommitBesideAHungDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  FakeDisk& disk = cluster.machines[0].workers.front().disk;
  ++disk.hangs;
  for (const char* seed : {"1", "2"}) {
    co_await Within(cluster.client, 60s, "the job", TimeJob(api, "data", seed, true));
    co_await cluster.client.Sleep(1min);
  }
  EXPECT_THAT(co_await Problems(api), HasSubstr("m0w0 (it does not answer)"));
  --disk.hangs;
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(co_await Problems(api), "[]");
}

TEST(AilingWorkers, AJobCommitsWhileOneOfThreeDisksHangs) {
  PlaySeeds({.machines = 3}, CommitBesideAHungDisk);
}

void ExpectThreeCopiesApartFrom(size_t machine, const Cluster& cluster) {
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    EXPECT_GE(machines.size() - machines.count(machine), 3) << path;
  }
}

Task<> HangSyncsBeforeTheSeal(Cluster& cluster) {
  while (PlacesOf(cluster, "/block-list").empty()) co_await cluster.client.Sleep(10us);
  ++WorkerOn(cluster, 0).disk.sync_hangs;
}

Task<> LoadOntoADiskThatThenHangs(bool repeats, Cluster& cluster, ApiClient& api) {
  if (repeats) co_await AddDataset(api, "data", 100'000, 20);
  TaskGroup fault(cluster.client);
  fault.Spawn(HangSyncsBeforeTheSeal(cluster));
  co_await AddDataset(api, "data", 100'000, 20);
  EXPECT_EQ(fault.running(), 0);
  ExpectThreeCopiesApartFrom(0, cluster);
}

TEST(AilingWorkers, ALoadCountsNoCopyOnADiskWhoseSyncsHang) {
  for (const bool repeats : {false, true}) {
    PlaySeeds({.machines = 5}, std::bind_front(LoadOntoADiskThatThenHangs, repeats));
  }
}

Task<> HangTheSyncsOfAHolder(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  ++WorkerOn(cluster, 0).disk.sync_hangs;
  co_await api.host().Sleep(45s);
  ExpectThreeCopiesApartFrom(0, cluster);
}

TEST(AilingWorkers, TheCopiesOnADiskWhoseSyncsHangAreReplaced) {
  PlaySeeds({.machines = 5}, HangTheSyncsOfAHolder);
}

Task<> HangTheSyncsOfMostDisks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 10'000, 2);
  co_await TimeJob(api, "data", "1", true);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  co_await api.host().Sleep(10s);
  for (const size_t machine : {0, 1}) ++WorkerOn(cluster, machine).disk.sync_hangs;
  EXPECT_FALSE((co_await Try(AddDataset(api, "data", 10'000, 2))).ok());
  co_await api.host().Sleep(5min);
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("all_copies"), false);
  for (const size_t machine : {0, 1}) --WorkerOn(cluster, machine).disk.sync_hangs;
  co_await api.host().Sleep(1min);
  co_await AddDataset(api, "data", 10'000, 2);
  EXPECT_EQ(co_await Problems(api), "[]");
}

TEST(AilingWorkers, NoLoadIsConfirmedWhileTheSyncsOfMostDisksHang) {
  PlaySeeds({.machines = 3}, HangTheSyncsOfMostDisks);
}

// Their tests take 12 to 30 s, and are out of step.
Task<> SlowDownAllDisks(Duration call, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await api.host().Sleep(1min);
  const Places before = PlacesOf(cluster, kBlocks);
  for (Server* worker : cluster.Workers()) {
    worker->disk.microseconds_per_call = call / 1us;
    co_await api.host().Sleep(1s);
  }
  co_await api.host().Sleep(10min);
  EXPECT_EQ(PlacesOf(cluster, kBlocks), before);
}

TEST(AilingWorkers, NoCopyMovesWhileAllDisksAreOnlySlow) {
  for (const Duration call : {2s, 3s, 4s, 5s}) {
    PlaySeeds({.machines = 6}, std::bind_front(SlowDownAllDisks, call));
  }
}

// Their stalls are out of step, and a seal takes longer than a client waits at first.
Task<> LoadOntoSlowDisks(Duration least_sync, Cluster& cluster, ApiClient& api) {
  for (Server* worker : cluster.Workers()) {
    worker->disk.sync_time = least_sync + (1ms * cluster.world.dice().Below(2000));
    co_await api.host().Sleep(3s);
  }
  co_await api.host().Sleep(1min);
  co_await AddDataset(api, "data", 10'000, 2);
  EXPECT_GE(FewestCopies(cluster), 3);
}

TEST(AilingWorkers, ALoadEndsWhileAllDisksAreOnlySlow) {
  for (const Duration least_sync : {5s, 8s, 11s}) {
    for (const uint32_t machines : {3, 5})
      PlaySeeds({.machines = machines}, std::bind_front(LoadOntoSlowDisks, least_sync));
  }
}

Task<> SlowDownADrainedDisk(Duration call, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await api.host().Sleep(1min);
  WorkerOn(cluster, 0).disk.microseconds_per_call = call / 1us;
  int reopened = 0;
  for (int look = 0; look < 500; ++look) {
    reopened += (co_await api.Get("/v1/healing")).at("drained").empty() ? 1 : 0;
    co_await api.host().Sleep(200ms);
  }
  EXPECT_EQ(reopened, 0);
}

TEST(AilingWorkers, AVerySlowDiskDoesNotReopenItsDrain) {
  for (const Duration call : {2s, 5s}) {
    PlaySeeds({.machines = 5}, std::bind_front(SlowDownADrainedDisk, call));
  }
}

Task<> ShuffleOnceWritesAreDropped(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 400'000, 24);
  WorkerOn(cluster, 0).disk.drops_writes = true;
  co_await cluster.client.Sleep(20s);
  EXPECT_THAT(co_await Problems(api), HasSubstr("m0w0 (it does not keep what is written to it)"));
  co_await TimeJob(api, "data", "1");
}

TEST(AilingWorkers, ADiskThatDropsWritesFailsItsTest) {
  PlaySeeds({}, ShuffleOnceWritesAreDropped);
}

Task<> ShuffleAsWritesAreDropped(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 400'000, 24);
  WorkerOn(cluster, 0).disk.drops_writes = true;
  const Result<double> job = co_await Try(TimeJob(api, "data", "1"));
  const std::string failure = job.ok() ? "" : job.error().what();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), "so it was not committed");
}

// Expected to fail, see journal/bugs/jobs/disk-drops-writes.md.
TEST(OpenBug, AJobOutlivesADiskThatBeginsToDropWrites) {
  EXPECT_EQ(Play(1, {}, ShuffleAsWritesAreDropped).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
