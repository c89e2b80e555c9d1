// Workers that share too few cores all stall now and then. That must cost time, but little work.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <string_view>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

ClusterPlan Plan() {
  ClusterPlan plan = BedNamed("small").cluster;
  plan.machines = 40;
  plan.workers_per_machine = plan.coordinators = 1;
  plan.hardware->core_bytes_per_second = 10'000'000;
  return plan;
}

// Useful and extra, since a task that a worker has dropped counts as useful once more.
Task<double> PullsSoFar(ApiClient& api) {
  const Tally pulls = co_await TallyOf(api, "pulls");
  co_return pulls.useful + pulls.extra;
}

struct Trial {
  Duration longest_stall;
  bool one_freezes = false;  // For good, which shows only as a longer silence.
  bool over = false;
};

// Most stalls are short, and a few are nearly the longest.
Task<> Stall(Cluster& cluster, Process& worker, const Trial& trial) {
  Dice& dice = cluster.world.dice();
  while (!trial.over) {
    co_await cluster.client.Sleep(dice.UpTo(40ms));
    ++worker.pauses;
    co_await cluster.client.Sleep(dice.Magnitude(20ms, trial.longest_stall));
    --worker.pauses;
  }
}

Task<> Freeze(Cluster& cluster, Duration after) {
  co_await cluster.client.Sleep(after);
  ++cluster.Workers().front()->process.pauses;
}

Task<> ShuffleWhileAllStall(Trial trial, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000'000, 400);
  co_await TimeJob(api, "data", "calm", false);
  const double calm = co_await PullsSoFar(api);

  TaskGroup faults(cluster.client);
  for (Server* worker : cluster.Workers()) {
    faults.Spawn(Stall(cluster, worker->process, trial));
  }
  if (trial.one_freezes) faults.Spawn(Freeze(cluster, 20s));
  co_await Within(cluster.client, 3000s, "the job", TimeJob(api, "data", "stalling", false));
  trial.over = true;
  co_await faults.Join();
  const double pulls = co_await PullsSoFar(api) - calm;
  // A lost worker's task is done again, and each of its ten blocks may become a source of its own.
  EXPECT_LE(pulls, (trial.one_freezes ? 1 + (11.0 / 40) : 1.1) * calm);
}

Counts EventsOf(uint64_t seed, Trial trial) {
  const Outcome outcome = Play(seed, Plan(), std::bind_front(ShuffleWhileAllStall, trial));
  EXPECT_EQ(outcome.violation, "");
  return outcome.counts;
}

TEST(Overload, StallsThatDelayHeartbeatsMakeFewExtraPulls) { EventsOf(1, {.longest_stall = 1s}); }

TEST(Overload, StallsThatOutlastCallsMakeFewExtraPulls) {
  for (const uint64_t seed : {1, 2}) {
    EXPECT_TRUE(EventsOf(seed, {.longest_stall = 2s}).contains("worker_silent"));
  }
}

// Many workers are then silent at any moment.
TEST(Overload, StallsThatCountAsSilenceMakeFewExtraPullsAndNoCopies) {
  for (const uint64_t seed : {2, 3}) {
    const Counts events = EventsOf(seed, {.longest_stall = 4s});
    for (const char* event : {"topped_up", "repaired"})
      EXPECT_FALSE(events.contains(event)) << event;
  }
}

TEST(Overload, AWorkerThatNeverComesBackIsStillDoneWithout) {
  EXPECT_TRUE(EventsOf(1, {.longest_stall = 1s, .one_freezes = true}).contains("runs_given_up"));
}

Task<> StallMostOfTheTime(Duration stall, Cluster& cluster, Process& worker) {
  while (true) {
    co_await cluster.client.Sleep(cluster.world.dice().UpTo(2s));
    ++worker.pauses;
    co_await cluster.client.Sleep(cluster.world.dice().Magnitude(stall * 5 / 6, stall));
    --worker.pauses;
  }
}

// Each step between two workers then takes up to two stalls.
Task<> ShuffleThroughLongStalls(Duration stall, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 15'000'000, 60);
  TaskGroup faults(cluster.client);
  for (Server* worker : cluster.Workers()) {
    faults.Spawn(StallMostOfTheTime(stall, cluster, worker->process));
  }
  co_await cluster.client.Sleep(3 * stall);
  co_await Within(cluster.client, 200 * stall, "the job", TimeJob(api, "data", "1", false));
}

Outcome OutcomeOfLongStalls(Duration stall) {
  ClusterPlan plan = Plan();
  plan.machines = 6;
  plan.coordinators = 3;
  return Play(1, plan, std::bind_front(ShuffleThroughLongStalls, stall));
}

TEST(Overload, AJobCommitsThroughStallsOfEightSeconds) {
  Outcome outcome = OutcomeOfLongStalls(8s);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_LE(outcome.counts["job_started"], 10);
}

class LongStalls : public testing::TestWithParam<int> {};

TEST_P(LongStalls, AJobCommitsThroughThem) {
  Outcome outcome = OutcomeOfLongStalls(1s * GetParam());
  EXPECT_EQ(outcome.violation, "");
  EXPECT_LE(outcome.counts["job_started"], 10);
}

