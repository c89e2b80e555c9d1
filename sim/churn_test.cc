// Machines keep coming and going. `churn_sweep` tries many more rates.
#include "sim/churn.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <iterator>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>

#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"

namespace eshuf::sim {
namespace {

ChurnOutcome ExpectNoLoss(const Churn& churn) {
  ChurnOutcome outcome = PlayChurn(churn);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.blocks_lost, 0);
  return outcome;
}

// The datasets are more than the healer looks at at once.
TEST(Churn, NoticesEveryTwoSecondsLoseNoneOfManyDatasets) {
  const ChurnOutcome outcome = ExpectNoLoss({.notice_gap = 2s,
                                             .length = 50s,
                                             .machines = 6,
                                             .bytes = 10'000'000,
                                             .blocks = 100,
                                             .datasets = 100});
  EXPECT_EQ(outcome.undrained, 0);
}

TEST(Churn, ALossEveryTenSecondsLosesNothing) { ExpectNoLoss({.loss_gap = 10s}); }

TEST(Churn, ALossEveryFiveSecondsLosesNothing) {
  for (const uint64_t seed : {1, 4, 6}) ExpectNoLoss({.loss_gap = 5s, .seed = seed});
}

// The job alone would keep the links full.
TEST(Churn, LossesBesideAJobTakeNoBlock) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    ExpectNoLoss({.loss_gap = 7s, .capacity = 3, .beside_jobs = true, .seed = seed});
  }
}

TEST(Churn, LossesBesideAJobTakeNoBlockAtTwiceTheCapacity) {
  for (const uint64_t seed : {3, 13}) {
    ExpectNoLoss({.loss_gap = 7s, .beside_jobs = true, .seed = seed});
  }
}

// The fullest machines go first, and each new one needs all of its life to get its share.
TEST(Churn, LossesOfTheOldestOrTheWorstMachineTakeNoBlock) {
  for (const Victim victim : {Victim::kOldest, Victim::kWorst}) {
    ExpectNoLoss({.loss_gap = 5s, .victim = victim, .capacity = 2.2});
  }
}

// Expected to fail, see journal/a-standing-queue.md. About one seed in 30 does.
// The search begins at one that does, since it is slow under a sanitizer.
TEST(OpenBug, LossesOfTheWorstMachineTakeNoBlockAtTwiceTheCapacity) {
  size_t lost = 0;
  for (uint64_t seed = 39; seed < 339 && lost == 0; ++seed) {
    lost = PlayChurn({.loss_gap = 5s, .victim = Victim::kWorst, .length = 150s, .seed = seed})
               .blocks_lost;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

// Expected to fail in its second part: a notice also waits for the jobs that are running.
TEST(OpenBug, NoticesBesideAJobLoseNothingAndEndInTime) {
  const ChurnOutcome outcome = ExpectNoLoss({.notice_gap = 2s, .length = 60s, .beside_jobs = true});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome.undrained, 0), "undrained");
}

// Expected to fail, see journal/notices-beside-jobs.md. Full links would end the job in 110 s.
TEST(OpenBug, AJobEndsWhileNoticesTakeHalfOfTheLinks) {
  const ChurnOutcome outcome = ExpectNoLoss({.notice_gap = 10s,
                                             .length = 240s,
                                             .machines = 24,
                                             .bytes = 48'000'000,
                                             .blocks = 800,
                                             .beside_jobs = true});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(outcome.epochs, 0), "epochs");
}

// Expected to fail, see journal/bugs/healing/worst-losses-beside-a-job.md.
TEST(OpenBug, LossesOfTheWorstMachineBesideAJobTakeNoBlockAtTwiceTheCapacity) {
  double risk = 0;
  for (uint64_t seed = 1; seed <= 40 && risk == 0; ++seed) {
    risk = PlayChurn({.loss_gap = 3s, .victim = Victim::kWorst, .beside_jobs = true, .seed = seed})
               .risk;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(risk, 0), "risk");
}

