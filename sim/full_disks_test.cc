// Disks of a fixed size, which eshuf itself fills. Nobody removes anything or adds space unless the
// test says so, and every job must still commit.
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/record_source.h"
#include "sim/script.h"
#include "sim/simulation.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kDataBytes = 260'000;  // Of the dataset on disk, and about of each epoch.

Scenario JobsOnDisks(uint64_t seed, int jobs, std::vector<uint64_t> disk_bytes) {
  Scenario scenario{
      .cluster = {.machines = static_cast<uint32_t>(disk_bytes.size()),
                  .coordinators = 3,
                  .worker_memory_bytes = 22'000'000,
                  .disk_bytes = std::move(disk_bytes)},
      .datasets = {{.seed = seed, .records = 1000, .record_bytes_max = 500, .blocks = 24}},
      .recovery_max = 60s};
  for (int job = 0; job < jobs; ++job) {
    scenario.jobs.push_back({.datasets = {0}, .seed = std::to_string(job), .submit_after = 1s});
  }
  return scenario;
}

// The same with all sizes so many times as large, so that documents and indexes weigh less.
Scenario ScaledUp(Scenario scenario, uint64_t factor) {
  for (uint64_t& bytes : scenario.cluster.disk_bytes) bytes *= factor;
  scenario.datasets.front().record_bytes_max *= factor;
  return scenario;
}

Fault FaultNamed(std::string_view name, Moment moment, uint64_t aim, Duration lasts = {}) {
  return {.kind = KindNamed(name), .moment = moment, .lasts = lasts, .aim = aim};
}

// Returns how often `event` happened in all.
uint64_t ExpectAllToCommit(uint64_t seeds, const std::string& event, const auto& make_scenario) {
  uint64_t count = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    Outcome outcome = Simulate(make_scenario(seed), seed, false);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    EXPECT_EQ(outcome.counts["job_seen_failed"], 0) << "seed " << seed;
    count += outcome.counts[event];
  }
  return count;
}

// Each disk that is left has room for most of the lost segment, and so together for much more.
Task<> LoseASegmentThatFitsNowhere(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 8'000'000, 200);
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(20s);
  const Places segments = PlacesOf(cluster, "/s-");
  const auto& [path, holders] = *segments.begin();
  const uint64_t bytes =
      cluster.machines[*holders.begin()].workers.front().disk.Durable(path)->bytes.size();
  for (Server* worker : cluster.Workers())
    worker->disk.sizes.insert(worker->disk.UsedBytes() + (bytes * 9 / 10));
  for (const size_t machine : holders) Destroy(cluster.machines[machine]);
  co_await cluster.client.Sleep(120s);
  EXPECT_TRUE(PlacesOf(cluster, "/s-").contains(path));
}

TEST(FullDisks, RoomIsGatheredForALostSegmentThatFitsOnNoDisk) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(Play(seed, {.machines = 12}, LoseASegmentThatFitsNowhere).violation, "");
  }
}

Task<> SubmitAsTheDisksGrow(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 10);
  for (Server* worker : cluster.Workers()) worker->disk.sizes.insert(worker->disk.UsedBytes());
  co_await cluster.client.Sleep(5s);
  EXPECT_TRUE((co_await Try(TimeJob(api, "data", "1"))).Is(ErrorKind::kInvalid));
  for (Server* worker : cluster.Workers()) worker->disk.sizes.clear();
  co_await TimeJob(api, "data", "1");
}

TEST(FullDisks, AJobIsNotRefusedJustAfterTheDisksHaveGrown) {
  EXPECT_EQ(Play(1, {}, SubmitAsTheDisksGrow).violation, "");
}

// The epoch has 21 MB, which is more than any one disk.
TEST(FullDisks, OneBlockIsRepeatedBeyondTheSizeOfADisk) {
  const auto make_scenario = [](uint64_t seed) {
    Scenario scenario = JobsOnDisks(seed, 1, std::vector<uint64_t>(8, 16'000'000));
    scenario.datasets = {{.seed = seed, .records = 30, .record_bytes_max = 2000, .blocks = 1}};
    scenario.jobs.front().repeats = {700'000};
    return scenario;
  };
  EXPECT_EQ(ExpectAllToCommit(2, "job_gives_way", make_scenario), 0);
}

Task<> RepeatUnequalBlocks(Cluster& /*cluster*/, ApiClient& api) {
  for (const uint32_t part : {0, 1}) {
    const DatasetPlan plan =
        part == 0 ? DatasetPlan{.records = 30, .record_bytes_max = 2000}
                  : DatasetPlan{.records = 300, .record_bytes_max = 4, .blocks = 300};
    const Records records(plan);
    const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
    AddOptions options{.dataset = "data", .part = part, .parts = 2};
    co_await AddFromSource(api, std::move(options), *source);
  }
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}, {"repeat", {700}}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  co_await api.host().Sleep(30s);
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("state"), "committed");
}

