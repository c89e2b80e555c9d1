// Troubles that drawn seeds meet too rarely. Each is tried with many choices of victims and delays.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "sim/simulation.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

void ExpectJobsToEndBesideAFeud(uint64_t records, uint64_t blocks, Duration within) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const Scenario scenario{
        .cluster = {.workers_per_machine = 2, .worker_memory_bytes = 22'000'000},
        .datasets = {{.seed = seed, .records = records, .record_bytes_max = 500, .blocks = blocks}},
        .jobs = {{.datasets = {0}, .seed = "1", .submit_after = 1s}},
        .faults = {{.kind = KindNamed("machine_feuding_for_good"),
                    .moment = Moment::kDatasetConfirmed,
                    .aim = seed}},
        .recovery_max = within};
    const Outcome outcome = Simulate(scenario, seed, false);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    EXPECT_TRUE(outcome.counts.contains("fault_machine_feuding_for_good"));
  }
}

// On five machines most blocks have a copy on the one at fault, and on some of its foes.
TEST(Scenario, AJobFindsItsWayRoundAMachineThatReachesOnlyHalfOfTheOthers) {
  ExpectJobsToEndBesideAFeud(750, 13, 20s);
}

// Its puller has no other pull to compare a stuck one with.
TEST(Scenario, SoDoesAJobOfOneBlock) { ExpectJobsToEndBesideAFeud(10, 1, 30s); }

// Five machines make ten pairs, and thirty draws hit nearly all. The dataset is removed in half of
// the runs, and lasts only because the epoch needs it.
void ExpectNoLossAtTheCommit(std::string_view fault, uint64_t strikes) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const Scenario scenario{
        .cluster = {.worker_memory_bytes = 19'500'000},
        .datasets = {{.seed = seed,
                      .records = 20'000,
                      .record_bytes_max = 500,
                      .blocks = 20,
                      .removed_early = seed % 2 == 0}},
        .jobs = {{.datasets = {0}, .seed = "1", .epoch = seed % 3, .shards = 3}},
        .faults = {{.kind = KindNamed(fault),
                    .moment = Moment::kCommitApplied,
                    .lasts = 3s,
                    .aim = seed}}};
    const Outcome outcome = Simulate(scenario, seed, false);
    ASSERT_EQ(outcome.violation, "") << "seed " << seed;
    EXPECT_EQ(outcome.counts.at("fault_" + std::string(fault)), strikes);
    EXPECT_FALSE(outcome.counts.contains("path_losses_beyond_promise"));
    EXPECT_TRUE(outcome.counts.contains("path_commit_on_one_copy"));
    EXPECT_TRUE(outcome.counts.contains("rebuild_done"));
  }
}

TEST(Scenario, AnyTwoMachinesMayBeDestroyedAtTheInstantOfACommit) {
  ExpectNoLossAtTheCommit("machines_destroyed", 2);
}

TEST(Scenario, AlsoWhileAllOthersLosePower) {
  ExpectNoLossAtTheCommit("machines_destroyed_in_blackout", 3);
}

// The job is done sooner than the healer, which copies the many blocks one round trip at a time.
TEST(Scenario, AnEpochOfADatasetThatIsShortOfCopiesSurvivesTwoMoreLossesByItself) {
  const Scenario scenario{
      .cluster = {.links = {.delay = 10ms}},
      .datasets = {{.records = 1000, .record_bytes_max = 100, .blocks = 500}},
      .jobs = {{.datasets = {0}, .seed = "1", .submit_after = 500ms}},
      .faults = {{.kind = KindNamed("machine_wiped"), .moment = Moment::kDatasetConfirmed}}};
  const Outcome outcome = Simulate(scenario, 1, false);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_TRUE(outcome.counts.contains("path_commit_on_more_copies"));
  EXPECT_FALSE(outcome.counts.contains("path_commit_after_losses"));
}