// Most of the notices run out.
TEST(Churn, NoticesBesideAJobLoseNothingWhileTheyTakeThreeFifthsOfTheLinks) {
  ExpectNoLoss({.notice_gap = 10s,
                .length = 330s,
                .machines = 24,
                .bytes = 48'000'000,
                .blocks = 800,
                .capacity = 1.67,
                .beside_jobs = true});
}

TEST(Churn, NoticesBesideLossesLoseNothing) {
  ExpectNoLoss({.notice_gap = 5s, .loss_gap = 11s, .length = 90s});
}

TEST(Churn, DrainsEndAndMachinesAreForgottenWhileOthersJoinAndLeave) {
  const ChurnOutcome outcome = ExpectNoLoss({.notice_gap = 2s, .join_gap = 3s, .length = 100s});
  EXPECT_EQ(outcome.undrained, 0);
  EXPECT_GE(outcome.drained, 40);
  EXPECT_GE(outcome.forgotten, 10);
}

Task<> ShuffleForEver(ApiClient& api, std::string run) {
  for (int epoch = 0;; ++epoch) co_await TimeJob(api, "data", run + std::to_string(epoch));
}

// The epochs come faster than their spares.
Task<> DrainBesideLargeJobs(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 24'000'000, 200);
  TaskGroup runs(cluster.client);
  for (const char* run : {"a", "b"}) runs.Spawn(ShuffleForEver(api, run));
  co_await cluster.client.Sleep(40s);
  Machine& machine = cluster.machines.front();
  co_await SetDraining(cluster, machine, true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, machine, 150s));
  const nlohmann::json report = co_await api.Get("/v1/healing");
  EXPECT_GT(report.at("copies_missing"), 0);
  Destroy(cluster, 0);
  EXPECT_EQ(FewestCopies(cluster), 3);
}

TEST(Churn, ADrainEndsWhileOtherEpochsLackTheirSpares) {
  EXPECT_EQ(Play(1, SlowLinks(), DrainBesideLargeJobs).violation, "");
}

Task<> Shuffle(ApiClient& api) { co_await TimeJob(api, "data", "1"); }

size_t LastCopies(const Cluster& cluster) {
  const auto is_last = [](const auto& block) { return block.second.size() == 1; };
  return std::ranges::count_if(PlacesOf(cluster, kBlocks), is_last);
}

constexpr uint64_t kRescueLinkBytesPerSecond = 80'000;

// One machine is left with the last copy of every block, and with the runs of a job.
Task<> LoseTwoInTurn(bool restarts_coordinators, Cluster& cluster, ApiClient& api) {
  constexpr uint64_t kBytes = 12'000'000;
  co_await AddDataset(api, "data", kBytes, 200);
  const size_t block_bytes = kBytes / PlacesOf(cluster, kBlocks).size();
  TaskGroup job(cluster.client);
  job.Spawn(Shuffle(api));
  for (size_t machine = 0; machine < 2; ++machine) {
    co_await cluster.client.Sleep(7s);
    Destroy(cluster, machine);
    cluster.AddMachine();
  }
  co_await cluster.client.Sleep(10s);
  if (restarts_coordinators) RestartCoordinators(cluster);
  co_await cluster.client.Sleep(20s);  // The open pulls end.
  const size_t before = LastCopies(cluster);
  co_await cluster.client.Sleep(60s);
  EXPECT_GT((before - LastCopies(cluster)) * block_bytes, 60 * kRescueLinkBytesPerSecond * 8 / 10);
  co_await job.Join();
}

TEST(Churn, LastCopiesTakeTheirHoldersLinkFromALargeJob) {
  const ClusterPlan plan = SlowLinks(3, kRescueLinkBytesPerSecond);
  for (const bool restarts : {false, true}) {
    EXPECT_EQ(Play(1, plan, std::bind_front(LoseTwoInTurn, restarts)).violation, "");
  }
}

