// Loads that must outlast what happens around them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>
#include <utility>

#include "cluster/client/load/sender.h"
#include "cluster/client/load/upload.h"
#include "cluster/coordinator/catalog/keys.h"
#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

Task<> StopCoordinatorsFor(Duration outage, Cluster& cluster) {
  while (PlacesOf(cluster, kBlocks).empty()) co_await cluster.client.Sleep(1ms);
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  co_await cluster.client.Sleep(outage);
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
}

Task<> LoadThroughAnOutage(Cluster& cluster, ApiClient& api) {
  TaskGroup fault(cluster.client);
  fault.Spawn(StopCoordinatorsFor(95s, cluster));
  co_await AddDataset(api, "data", 1'000'000, 100);
  EXPECT_EQ(fault.running(), 0);
}

TEST(Loading, ALoadWhoseInputEndsOutlastsAnOutageOfTheCoordinators) {
  EXPECT_EQ(Play(1, {}, LoadThroughAnOutage).violation, "");
}

uint64_t BlocksStored(const Cluster& cluster) { return PlacesOf(cluster, kBlocks).size(); }

// The pause is for the load to tell a coordinator how far it has come.
Task<> UntilMostIsStored(Cluster& cluster) {
  while (BlocksStored(cluster) < 360) co_await cluster.client.Sleep(1ms);
  for (Server* worker : cluster.Workers()) ++worker->disk.fillers;
  co_await cluster.client.Sleep(45s);
}

Task<> KillALargeLoad(Cluster& cluster, ApiClient& api) {
  co_await Race(api.host(), AddDataset(api, "data", 120'000'000, 400), UntilMostIsStored(cluster));
  for (Server* worker : cluster.Workers()) --worker->disk.fillers;
  co_await api.host().Sleep(600s);
  EXPECT_GE(BlocksStored(cluster), 360);
}

Task<> ResumeAfterMinutes(Cluster& cluster, ApiClient& api) {
  co_await KillALargeLoad(cluster, api);
  const Device& writes = cluster.machines.front().workers.front().disk.hardware->disk_writes;
  const uint64_t before = writes.bytes_served;
  co_await AddDataset(api, "data", 120'000'000, 400);
  EXPECT_LT(writes.bytes_served - before, before / 6);
  co_await TimeJob(api, "data", "1");
}

Task<> DrainAndGiveUp(Cluster& cluster, ApiClient& api) {
  co_await KillALargeLoad(cluster, api);
  co_await SetDraining(cluster, cluster.machines.front(), true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines.front(), 30s));
  co_await SetDraining(cluster, cluster.machines.front(), false);
  co_await api.host().Sleep(6h);
  EXPECT_EQ(BlocksStored(cluster), 0);
  EXPECT_EQ((co_await api.Get("/v1/datasets")).at("datasets").size(), 0);
}

TEST(Loading, ALargeLoadThatIsKilledKeepsItsBlocksForHoursAndHoldsUpNoDrain) {
  ClusterPlan plan = BedNamed("small").cluster;
  plan.machines = 2;
  plan.workers_per_machine = plan.coordinators = plan.copies = 1;
  EXPECT_EQ(Play(1, plan, ResumeAfterMinutes).violation, "");
  EXPECT_EQ(Play(1, plan, DrainAndGiveUp).violation, "");
}

Task<> FailReadsFor(Duration outage, Cluster& cluster) {
  for (Server* worker : cluster.Workers()) ++worker->disk.read_failures;
  co_await cluster.client.Sleep(outage);
  for (Server* worker : cluster.Workers()) --worker->disk.read_failures;
}

Task<> LoadThroughFailingReads(Cluster& cluster, ApiClient& api) {
  TaskGroup fault(cluster.client);
  fault.Spawn(FailReadsFor(118s, cluster));
  co_await AddDataset(api, "data", 100'000, 3);
  EXPECT_EQ(fault.running(), 0);
}

// The fault ends while the load rests from its last failures.
TEST(Loading, ALoadTriesOnceMoreBeforeItGivesUp) {
  const ClusterPlan plan{.machines = 2, .links = {.delay = 10ms}};
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(Play(seed, plan, LoadThroughFailingReads).violation, "");
  }
}

Task<> FailOneDiskDuringALoad(Cluster& cluster) {
  while (PlacesOf(cluster, kBlocks).empty()) co_await cluster.client.Sleep(1ms);
  ++cluster.Workers().front()->disk.read_failures;
  co_await cluster.client.Sleep(119s);
  --cluster.Workers().front()->disk.read_failures;
}

