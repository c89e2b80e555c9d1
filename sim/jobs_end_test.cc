// A job or a rebuild whose input is intact comes to its end.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/read/job.h"
#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr uint64_t kSmallWorkerBytes = 19'500'000;

void PlaySeeds(uint64_t seeds, const ClusterPlan& plan, const Script& script) {
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(Play(seed, plan, script).violation, "");
  }
}

Server& WorkerOn(Cluster& cluster, size_t machine) {
  return cluster.machines[machine].workers.front();
}

Task<std::string> Submit(ApiClient& api, std::string seed, size_t times = 1) {
  const json request{{"datasets", std::vector<std::string>(times, "data")},
                     {"seed", std::move(seed)},
                     {"spare", false}};
  co_return (co_await api.Post("/v1/jobs", request)).at("job");
}

// Returns the job's state once it has ended, with its error, or else after that long.
Task<std::string> EndOf(ApiClient& api, std::string job, Duration timeout = 300s) {
  for (const Instant last = api.host().Now() + timeout;; co_await api.host().Sleep(500ms)) {
    const json status = co_await api.Get("/v1/jobs/" + job);
    const std::string state = status.at("state");
    if (state == "failed") co_return "failed: " + status.at("error").get<std::string>();
    if (state == "committed" || api.host().Now() >= last) co_return state;
  }
}

// The reader checks the bytes against the manifest.
Task<> Read(ApiClient& api, std::string job) {
  const auto reader = co_await JobReader::Open(api, std::move(job), {});
  co_await reader->ReadShards(0, reader->layout().shards(),
                              [](std::string_view) -> Task<> { co_return; });
}

void Pause(Cluster& cluster, const std::set<size_t>& machines, int pauses) {
  for (const size_t machine : machines) WorkerOn(cluster, machine).process.pauses += pauses;
}

// Returns the holders of two blocks that have none in common. Each coordinator knows the dataset.
Task<std::pair<std::set<size_t>, std::set<size_t>>> AddBlocksThatLieApart(Cluster& cluster,
                                                                          ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await TimeJob(api, "data", "first", false);
  const Places places = PlacesOf(cluster, kBlocks);
  for (const std::set<size_t>& one : std::views::values(places)) {
    for (const std::set<size_t>& other : std::views::values(places)) {
      if (std::ranges::find_first_of(one, other) == one.end()) co_return {one, other};
    }
  }
  throw Error(ErrorKind::kNotFound, "no two blocks lie apart");
}

Task<> RebootOneGroupAfterAnother(Cluster& cluster, ApiClient& api) {
  const auto [first, second] = co_await AddBlocksThatLieApart(cluster, api);
  Pause(cluster, first, 1);
  const std::string job = co_await Submit(api, "1");
  co_await api.host().Sleep(55s);
  Pause(cluster, second, 1);
  co_await api.host().Sleep(5s);
  Pause(cluster, first, -1);
  co_await api.host().Sleep(50s);
  Pause(cluster, second, -1);
  EXPECT_EQ(co_await EndOf(api, job), "committed");
}

TEST(JobsEnd, EachBlockHasItsOwnClock) {
  PlaySeeds(3, {.machines = 6, .coordinators = 1}, RebootOneGroupAfterAnother);
}

// Slow disks keep the job from making all its runs between the outages.
Task<> PauseAllTwice(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 12);
  co_await TimeJob(api, "data", "first", false);
  for (Server* worker : cluster.Workers()) worker->disk.microseconds_per_call = 5'000'000;
  const std::string job = co_await Submit(api, "1", 50);
  for (const Duration calm : {2s, 80s}) {
    co_await api.host().Sleep(calm);
    EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("phase"), "partitioning");
    Pause(cluster, {0, 1, 2}, 1);
    co_await api.host().Sleep(12s);
    Pause(cluster, {0, 1, 2}, -1);
  }
  for (Server* worker : cluster.Workers()) worker->disk.microseconds_per_call = 0;
  EXPECT_EQ(co_await EndOf(api, job, 3000s), "committed");
}