TEST(FullDisks, OneLargeBlockAmongManySmallOnesIsRepeatedBeyondTheSizeOfADisk) {
  const ClusterPlan plan = JobsOnDisks(1, 0, std::vector<uint64_t>(8, 16'000'000)).cluster;
  EXPECT_EQ(Play(1, plan, RepeatUnequalBlocks).violation, "");
}

// Each epoch, sequel and rebuilt segment is compared with the definition of the order.
TEST(FullDisks, SharingOutABlocksAppearancesChangesNoByte) {
  const auto make_scenario = [](uint64_t seed) {
    Scenario scenario = JobsOnDisks(seed, 1, std::vector<uint64_t>(5, 100'000'000));
    scenario.datasets = {{.seed = seed, .records = 100, .record_bytes_max = 500, .blocks = 2},
                         {.seed = ~seed, .records = 50, .record_bytes_max = 500, .blocks = 1}};
    scenario.jobs = {{.datasets = {0, 1},
                      .seed = "1",
                      .epoch = seed % 3,
                      .spare = false,
                      .repeats = {48'500, 70'000},
                      .holdout = seed % 3 == 0 ? 0U : 200U,
                      .holdout_by_content = seed % 3 == 1,
                      .excluded = seed % 2 * 100}};
    if (seed > 6) {
      scenario.jobs.front().consumed = {2300, 700};
      scenario.jobs.front().stopped_at = 400;
      scenario.jobs.front().sequel_repeats = {60'250, 50'000};
    }
    scenario.faults = {FaultNamed("machine_destroyed", Moment::kCommitApplied, seed)};
    return scenario;
  };
  EXPECT_GT(ExpectAllToCommit(12, "rebuild_done", make_scenario), 0);
}

// The six machines that are left hold the dataset, 31 epochs and little more. The runs of all jobs
// at once would take half as much again.
TEST(FullDisks, ABurstOfJobsAfterTwoMachinesAreLost) {
  EXPECT_GT(ExpectAllToCommit(10, "fault_machine_destroyed",
                              [](uint64_t seed) {
                                Scenario scenario = JobsOnDisks(
                                    seed, 30, std::vector<uint64_t>(8, 76 * kDataBytes / 6));
                                for (const uint64_t aim : {seed, seed + 100}) {
                                  scenario.faults.push_back(
                                      FaultNamed("machine_destroyed", Moment::kSubmitted, aim));
                                }
                                return scenario;
                              }),
            0);
}

// One of the large disks can hold the dataset and all epochs, as it must after two losses.
TEST(FullDisks, MostDisksAreTinyAndThreeAreLarge) {
  EXPECT_GT(ExpectAllToCommit(20, "load_retry",
                              [](uint64_t seed) {
                                std::vector<uint64_t> disks(8, kDataBytes / 5);
                                std::fill_n(disks.begin(), 3, 7 * kDataBytes);
                                return ScaledUp(JobsOnDisks(seed, 5, disks), 4);
                              }),
            0);
}

// The holders of the blocks have no room for their runs.
TEST(FullDisks, AMachineThatJoinsRescuesAFullCluster) {
  ExpectAllToCommit(20, "", [](uint64_t seed) {
    Scenario scenario = JobsOnDisks(seed, 3, std::vector<uint64_t>(4, kDataBytes));
    scenario.cluster.copies = 1;
    scenario.cluster.disk_bytes.assign(4, kDataBytes / 3);
    scenario.cluster.disk_bytes.push_back(6 * kDataBytes);
    scenario.faults = {FaultNamed("machine_joined", Moment::kDatasetConfirmed, seed)};
    return scenario;
  });
}

TEST(FullDisks, JobsThatLoseTheirRoomGiveWayAndResume) {
  EXPECT_GT(ExpectAllToCommit(
                20, "path_job_gave_way",
                [](uint64_t seed) {
                  Scenario scenario =
                      ScaledUp(JobsOnDisks(seed, 8, std::vector<uint64_t>(5, 5 * kDataBytes)), 4);
                  scenario.faults = {FaultNamed("disks_cramped", Moment::kSubmitted, seed, 90s)};
                  return scenario;
                }),
            0);
}