// Only from a hundred segments on is one of them cheaper to rebuild than all that are lost.
TEST(Scenario, AReadEpochIsRebuiltInSmallRounds) {
  const Scenario scenario{
      .cluster = {.machines = 8, .worker_memory_bytes = 19'500'000},
      .datasets = {{.records = 20'000, .record_bytes_max = 600, .blocks = 40}},
      .jobs = {{.datasets = std::vector<size_t>(16), .seed = "1", .spare = false}},
      .faults = {{.kind = KindNamed("machine_destroyed"), .moment = Moment::kCommitApplied}}};
  // In some runs, a single round takes most of the lost segments.
  constexpr uint64_t kSeeds = 6;
  uint64_t rounds = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Outcome outcome = Simulate(scenario, seed, false);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    rounds += outcome.counts.at("rebuild_done");
  }
  EXPECT_GE(rounds, 8 * kSeeds);
}

struct Healing {
  double job_seconds;  // Both are counted from the loss.
  double repair_seconds;
};

// Machines are lost as a job of 24 MB begins, on a dataset of 250 kB. The links say how long it
// lasts. The job mends its own dataset before it commits, and its epoch wants no spare, so the
// first repair is that of a second dataset, whose job comes much later.
Healing LoseMachinesBesideAJob(uint64_t machines, uint64_t link_bytes_per_second) {
  Scenario scenario{
      .cluster = {.machines = 6, .links = {.bytes_per_second = link_bytes_per_second}},
      .datasets = {{.records = 1000, .record_bytes_max = 500, .blocks = 20},
                   {.seed = 1, .records = 100, .record_bytes_max = 500, .blocks = 20}},
      .jobs = {{.datasets = std::vector<size_t>(96), .seed = "1", .spare = false},
               {.datasets = {1}, .seed = "2", .submit_after = 100s}},
      .loses_two_once_healed = true,
      // The slowest links need longer just to carry the epoch to its readers.
      .recovery_max = std::max<Duration>(1000s, 90'000'000 / link_bytes_per_second * 1s)};
  for (uint64_t aim = 1; aim <= machines; ++aim) {
    scenario.faults.push_back({.kind = KindNamed("machine_destroyed"), .aim = aim});
  }
  const Outcome outcome = Simulate(scenario, 1, false);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts.at("fault_machine_destroyed"), machines);
  const Instant lost = outcome.first_logged.at("fault_machine_destroyed");
  return {.job_seconds = Seconds(outcome.first_logged.at("job_left") - lost),
          .repair_seconds = Seconds(outcome.first_logged.at("repaired") - lost)};
}

TEST(Scenario, RepairBeginsAfterFifteenSecondsIfNoJobRuns) {
  const Healing healing = LoseMachinesBesideAJob(1, 10'000'000);
  ASSERT_LT(healing.job_seconds, 15);
  EXPECT_NEAR(healing.repair_seconds, 19, 5);
}

TEST(Scenario, RepairWaitsForARunningJob) {
  Healing healing{};
  // Whatever the engine's speed, the job must outlast the grace period, and not the minute.
  uint64_t link = 50'000;
  for (int tries = 0; tries < 12 && std::abs(healing.job_seconds - 42) >= 18; ++tries) {
    healing = LoseMachinesBesideAJob(1, link);
    link = healing.job_seconds < 42 ? link * 4 / 5 : link * 9 / 8;
  }
  ASSERT_NEAR(healing.job_seconds, 42, 18);
  EXPECT_NEAR(healing.repair_seconds, healing.job_seconds + 5, 5);
}

TEST(Scenario, RepairWaitsForAJobNoLongerThanAMinute) {
  Healing healing{};
  for (uint64_t link = 18'000; healing.job_seconds <= 69; link = link * 9 / 10) {
    healing = LoseMachinesBesideAJob(1, link);
  }
  EXPECT_NEAR(healing.repair_seconds, 64, 5);
}

TEST(Scenario, ABlockThatIsDownToOneCopyWaitsForNoJobAndNoGrace) {
  Healing healing{};
  for (uint64_t link = 200'000; healing.job_seconds <= 24; link = link * 2 / 3) {
    healing = LoseMachinesBesideAJob(2, link);
  }
  EXPECT_LT(healing.repair_seconds, 10);
}

}  // namespace
}  // namespace eshuf::sim