TEST(JobsEnd, TwoShortOutagesDoNotAddUp) {
  PlaySeeds(3, {.machines = 3, .coordinators = 1}, PauseAllTwice);
}

Task<std::string> WaitingFor(ApiClient& api, std::string job) {
  co_return (co_await api.Get("/v1/jobs/" + job)).value("waiting_for", "");
}

// Far more jobs wait than the window holds. With `forgetful` the coordinator restarts meanwhile.
Task<> StayAway(Cluster& cluster, ApiClient& api, std::set<size_t> away, bool forgetful) {
  Pause(cluster, away, 1);
  std::vector<std::string> jobs;
  for (int seed = 0; seed < 40; ++seed) {
    if (forgetful && seed % 20 == 0) {
      cluster.coordinators.front().Halt(false);
      cluster.coordinators.front().Resume(false);
    }
    jobs.push_back(co_await Submit(api, std::to_string(seed)));
  }
  co_await api.host().Sleep(20s);
  co_await AddDataset(api, "other", 200'000, 4);
  const json request{{"datasets", {"other"}}, {"seed", "1"}};
  const std::string other = (co_await api.Post("/v1/jobs", request)).at("job");
  EXPECT_EQ(co_await EndOf(api, other, 60s), "committed");
  co_await api.host().Sleep(700s);
  for (const std::string& job : jobs) {
    EXPECT_EQ(co_await EndOf(api, job, 0s), "running");
    EXPECT_THAT(co_await WaitingFor(api, job), HasSubstr("a worker that holds the "));
    EXPECT_LE((co_await api.Get("/v1/jobs/" + job)).at("attempts"), 3);
  }
  Pause(cluster, away, -1);
  for (const std::string& job : jobs) EXPECT_EQ(co_await EndOf(api, job), "committed");
  co_await Read(api, jobs.front());
}

Task<> KeepABlockAway(Cluster& cluster, ApiClient& api) {
  co_await StayAway(cluster, api, (co_await AddBlocksThatLieApart(cluster, api)).first, false);
}

TEST(JobsEnd, ALongOutageIsNotTakenForALoss) {
  PlaySeeds(2, {.machines = 7, .coordinators = 1}, KeepABlockAway);
}

Task<> KeepTheIndexAway(Cluster& cluster, ApiClient& api) {
  ++cluster.coordinators.front().disk.write_bans;  // So that it has no copy.
  co_await AddDataset(api, "data", 200'000, 40);
  const json dataset = co_await api.Get("/v1/datasets/data");
  co_await api.host().Sleep(60s);  // Until the documents of its parts are deleted.
  const Places places = PlacesOf(cluster, dataset.at("id").get<std::string>() + "/d-");
  EXPECT_EQ(places.size(), 1);
  co_await StayAway(cluster, api, places.begin()->second, true);
}

TEST(JobsEnd, JobsWaitForTheHoldersOfAnIndex) {
  PlaySeeds(2, {.machines = 7, .coordinators = 1}, KeepTheIndexAway);
}

Task<> LoseTheHoldersThatAreAwaited(Cluster& cluster, ApiClient& api) {
  const std::set<size_t> away = (co_await AddBlocksThatLieApart(cluster, api)).first;
  for (const size_t machine : away) WorkerOn(cluster, machine).Halt(true);
  const std::string job = co_await Submit(api, "1");
  EXPECT_EQ(co_await EndOf(api, job), "running");
  for (const size_t machine : away) {
    const std::string name = WorkerOn(cluster, machine).process.name();
    EXPECT_THAT(co_await WaitingFor(api, job), HasSubstr(name));
  }
  for (const size_t machine : away) {
    const std::string name = WorkerOn(cluster, machine).process.name();
    const HttpRequest drain{.method = "PUT", .path = "/v1/workers/" + name + "/drain"};
    co_await api.SendForJson(drain);
  }
  EXPECT_THAT(co_await EndOf(api, job), HasSubstr("add the dataset again"));
}

TEST(JobsEnd, AJobFailsOnceTheHoldersThatItAwaitsAreDrained) {
  PlaySeeds(2, {.machines = 7, .coordinators = 1}, LoseTheHoldersThatAreAwaited);
}

Task<> FailReadsForMinutes(std::string& end, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 5);
  co_await TimeJob(api, "data", "first", false);
  for (Server* worker : cluster.Workers()) ++worker->disk.read_failures;
  const std::string job = co_await Submit(api, "1");
  co_await api.host().Sleep(150s);
  for (Server* worker : cluster.Workers()) --worker->disk.read_failures;
  end = co_await EndOf(api, job);
}

TEST(JobsEnd, AJobOutlastsMinutesOfReadErrors) {
  std::string end;
  PlaySeeds(1, {.coordinators = 1}, std::bind_front(FailReadsForMinutes, std::ref(end)));
  EXPECT_EQ(end, "committed");
}

Task<> FailReadsForGood(Cluster& cluster, ApiClient& api) {
  co_await AddBlocksThatLieApart(cluster, api);
  const std::string committed = co_await Submit(api, "0");
  EXPECT_EQ(co_await EndOf(api, committed), "committed");
  // All holders of a block, one of which also has the only copy of a segment.
  const size_t with_segment = *PlacesOf(cluster, committed + "/s-").begin()->second.begin();
  std::set<size_t> failing;
  for (const auto& [block, holders] : PlacesOf(cluster, kBlocks)) {
    if (holders.contains(with_segment)) failing = holders;
  }
  for (const size_t machine : failing) ++WorkerOn(cluster, machine).disk.read_failures;
  const std::string job = co_await Submit(api, "1");
  EXPECT_EQ(co_await EndOf(api, job), "running");
  EXPECT_THAT(co_await WaitingFor(api, job), HasSubstr("its disk fails"));
  const Result<> read = co_await Try(Within(api.host(), 600s, "the read", Read(api, committed)));
  EXPECT_THAT(read.ok() ? "" : read.error().what(), HasSubstr("gave up"));
  for (const size_t machine : failing)
    co_await SetDraining(cluster, cluster.machines[machine], true);
  EXPECT_THAT(co_await EndOf(api, job), HasSubstr("add the dataset again"));
}

TEST(JobsEnd, AJobWaitsForFailedDisksUntilTheirWorkersAreDrained) {
  PlaySeeds(2, {.machines = 7, .coordinators = 1}, FailReadsForGood);
}

Task<> RebootDrainingHolders(std::string& end, Cluster& cluster, ApiClient& api) {
  const std::set<size_t> away = (co_await AddBlocksThatLieApart(cluster, api)).first;
  for (const size_t machine : away) WorkerOn(cluster, machine).Halt(false);
  for (const size_t machine : away) co_await SetDraining(cluster, cluster.machines[machine], true);
  const std::string job = co_await Submit(api, "1");
  co_await api.host().Sleep(150s);
  for (const size_t machine : away) WorkerOn(cluster, machine).Resume(false);
  end = co_await EndOf(api, job);
}

TEST(JobsEnd, AJobOutlastsALongRebootOfHoldersThatAreBeingDrained) {
  std::string end;
  PlaySeeds(1, {.machines = 7, .coordinators = 1},
            std::bind_front(RebootDrainingHolders, std::ref(end)));
  EXPECT_EQ(end, "committed");
}

// The rebuild begins before the holder counts as silent, and so waits for it.
Task<> ReadWhileADrainingHolderReboots(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const std::string job = co_await Submit(api, "1");
  EXPECT_EQ(co_await EndOf(api, job), "committed");
  co_await Read(api, job);
  const size_t holder = *PlacesOf(cluster, job + "/s-").begin()->second.begin();
  co_await SetDraining(cluster, cluster.machines[holder], true);
  WorkerOn(cluster, holder).Halt(false);
  for (const Instant back = api.host().Now() + 200s; api.host().Now() < back;) {
    const Result<> read = co_await Try(Read(api, job));
    if (!read.Is(ErrorKind::kUnavailable)) read.ThrowIfFailed();
    EXPECT_FALSE(read.ok());
  }
  WorkerOn(cluster, holder).Resume(false);
  co_await Read(api, job);
}

TEST(JobsEnd, AReadIsNotToldOfALossWhileADrainingHolderReboots) {
  PlaySeeds(2, {.machines = 5, .coordinators = 1, .copies = 1}, ReadWhileADrainingHolderReboots);
}

void RestartWith(Cluster& cluster, size_t machine, uint64_t memory_bytes) {
  cluster.machines[machine].memory_bytes = memory_bytes;
  WorkerOn(cluster, machine).Halt(false);
  WorkerOn(cluster, machine).Resume(false);
}

void Destroy(Cluster& cluster, size_t machine) {
  WorkerOn(cluster, machine).Halt(true);
  cluster.machines[machine].present = false;
}

ClusterPlan LargeWorkers() { return {.machines = 3, .worker_memory_bytes = 400'000'000}; }

// The keys of one segment's records would fill a small worker several times.
Task<> AddShortRecords(ApiClient& api) { return AddDataset(api, "data", 3'000'000, 6, 8); }

Task<> RebuildWithLessMemory(Cluster& cluster, ApiClient& api) {
  co_await AddShortRecords(api);
  const std::string job = co_await Submit(api, "1");
  EXPECT_EQ(co_await EndOf(api, job), "committed");
  const size_t holder = *PlacesOf(cluster, job + "/s-").begin()->second.begin();
  for (size_t machine = 0; machine < 3; ++machine) RestartWith(cluster, machine, kSmallWorkerBytes);
  Destroy(cluster, holder);
  co_await Read(api, job);
}

TEST(JobsEnd, SmallerWorkersRebuildAnEpoch) { PlaySeeds(2, LargeWorkers(), RebuildWithLessMemory); }

Task<> LowerTheMemoryDuringAJob(Cluster& cluster, ApiClient& api) {
  co_await AddShortRecords(api);
  for (Server* worker : cluster.Workers()) ++worker->disk.hangs;
  const std::string job = co_await Submit(api, "1");
  co_await api.host().Sleep(1s);
  for (size_t machine = 0; machine < 3; ++machine) {
    --WorkerOn(cluster, machine).disk.hangs;
    RestartWith(cluster, machine, kSmallWorkerBytes);
  }
  EXPECT_EQ(co_await EndOf(api, job), "committed");
  co_await Read(api, job);
}

TEST(JobsEnd, AJobGoesOnWithLessMemory) { PlaySeeds(2, LargeWorkers(), LowerTheMemoryDuringAJob); }

Task<> HangHalfOfTheDisks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 2'000'000, 200);
  for (size_t machine = 0; machine < 5; ++machine) ++WorkerOn(cluster, machine).disk.hangs;
  const std::string job = co_await Submit(api, "1");
  co_await api.host().Sleep(20s);
  for (int look = 0; look < 20; ++look) {
    const nlohmann::json status = co_await api.Get("/v1/jobs/" + job);
    EXPECT_NE(status.value("waiting_for", ""), "") << status;
    co_await api.host().Sleep(1s);
  }
  for (size_t machine = 0; machine < 5; ++machine) --WorkerOn(cluster, machine).disk.hangs;
  EXPECT_EQ(co_await EndOf(api, job), "committed");
}