Task<> LoadUntilADiskIsBack(Duration delay, Cluster& cluster, ApiClient& api) {
  co_await cluster.client.Sleep(delay);
  TaskGroup fault(cluster.client);
  fault.Spawn(FailOneDiskDuringALoad(cluster));
  const Result<> loaded = co_await Try(AddDataset(api, "data", 100'000, 60));
  EXPECT_TRUE(loaded.ok()) << loaded.error().what();
}

TEST(Loading, BlocksThatHaveOnlyWaitedGetALastTryToo) {
  const ClusterPlan plan{.machines = 3, .coordinators = 1, .links = {.delay = 10ms}};
  for (int seconds = 0; seconds < 10; ++seconds) {
    EXPECT_EQ(Play(1, plan, std::bind_front(LoadUntilADiskIsBack, seconds * 1s)).violation, "");
  }
}

Task<> PauseTheClientAfterFailures(Duration failing, Cluster& cluster) {
  Process& clock = cluster.etcd.process;
  for (Server* worker : cluster.Workers()) ++worker->disk.read_failures;
  co_await clock.Sleep(failing);
  ++cluster.client.pauses;
  for (Server* worker : cluster.Workers()) --worker->disk.read_failures;
  co_await clock.Sleep(200s);
  --cluster.client.pauses;
}

Task<> LoadThroughAPause(Duration failing, Cluster& cluster, ApiClient& api) {
  cluster.etcd.process.Start(PauseTheClientAfterFailures(failing, cluster));
  const Result<> loaded = co_await Try(AddDataset(api, "data", 100'000, 3));
  EXPECT_THAT(loaded.ok() ? "" : loaded.error().what(),
              testing::Not(testing::HasSubstr("Input/output")));
}

TEST(Loading, ALoadThatWasPausedForMinutesBlamesNoEarlierFault) {
  for (int tenths = 10; tenths < 60; tenths += 2) {
    const Script script = std::bind_front(LoadThroughAPause, tenths * 100ms);
    EXPECT_EQ(Play(tenths, {.machines = 1}, script).violation, "");
  }
}

Task<> LoadBesideAFeud(Cluster& cluster, ApiClient& api) {
  FakeNetwork& victim = cluster.Workers().back()->process.network();
  for (Server* other : cluster.Workers() | std::views::take(3)) {
    victim.Cut(other->process.network());
    other->process.network().Cut(victim);
  }
  const DatasetPlan plan{.records = 3000, .record_bytes_max = 1000, .blocks = 300};
  const Records records(plan);
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = "data", .pool_bytes = 0};
  co_await AddFromSource(api, std::move(options), *source);
}

TEST(Loading, WorkersThatCannotReachEachOtherAreNotAskedToForEveryBlock) {
  const Outcome outcome = Play(1, {.machines = 5, .compute = {.cores = 1}}, LoadBesideAFeud);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_LE(outcome.counts.at("load_retry"), 3);
}

// The one long record takes seconds, and the short ones a moment.
Task<> LoadOverASlowLink(Cluster& cluster, ApiClient& api) {
  const DatasetPlan plan{.records = 200, .record_bytes_max = 10, .giants = 1, .blocks = 20};
  const Records records(plan);
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = "data"};
  co_await AddFromSource(api, std::move(options), *source);
  EXPECT_FALSE(PlacesOf(cluster, kBlocks).empty());
}

TEST(Loading, AShortBlockDoesNotMakeALongOneOverdue) {
  Outcome outcome = Play(1, {.links = {.bytes_per_second = 100'000}}, LoadOverASlowLink);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["load_retry"], 0);
}

// It takes seconds for each block, and minutes for all.
Task<> SlowDownOnceItHasBlocks(Duration call, FakeDisk& disk, Host& host) {
  while (disk.BlobPaths().size() < 5) co_await host.Sleep(100us);
  disk.microseconds_per_call = call / 1us;
}

Task<> LoadBesideASlowDisk(Duration call, Cluster& cluster, ApiClient& api) {
  TaskGroup fault(cluster.client);
  fault.Spawn(SlowDownOnceItHasBlocks(call, cluster.machines[0].workers.front().disk, api.host()));
  co_await AddDataset(api, "data", 1'000'000, 60);
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) EXPECT_GE(machines.size(), 3);
}

TEST(Loading, OneSlowDiskFailsNoLoad) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    for (const Duration call : {700ms, 1200ms}) {
      const Script script = std::bind_front(LoadBesideASlowDisk, call);
      EXPECT_EQ(Play(seed, {.machines = 3}, script).violation, "");
      EXPECT_EQ(Play(seed, {.machines = 4}, script).violation, "");
    }
  }
}

Task<> LoadPartsBesideASlowDisk(Cluster& cluster, ApiClient& api) {
  const DatasetPlan plan{.records = 200, .record_bytes_max = 100, .blocks = 2, .parts = 2};
  const Records records(plan);
  for (uint32_t part = 0; part < 2; ++part) {
    const std::unique_ptr<BatchSource> source = MakeSource(records, plan, part);
    AddOptions options{.dataset = "data", .part = part, .parts = 2};
    co_await AddFromSource(api, std::move(options), *source);
    cluster.machines[0].workers.front().disk.microseconds_per_call = 1200ms / 1us;
  }
}

TEST(Loading, ALoadOfPartsThatNeedsASlowDiskEnds) {
  const std::string violation = Play(1, {.machines = 3}, LoadPartsBesideASlowDisk).violation;
  EXPECT_EQ(violation, "");
}

Task<> AddInTwoParts(ApiClient& api, std::string name) {
  const DatasetPlan plan{.records = 200, .record_bytes_max = 100, .blocks = 2, .parts = 2};
  const Records records(plan);
  for (uint32_t part = 0; part < 2; ++part) {
    const std::unique_ptr<BatchSource> source = MakeSource(records, plan, part);
    AddOptions options{.dataset = name, .part = part, .parts = 2};
    co_await AddFromSource(api, std::move(options), *source);
  }
}

Task<> JoinManyBesideATardyDisk(Cluster& cluster, ApiClient& api) {
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await api.host().Sleep(5s);
  cluster.machines[0].workers.front().disk.microseconds_per_call = 700ms / 1us;
  const Instant began = api.host().Now();
  co_await ForEach(api.host(), 20, 20,
                   [&](size_t number) { return AddInTwoParts(api, fmt::format("d{}", number)); });
  EXPECT_LT(Seconds(api.host().Now() - began), 8);
}

TEST(Loading, JoinsShareTheirTestsOfASlowDisk) {
  EXPECT_EQ(Play(1, {.machines = 5, .coordinators = 1}, JoinManyBesideATardyDisk).violation, "");
}

Task<> LoadBesideAHungDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "first", 10'000, 1);
  ++cluster.machines[0].workers.front().disk.hangs;
  co_await api.host().Sleep(20s);
  co_await AddDataset(api, "data", 1'000'000, 60);
  --cluster.machines[0].workers.front().disk.hangs;
}

TEST(Loading, NoBlockGoesToADiskThatIsKnownToHang) {
  Outcome outcome = Play(1, {.machines = 5}, LoadBesideAHungDisk);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["load_retry"], 0);
}