// The epoch is removed, or the next job would wait for the room that is kept to rebuild it.
Task<> ShuffleThrough(Cluster& cluster, size_t coordinator) {
  ApiOptions options = cluster.Api();
  options.urls = {options.urls.at(coordinator)};
  ApiClient api(cluster.client, std::move(options));
  co_await TimeJob(api, "data", std::to_string(coordinator), /*spare=*/false);
  const nlohmann::json listing = co_await api.Get("/v1/jobs");
  const auto is_own = [&](const auto& job) {
    return job.at("seed") == std::to_string(coordinator);
  };
  const std::string id = std::ranges::find_if(listing.at("jobs"), is_own)->at("job");
  const HttpRequest removal{.method = "DELETE", .path = "/v1/jobs/" + id};
  co_await api.Send(removal);
}

// The disks that answer have room for four and a half epochs, and three jobs need six for their
// runs and segments. Each job has a task on a new machine, whose disk hangs before it has a run.
Task<> HangBesideFullDisks(Cluster& cluster, ApiClient& api) {
  constexpr uint64_t kBytes = 6'000'000;
  co_await AddDataset(api, "data", kBytes, 60);
  const std::vector<Server*> workers = cluster.Workers();
  for (Server* worker : workers) {
    worker->disk.sizes.insert(worker->disk.UsedBytes() + (9 * kBytes / 2 / workers.size()));
  }
  Server& newcomer = cluster.machines.back().workers.front();
  newcomer.Resume(false);
  co_await cluster.client.Sleep(1s);
  ++newcomer.disk.hangs;
  const size_t jobs = cluster.coordinators.size();
  const auto shuffle = [&](size_t job) { return ShuffleThrough(cluster, job); };
  co_await Within(cluster.client, 60s, "the jobs", ForEach(cluster.client, jobs, jobs, shuffle));
}

TEST(FullDisks, JobsGiveWayThoughTheyHaveTasksOnAHungDisk) {
  const ClusterPlan plan{.machines = 6, .coordinators = 3, .worker_memory_bytes = 22'000'000};
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Outcome outcome = Play(seed, plan, HangBesideFullDisks);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    EXPECT_GT(outcome.counts["job_gives_way"], 0) << "seed " << seed;
  }
}

Task<> Shuffle(ApiClient& api) { co_await TimeJob(api, "data", "1"); }

Task<> RefuseWritesForLong(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 5);
  for (Server* worker : cluster.Workers()) worker->disk.over_quota = true;
  int give_ways = 0;
  cluster.world.on_logged = [&](std::string_view event) {
    if (event != "job_gives_way" || ++give_ways <= 100) return;
    for (Server* worker : cluster.Workers()) worker->disk.over_quota = false;
  };
  co_await Within(cluster.client, 2h, "the job", Shuffle(api));
  cluster.world.on_logged = nullptr;
  EXPECT_GT(give_ways, 100);
}

TEST(FullDisks, AJobDoesNotFailHoweverOftenItGivesWay) {
  EXPECT_EQ(Play(1, {.machines = 3, .coordinators = 1}, RefuseWritesForLong).violation, "");
}

// One of three machines gets an empty disk with room for documents, but not for a record.
Task<> LackRoomForAThirdCopy(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 600'000, 3, 100'000);
  Server& replaced = cluster.machines[0].workers.front();
  replaced.Halt(false);
  replaced.disk.Replace({});
  replaced.disk.sizes = {80'000};
  replaced.Resume(false);
  co_await cluster.client.Sleep(5s);
  TaskGroup job(cluster.client);
  job.Spawn(Shuffle(api));
  co_await cluster.client.Sleep(10min);
  EXPECT_EQ(job.running(), 1);
  replaced.disk.sizes.clear();
  co_await Within(cluster.client, 60s, "the job", job.Join());
}

TEST(FullDisks, AJobWhoseCopiesDoNotFitWaitsWithoutWorkingAgain) {
  Outcome outcome = Play(1, {.machines = 3}, LackRoomForAThirdCopy);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["job_gives_way"], 1);
}

// Epochs that are committed while their dataset lacks copies get a third one, and those fill the
// disks. The dataset can heal only once they are deleted.
TEST(FullDisks, ExtraCopiesOfEpochsMakeWayForTheirDataset) {
  ExpectAllToCommit(20, "", [](uint64_t seed) {
    Scenario scenario = JobsOnDisks(seed, 10, std::vector<uint64_t>(8, 21 * kDataBytes / 4));
    scenario.faults = {FaultNamed("machines_destroyed_in_blackout", Moment::kSubmitted, seed, 1s)};
    scenario.recovery_max = 150s;
    return scenario;
  });
}

}  // namespace
}  // namespace eshuf::sim