TEST(JobsEnd, AJobSaysWhatItWaitsForWhileHalfOfTheDisksHang) {
  PlaySeeds(2, {.machines = 10}, HangHalfOfTheDisks);
}

// The small worker has a copy of every block.
Task<> ShuffleLongRecordsBesideASmallWorker(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 36'000'000, 9, 4'000'000);
  RestartWith(cluster, 0, kSmallWorkerBytes);
  co_await api.host().Sleep(5s);
  const std::string job = co_await Submit(api, "1");
  EXPECT_EQ(co_await EndOf(api, job), "committed");
  co_await Read(api, job);
}

TEST(JobsEnd, LargerWorkersTakeTheRecordsThatASmallOneCannotHold) {
  PlaySeeds(2, LargeWorkers(), ShuffleLongRecordsBesideASmallWorker);
}

// The job's own copies would fit on the other two, but its document needs all three machines.
Task<> FillOneDiskOfThree(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 12);
  FakeDisk& disk = WorkerOn(cluster, 0).disk;
  ++disk.fillers;
  co_await api.host().Sleep(3s);
  const std::string job = co_await Submit(api, "1");
  EXPECT_EQ(co_await EndOf(api, job, 1500s), "queued");
  const json status = co_await api.Get("/v1/jobs/" + job);
  EXPECT_THAT(status.value("waiting_for", ""), HasSubstr("disk space"));
  EXPECT_EQ(status.value("attempts", 0), 0);
  --disk.fillers;
  EXPECT_EQ(co_await EndOf(api, job), "committed");
}