Task<> LoadAPartFromAWorkersMachine(Cluster& cluster, ApiClient& api) {
  for (Machine& machine : cluster.machines | std::views::drop(1)) {
    if (machine.hardware) machine.hardware->link_in.slowness = 150;
  }
  const DatasetPlan plan{
      .records = 20'000, .record_bytes_max = 200, .blocks = 8, .parts = 5, .compresses = false};
  const Records records(plan);
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = "data", .parts = plan.parts};
  options.is_own_host = [](const std::string& host) { return host == "m0w0"; };
  const Instant began = cluster.client.Now();
  co_await AddFromSource(api, std::move(options), *source);
  EXPECT_GT(cluster.client.Now() - began, 1500ms);
}

TEST(Loading, CopiesOverSlowLinksAreNotJudgedByTheOneThatStays) {
  const ClusterPlan plan{.machines = 5, .hardware = BedNamed("small").cluster.hardware};
  Outcome outcome = Play(1, plan, LoadAPartFromAWorkersMachine);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["load_retry"], 0);
}

// The list of blocks is then on the workers, and not in etcd.
Task<> LoseEtcdOnceTheListIsStored(Cluster& cluster) {
  while (PlacesOf(cluster, "/d-").empty()) co_await cluster.client.Sleep(10us);
  ++cluster.etcd.quorum_losses;
  co_await cluster.client.Sleep(1s);
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
}

Task<> EndALoadInItsLastStep(Cluster& cluster, ApiClient& api) {
  co_await Race(cluster.client, AddDataset(api, "data", 10'000, 1),
                LoseEtcdOnceTheListIsStored(cluster));
  co_await cluster.client.Sleep(1min);
  --cluster.etcd.quorum_losses;
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
  co_await cluster.client.Sleep(15min);
  const std::string listed = (co_await api.Get("/v1/datasets")).at("uploads").dump();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listed, "[]"), "uploading");
}

// Expected to fail, see journal/bugs/loads/load-keeps-its-name.md.
TEST(OpenBug, ALoadThatEndsInItsLastStepFreesItsName) {
  Outcome outcome = Play(1, {.coordinators = 1}, EndALoadInItsLastStep);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_GT(outcome.counts["upload_kept"], 0);
}