INSTANTIATE_TEST_SUITE_P(Seconds, LongStalls, testing::Values(2, 4, 13, 20, 30),
                         testing::PrintToStringParamName());

Task<> StallByTheClock(Duration first, Duration period, Cluster& cluster, Process& worker) {
  co_await cluster.client.Sleep(first);
  for (;; co_await cluster.client.Sleep(1s)) {
    ++worker.pauses;
    co_await cluster.client.Sleep(period - 1s);
    --worker.pauses;
  }
}

struct Turns {
  int stalling;
  bool last_is_dead = false;  // The epoch then needs three copies.
  uint64_t bytes = 5'000'000;
};

// No two that stall are ever awake together.
Task<> ShuffleThroughStallsInTurn(Turns turns, Cluster& cluster, ApiClient& api) {
  constexpr Duration kPeriod = 16s;
  co_await AddDataset(api, "data", turns.bytes, 4);
  if (turns.last_is_dead) cluster.Workers().back()->Halt(false);
  TaskGroup faults(cluster.client);
  for (int index = 0; index < turns.stalling; ++index) {
    faults.Spawn(StallByTheClock(index * kPeriod / turns.stalling, kPeriod, cluster,
                                 cluster.Workers()[index]->process));
  }
  co_await cluster.client.Sleep(kPeriod + 1s);
  co_await Within(cluster.client, 200 * kPeriod, "the job", TimeJob(api, "data", "1", false));
}

std::string ViolationOfStallsInTurn(uint64_t seed, Turns turns) {
  ClusterPlan plan = Plan();
  plan.machines = 6;
  plan.worker_memory_bytes = 64'000'000;
  return Play(seed, plan, std::bind_front(ShuffleThroughStallsInTurn, turns)).violation;
}

TEST(Overload, AJobCommitsWhileWorkersStallInTurn) {
  for (const Turns turns : {Turns{5}, Turns{6}, Turns{5, true, 1'000'000}}) {
    EXPECT_EQ(ViolationOfStallsInTurn(1, turns), "") << turns.stalling << ' ' << turns.last_is_dead;
  }
}

TEST(Overload, ALargerJobCommitsWhileWorkersStallInTurnBesideADeadOne) {
  for (uint64_t seed = 1; seed <= 48; ++seed) {
    EXPECT_EQ(ViolationOfStallsInTurn(seed, {5, true}), "") << seed;
  }
}

// To the coordinator, the outages look like stalls of all workers.
Task<> SufferTwoOutages(Duration outage, Cluster& cluster) {
  for (int times = 0; times < 2; ++times) {
    for (Server* worker : cluster.Workers()) ++worker->process.pauses;
    co_await cluster.client.Sleep(outage);
    for (Server* worker : cluster.Workers()) --worker->process.pauses;
    co_await cluster.client.Sleep(2s);
  }
}

Task<> LeaveBesideADeathAfterOutages(Duration outage, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 16);
  const Places before = PlacesOf(cluster, kBlocks);
  co_await SufferTwoOutages(outage, cluster);
  const std::set<size_t>& holders = before.begin()->second;
  ++WorkerOn(cluster, *holders.begin()).process.pauses;
  cluster.machines[*holders.begin()].present = false;
  co_await cluster.client.Sleep(3s);
  for (const size_t machine : holders | std::views::drop(1))
    co_await BeTakenAway(cluster, machine, 5s);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), before.size());
}

Task<> LeaveBesideAJobAndADeath(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 30'000'000, 40);
  co_await SufferTwoOutages(40s, cluster);
  ++WorkerOn(cluster, 0).process.pauses;
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}};
  co_await api.Post("/v1/jobs", request);
  co_await cluster.client.Sleep(3s);
  co_await Leave(cluster, 1, 30s);
}

TEST(Overload, NoNoticeWaitsForAJobThatWaitsForADeadWorker) {
  EXPECT_EQ(Play(1, {.machines = 7, .coordinators = 1}, LeaveBesideAJobAndADeath).violation, "");
}

TEST(Overload, NoNoticeWaitsForADeadWorkerThatSeemsToStall) {
  for (const Duration outage : {11s, 40s}) {
    SCOPED_TRACE(Seconds(outage));
    const Script script = std::bind_front(LeaveBesideADeathAfterOutages, outage);
    EXPECT_EQ(Play(1, {.machines = 7, .coordinators = 1}, script).violation, "");
  }
}

Task<> CutOnDisksThatSeek(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 12'000'000, 30);
  for (Server* worker : cluster.Workers()) worker->disk.microseconds_per_call = 150'000;
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}, {"shards", 400}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  std::string state;
  for (int second = 0; second < 600 && state != "committed"; ++second) {
    co_await api.host().Sleep(1s);
    state = (co_await api.Get("/v1/jobs/" + job)).at("state");
  }
  EXPECT_EQ(state, "committed");
}

TEST(Overload, FindingWhereManyShardsEndFailsNoWorker) {
  const Outcome outcome = Play(1, {.machines = 3}, CutOnDisksThatSeek);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_FALSE(outcome.counts.contains("worker_failed"));
}

}  // namespace
}  // namespace eshuf::sim