// Runs until it is cancelled. A job may wait for a restart, but not for the healer's copies.
Task<> ExpectNoPause(Cluster& cluster, ApiClient& api) {
  nlohmann::json seen;
  Instant moved = cluster.world.now();
  while (true) {
    co_await cluster.client.Sleep(500ms);
    nlohmann::json progress;
    const nlohmann::json listed = co_await api.Get("/v1/jobs");
    for (const nlohmann::json& job : listed.at("jobs")) {
      if (job.at("state") == "committed") continue;
      const std::string path = "/v1/jobs/" + job.at("job").get<std::string>();
      const nlohmann::json status = co_await api.Get(path);
      EXPECT_THAT(status.value("waiting_for", ""), testing::Not(testing::HasSubstr("healer")));
      progress[path] = status.value("progress", 0.0);
    }
    if (std::exchange(seen, progress) != progress) moved = cluster.world.now();
    EXPECT_LT(Seconds(cluster.world.now() - moved), Seconds(kRestartMax / 4));
  }
}

Task<> RestartEachAndLoseOne(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 24'000'000, 200);
  TaskGroup jobs(cluster.client);
  jobs.Spawn(ShuffleForEver(api, "a"));
  jobs.Spawn(ExpectNoPause(cluster, api));
  for (size_t machine = 0; machine < 4; ++machine) {
    WorkerOn(cluster, machine).Halt(/*power_lost=*/false);
    co_await cluster.client.Sleep(5s);
    WorkerOn(cluster, machine).Resume(/*power_lost=*/false);
    co_await cluster.client.Sleep(2s);
  }
  Destroy(cluster, 4);
  const size_t jobs_before = (co_await api.Get("/v1/jobs")).at("jobs").size();
  co_await cluster.client.Sleep(2 * kRestartMax);
  EXPECT_EQ(FewestCopies(cluster), 3);
  EXPECT_GT((co_await api.Get("/v1/jobs")).at("jobs").size(), jobs_before + 1);
}

TEST(Churn, RestartsAndOneLossPauseNoJob) {
  EXPECT_EQ(Play(1, SlowLinks(), RestartEachAndLoseOne).violation, "");
}

size_t CopiesFromMachine(const Cluster& cluster, size_t first) {
  size_t copies = 0;
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    copies += std::distance(machines.lower_bound(first), machines.end());
  }
  return copies;
}

Task<> GrowBesideLargeJobs(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 24'000'000, 200);
  TaskGroup runs(cluster.client);
  for (const char* run : {"a", "b", "c"}) runs.Spawn(ShuffleForEver(api, run));
  co_await cluster.client.Sleep(3s);
  const size_t before = cluster.machines.size();
  for (size_t added = 0; added < before / 2; ++added) cluster.AddMachine();
  co_await cluster.client.Sleep(30s);
  EXPECT_EQ(CopiesFromMachine(cluster, before), 0);
  runs.Cancel();
  // Spares could give the new machines their share, and no block would then have to move.
  co_await RemoveEpochs(api);
  for (int waits = 0; waits < 60 && CopiesFromMachine(cluster, before) < 100; ++waits) {
    co_await cluster.client.Sleep(10s);
  }
  EXPECT_GE(CopiesFromMachine(cluster, before), 100);
}

TEST(Churn, EveningOutWaitsForLargeJobs) {
  EXPECT_EQ(Play(1, SlowLinks(), GrowBesideLargeJobs).violation, "");
}

constexpr uint64_t kEpochBytes = 24'000'000;

Task<> CountSparesBesideJobs(uint64_t& bytes_missing, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kEpochBytes, 200);
  TaskGroup runs(cluster.client);
  for (const char* run : {"a", "b"}) runs.Spawn(ShuffleForEver(api, run));
  co_await cluster.client.Sleep(150s);
  bytes_missing = (co_await api.Get("/v1/healing")).at("bytes_missing");
}

TEST(Churn, SparesKeepUpWithEpochsThatFollowEachOther) {
  uint64_t bytes_missing = 0;
  const Script script = std::bind_front(CountSparesBesideJobs, std::ref(bytes_missing));
  EXPECT_EQ(Play(1, SlowLinks(), script).violation, "");
  EXPECT_LT(bytes_missing, 3 * kEpochBytes);
}

}  // namespace
}  // namespace eshuf::sim