Task<> FailTwiceMinutesApart(Cluster& cluster, ApiClient& api) {
  pb::UploadRequest request;
  request.set_parts(1);
  UploadSession session(api, request);
  const Error crash(ErrorKind::kUnavailable, "connection closed");
  Setbacks setbacks(session);
  setbacks.Note(crash);
  co_await cluster.client.Sleep(3min);
  setbacks.NoteProgress();
  EXPECT_NO_THROW(setbacks.Note(crash));
  co_await cluster.client.Sleep(3min);
  EXPECT_THROW(setbacks.Note(crash), Error);
}

TEST(Loading, ProgressBetweenTwoFailuresKeepsALoadGoing) {
  EXPECT_EQ(Play(1, {.machines = 1}, FailTwiceMinutesApart).violation, "");
}

Task<> WakeWithAnExpiredPass(Cluster& cluster, ApiClient& api) {
  pb::UploadRequest request;
  request.set_parts(1);
  UploadSession session(api, request);
  Setbacks setbacks(session);
  setbacks.Note(Error(ErrorKind::kUnavailable, "connection closed"));
  co_await cluster.client.Sleep(3min);
  EXPECT_THAT([&] { setbacks.Note(Error(ErrorKind::kDenied, "the pass has expired")); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("run it again")));
}

TEST(Loading, ALoadThatWasPausedIsNotSaidToBeDenied) {
  EXPECT_EQ(Play(1, {.machines = 1}, WakeWithAnExpiredPass).violation, "");
}

constexpr DatasetPlan kInParts{.records = 800, .record_bytes_max = 100, .blocks = 8, .parts = 8};

Task<> AddPart(ApiClient& api, const Records& records, uint32_t part) {
  const std::unique_ptr<BatchSource> source = MakeSource(records, kInParts, part);
  AddOptions options{.dataset = "data", .part = part, .parts = kInParts.parts};
  co_await AddFromSource(api, std::move(options), *source);
}

// The fault begins when the last part has been recorded. Returns the seconds from its end until
// the parts are joined.
Task<double> JoinThrough(Cluster& cluster, ApiClient& api, Task<> fault) {
  const Records records(kInParts);
  int64_t missing = kInParts.parts;
  Signal recorded;
  cluster.etcd.on_applied = [&](const MetaTransaction& change) {
    missing -= std::ranges::count_if(
        change.puts, [](const auto& put) { return put.key.starts_with(keys::kParts); });
    recorded.NotifyAll();
  };
  TaskGroup loads(cluster.client);
  for (uint32_t part = 0; part < kInParts.parts; ++part) loads.Spawn(AddPart(api, records, part));
  while (missing > 0) co_await recorded.Wait();
  cluster.etcd.on_applied = [](const MetaTransaction&) {};
  co_await std::move(fault);
  EXPECT_GT(loads.running(), 0);
  const Instant calm = cluster.world.now();
  co_await loads.Join();
  co_return Seconds(cluster.world.now() - calm);
}

Task<> LosePowerInAWrite(Cluster& cluster) {
  Server& worker = *cluster.Workers().front();
  co_await worker.CatchChanging(1);
  worker.Halt(true);
  co_await cluster.client.Sleep(1s);
  worker.Resume(true);
}

Task<> JoinThroughALossOfPower(Cluster& cluster, ApiClient& api) {
  EXPECT_LT(co_await JoinThrough(cluster, api, LosePowerInAWrite(cluster)), 5);
}

// Nothing closes the connection on which the coordinator waits for the answer.
TEST(Loading, ADocumentIsSentAgainToAWorkerThatLostPowerWhileStoringIt) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(Play(seed, {.machines = 3, .coordinators = 1}, JoinThroughALossOfPower).violation,
              "");
  }
}

Task<> HangAllDisks(Cluster& cluster) {
  for (Server* worker : cluster.Workers()) ++worker->disk.hangs;
  co_await cluster.client.Sleep(35s);
  for (Server* worker : cluster.Workers()) --worker->disk.hangs;
}

// Each join then waits two seconds for the paused coordinator's mirror.
Task<> JoinThroughHungDisks(Cluster& cluster, ApiClient& api) {
  ++cluster.coordinators.back().process.pauses;
  EXPECT_LT(co_await JoinThrough(cluster, api, HangAllDisks(cluster)), 7);
}

TEST(Loading, AJoinDoesNotWaitForAttemptsThatItsClientsHaveGivenUp) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(Play(seed, {}, JoinThroughHungDisks).violation, "");
  }
}

}  // namespace
}  // namespace eshuf::sim