TEST(JobsEnd, AJobWaitsInLineWhileItsDocumentHasNoRoom) {
  PlaySeeds(2, {.machines = 3}, FillOneDiskOfThree);
}

Task<> ShuffleWithOneRoomyDisk(Cluster& cluster, ApiClient& api, size_t roomy) {
  co_await AddDataset(api, "data", 200'000, 12);
  for (size_t index = 0; Server * worker : cluster.Workers()) {
    worker->disk.device = index;
    worker->disk.fillers = index++ == roomy ? 0 : 1;
  }
  co_await api.host().Sleep(3s);
  EXPECT_EQ(co_await EndOf(api, co_await Submit(api, "1")), "committed");
}

// Only four workers of the host get tasks at a time, and whichever those are may be full.
TEST(JobsEnd, AFullWorkerLeavesItsPlaceToANeighbour) {
  for (size_t roomy = 0; roomy < 6; ++roomy) {
    const auto fill_the_others = [roomy](Cluster& cluster, ApiClient& api) {
      return ShuffleWithOneRoomyDisk(cluster, api, roomy);
    };
    PlaySeeds(1, {.machines = 1, .workers_per_machine = 6, .host_cores = 4}, fill_the_others);
  }
}

// The coordinator starts again beside the one machine whose disk is far too small for the job.
Task<> SubmitBeforeMostMachinesAreBack(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 12);
  co_await api.host().Sleep(10s);
  Pause(cluster, {1, 2, 3}, 1);
  cluster.coordinators.front().Halt(false);
  cluster.coordinators.front().Resume(false);
  co_await api.host().Sleep(5s);
  const std::string job = co_await Submit(api, "1", 50);
  Pause(cluster, {1, 2, 3}, -1);
  EXPECT_EQ(co_await EndOf(api, job), "committed");
}

TEST(JobsEnd, DisksThatHaveNotBeenHeardOfMayHoldAJob) {
  PlaySeeds(2, {.machines = 4, .coordinators = 1, .disk_bytes = {2'000'000}},
            SubmitBeforeMostMachinesAreBack);
}

// The workers remember the job's later drivers, of which the backup knows nothing.
Task<> RestoreAJobThatWasTakenOverSince(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 12);
  for (Server* worker : cluster.Workers()) worker->disk.microseconds_per_call = 1'000'000;
  const std::string job = co_await Submit(api, "1", 50);
  co_await api.host().Sleep(1s);
  const auto earlier = cluster.etcd.store;
  Server& coordinator = cluster.coordinators.front();
  for (int attempts = 2; attempts <= 4; ++attempts) {
    coordinator.Halt(false);
    coordinator.Resume(false);
    while ((co_await api.Get("/v1/jobs/" + job)).at("attempts") < attempts) {
      co_await api.host().Sleep(100ms);
    }
    co_await api.host().Sleep(8s);
  }
  EXPECT_EQ(co_await EndOf(api, job, 0s), "running");
  coordinator.Halt(false);
  cluster.etcd.store = earlier;
  for (Server* worker : cluster.Workers()) worker->disk.microseconds_per_call = 0;
  coordinator.Resume(false);
  EXPECT_EQ(co_await EndOf(api, job, 80s), "committed");
}

TEST(JobsEnd, AJobFromOlderMetadataGetsPastWhatWorkersRemember) {
  PlaySeeds(2, {.machines = 3, .coordinators = 1}, RestoreAJobThatWasTakenOverSince);
}

// Each holder needs many seconds to say where the shards end, whichever worker it is.
Task<> CutManyShardsOnSlowDisks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 3, 100);
  for (Server* worker : cluster.Workers()) worker->disk.microseconds_per_call = 20'000;
  const json request{{"datasets", {"data"}}, {"seed", "1"}, {"shards", 1000}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  EXPECT_EQ(co_await EndOf(api, job), "committed");
}

TEST(JobsEnd, SlowDisksGetTheTimeToFindWhereShardsEnd) {
  PlaySeeds(2, {.machines = 3}, CutManyShardsOnSlowDisks);
}

// A task's list of blocks takes longer to arrive than an answer may, and a pull takes minutes.
Task<> ShuffleOverSlowLinks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 250'000, 20, 250);
  const std::string job = co_await Submit(api, "1", 192);
  EXPECT_EQ(co_await EndOf(api, job), "committed");
  const size_t holder = *PlacesOf(cluster, job + "/s-").begin()->second.begin();
  cluster.board.speeds.bytes_per_second = 20'000;
  Destroy(cluster, holder);
  const Instant last = api.host().Now() + 1h;
  const size_t left = PlacesOf(cluster, job + "/s-").size();
  while (PlacesOf(cluster, job + "/s-").size() == left && api.host().Now() < last) {
    co_await api.host().Sleep(10s);
  }
  EXPECT_LT(api.host().Now(), last);
}

TEST(JobsEnd, ARebuildEndsOnVerySlowLinks) {
  PlaySeeds(1, {.machines = 4, .worker_memory_bytes = 400'000'000}, ShuffleOverSlowLinks);
}

// Each restart outdates the healer's report.
Task<> AskForHealthBesideALargeJob(Cluster& cluster, ApiClient& api) {
  Host& host = cluster.client;
  co_await AddDataset(api, "data", 12'000'000, 100);
  for (Machine& machine : cluster.machines) machine.workers.front().process.slowness = 1000;
  const std::string job = co_await Submit(api, "seed");
  bool told_at_once = false;
  for (int restarts = 0; restarts < 20 && !told_at_once; ++restarts) {
    WorkerOn(cluster, 1).Halt(false);
    WorkerOn(cluster, 1).Resume(false);
    for (int looks = 0; looks < 5; ++looks) {
      co_await host.Sleep(100ms);
      const Instant asked = host.Now();
      const std::string problems = (co_await api.Get("/v1/health")).at("problems").dump();
      told_at_once |=
          problems.find("not been checked") != std::string::npos && host.Now() - asked < 1s;
    }
  }
  EXPECT_TRUE(told_at_once);
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("state"), "running");
}

TEST(JobsEnd, HealthDoesNotWaitForTheHealerBesideALargeJob) {
  PlaySeeds(3, {}, AskForHealthBesideALargeJob);
}

}  // namespace
}  // namespace eshuf::sim
