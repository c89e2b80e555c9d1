// Jobs in waves: what they read and write, and what a fault costs them, in virtual time.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>
#include <utility>

#include "cluster/client/load/upload.h"
#include "cluster/protocol/timing.h"
#include "sim/beds.h"
#include "sim/reads.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 6;

// Each worker has five times what its memory for runs holds.
constexpr uint64_t kJobBytes = kMachines * 12'000'000;

constexpr uint64_t kSpareMemoryBytes = 18'500'000;

ClusterPlan Plan() {
  ClusterPlan plan = BedNamed("large").cluster;
  plan.machines = kMachines;
  plan.worker_memory_bytes = 75'000'000;
  plan.memory_bytes.assign(kMachines, plan.worker_memory_bytes);
  plan.memory_bytes.push_back(kSpareMemoryBytes);
  plan.hardware = HardwareSpeeds{.link_bytes_per_second = 700'000,
                                 .disk_bytes_per_second = 1'000'000,
                                 .core_bytes_per_second = 20'000'000,
                                 .core_bytes_per_message = 1000,
                                 .slice_bytes = 8 * kKiB,
                                 .cached = false};
  return plan;
}

constexpr double kReadThenWriteSeconds = 2.0 * kJobBytes / kMachines / 1'000'000;

struct Cost {
  double seconds = 0;
  double read = 0;  // For each byte of the jobs. So is the next.
  double written = 0;
  double repeated = 0;  // Tasks, for each that was useful. Most make a run.
  Counts events;
};

struct Work {
  size_t jobs = 1;
  uint64_t record_bytes = 1000;
};

using Strike = std::function<void(Cluster&)>;

Task<> StrikeAfter(Cluster& cluster, Duration delay, Strike strike) {
  co_await cluster.client.Sleep(delay);
  strike(cluster);
}

Task<> RunJob(ApiClient& api, size_t job) { co_await TimeJob(api, "data", std::to_string(job)); }

Task<> Measure(Work work, const Strike& strike, Cost& cost, Cluster& cluster, ApiClient& api) {
  const size_t jobs = work.jobs;
  co_await AddDataset(api, "data", kJobBytes, 80 * kMachines, work.record_bytes);
  for (Machine& machine : cluster.machines) {
    machine.hardware->disk_reads.bytes_served = machine.hardware->disk_writes.bytes_served = 0;
  }
  TaskGroup fault(cluster.client);
  fault.Spawn(StrikeAfter(cluster, 6s, strike));
  const Instant began = cluster.client.Now();
  co_await ForEach(cluster.client, jobs, jobs, std::bind_front(RunJob, std::ref(api)));
  cost.seconds = Seconds(cluster.client.Now() - began);
  const auto bytes = static_cast<double>(jobs * kJobBytes);
  for (const Machine& machine : cluster.machines) {
    cost.read += static_cast<double>(machine.hardware->disk_reads.bytes_served) / bytes;
    cost.written += static_cast<double>(machine.hardware->disk_writes.bytes_served) / bytes;
  }
  const Tally tasks = co_await TallyOf(api, "tasks");
  cost.repeated = tasks.extra / tasks.useful;
}

Cost CostOf(const Strike& strike, Work work = {}) {
  Cost cost;
  Outcome outcome =
      Play(1, Plan(), std::bind_front(Measure, work, std::cref(strike), std::ref(cost)));
  EXPECT_EQ(outcome.violation, "");
  cost.events = std::move(outcome.counts);
  EXPECT_TRUE(cost.events.contains("job_in_waves"));
  return cost;
}

Server& Victim(Cluster& cluster) { return cluster.machines.front().workers.front(); }

TEST(Waves, AJobLargerThanMemoryReadsAndWritesEachByteOnceWhileItSends) {
  const Cost cost = CostOf([](Cluster& /*cluster*/) {});
  EXPECT_LT(cost.read, 1.1);
  EXPECT_LT(cost.written, 1.1);
  EXPECT_LT(cost.seconds, 0.9 * kReadThenWriteSeconds);
  EXPECT_FALSE(cost.events.contains("second_attempts"));
}

Task<> FindHolders(std::map<uint32_t, size_t>& by_first_cell, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kJobBytes, 80 * kMachines);
  co_await TimeJob(api, "data", "1", false);
  for (const auto& [path, machines] : PlacesOf(cluster, "/s-")) {
    const std::string start = path.substr(0, path.rfind('-'));
    by_first_cell[std::stoul(start.substr(start.rfind('-') + 1))] = *machines.begin();
  }
}

TEST(Waves, NeighbouringSegmentsLieOnDifferentMachines) {
  std::map<uint32_t, size_t> holders;
  const Outcome outcome = Play(1, Plan(), std::bind_front(FindHolders, std::ref(holders)));
  EXPECT_EQ(outcome.violation, "");
  EXPECT_TRUE(outcome.counts.contains("job_in_waves"));
  EXPECT_GE(holders.size(), 3 * kMachines);
  const auto machines = holders | std::views::values;
  EXPECT_TRUE(std::ranges::adjacent_find(machines) == machines.end());
}

TEST(Waves, JobsThatComeTogetherTakeTurnsAndStillReadEachByteOnce) {
  const Cost cost = CostOf([](Cluster& /*cluster*/) {}, {.jobs = 4});
  EXPECT_EQ(cost.events.at("job_in_waves"), 4);
  EXPECT_FALSE(cost.events.contains("second_attempts"));
}

TEST(Waves, ALostWorkerCostsOnlyTheWavesThatHadPassed) {
  const Cost cost = CostOf([](Cluster& cluster) { Victim(cluster).Halt(false); });
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_LT(cost.repeated, 0.6);
}

// Short records would cost a whole page each.
TEST(Waves, HeirsOfAWorkerThatIsLostLateReadOnlyTheirOwnRecords) {
  const Strike strike = [](Cluster& cluster) {
    cluster.board.carriers.Spawn(
        StrikeAfter(cluster, 9s, [](Cluster& again) { Victim(again).Halt(false); }));
  };
  const Cost cost = CostOf(strike, {.record_bytes = 30'000});
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_LT(cost.read, 2);
}

void JoinSpare(Cluster& cluster) {
  cluster.machines.back().present = true;
  cluster.machines.back().workers.front().Resume(false);
}

TEST(Waves, ASmallerWorkerThatJoinsDoesNotFailTheJob) {
  const Strike strike = [](Cluster& cluster) {
    JoinSpare(cluster);
    cluster.board.carriers.Spawn(
        StrikeAfter(cluster, 1s, [](Cluster& again) { Victim(again).Halt(false); }));
  };
  EXPECT_TRUE(CostOf(strike).events.contains("second_attempts"));
}

TEST(Waves, NorDoesItWhileAllOtherWorkersRestart) {
  const Strike strike = [](Cluster& cluster) {
    const auto planned = cluster.machines | std::views::take(kMachines);
    for (Machine& machine : planned) machine.workers.front().Halt(false);
    JoinSpare(cluster);
    cluster.board.carriers.Spawn(StrikeAfter(cluster, 10s, [planned](Cluster& /*again*/) {
      for (Machine& machine : planned) machine.workers.front().Resume(false);
    }));
  };
  EXPECT_TRUE(CostOf(strike).events.contains("job_gives_way"));
}

TEST(Waves, TheOnlyWorkerThatIsLeftForAMomentDoesNotGetAllTheWork) {
  const Cost cost = CostOf([](Cluster& cluster) {
    const auto others = cluster.machines | std::views::take(kMachines - 1);
    for (Machine& machine : others) machine.workers.front().Halt(false);
    cluster.board.carriers.Spawn(StrikeAfter(cluster, 500ms, [others](Cluster& /*again*/) {
      for (Machine& machine : others) machine.workers.front().Resume(false);
    }));
  });
  EXPECT_LT(cost.seconds, 2.5 * kReadThenWriteSeconds);
}

void CutVictimOffFrom(int others, Cluster& cluster) {
  for (Machine& machine : cluster.machines | std::views::drop(1) | std::views::take(others)) {
    Victim(cluster).process.network().CutBothWays(machine.workers.front().process.network());
  }
}

// Most tasks then stand still, so none is slower than usual.
TEST(Waves, AWorkerThatMostOthersCannotReachLosesItsCells) {
  const Cost cost = CostOf(std::bind_front(CutVictimOffFrom, 3));
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_LT(cost.seconds, 4 * kReadThenWriteSeconds);
}

TEST(Waves, AWorkerThatCannotWriteDoesNotHoldUpTheOthers) {
  const Cost cost = CostOf(
      [](Cluster& cluster) { cluster.machines.front().hardware->disk_writes.slowness = 100; });
  EXPECT_TRUE(cost.events.contains("second_attempts"));
  EXPECT_LT(cost.seconds, 2 * kReadThenWriteSeconds);
}

TEST(Waves, AWorkerThatReadsSteadilyButSlowlyDoesNotSetThePace) {
  const Cost cost =
      CostOf([](Cluster& cluster) { cluster.machines.front().hardware->disk_reads.slowness = 4; });
  EXPECT_FALSE(cost.events.contains("second_attempts"));
  EXPECT_LT(cost.seconds, 1.2 * kReadThenWriteSeconds);
}

// The others' heartbeats may be held up on their busy links, and then a silence shows later.
Task<> PauseUntilNoticed(Cluster& cluster) {
  ++Victim(cluster).process.pauses;
  const Instant last = cluster.client.Now() + kDeadAfter;
  co_await cluster.client.Sleep(1500ms);
  while (!cluster.world.outcome().counts.contains("worker_late") && cluster.client.Now() < last) {
    co_await cluster.client.Sleep(kReviewInterval);
  }
  --Victim(cluster).process.pauses;
}

TEST(Waves, AShortPauseCostsNoSecondPass) {
  const Cost cost =
      CostOf([](Cluster& cluster) { cluster.board.carriers.Spawn(PauseUntilNoticed(cluster)); });
  EXPECT_TRUE(cost.events.contains("worker_late"));
  EXPECT_LT(cost.repeated, 0.2);
}

// The share of their links that the other workers use meanwhile.
Task<> PauseAndWatchLinks(Cluster& cluster, double& used) {
  constexpr Duration kPause = 4s;
  const auto received = [&cluster] {
    uint64_t bytes = 0;
    for (const Machine& machine : cluster.machines | std::views::take(kMachines)) {
      bytes += machine.hardware->link_in.bytes_served;
    }
    return static_cast<double>(bytes);
  };
  ++Victim(cluster).process.pauses;
  const double before = received();
  co_await cluster.client.Sleep(kPause);
  const auto link =
      static_cast<double>(cluster.machines.front().hardware->speeds.link_bytes_per_second);
  used = (received() - before) / (link * Seconds(kPause) * (kMachines - 1));
  --Victim(cluster).process.pauses;
}

TEST(Waves, TheOtherWorkersKeepTheirLinksBusyWhileOneIsPaused) {
  double used = 0;
  CostOf([&used](Cluster& cluster) {
    cluster.board.carriers.Spawn(PauseAndWatchLinks(cluster, used));
  });
  EXPECT_GT(used, 0.85);
}

Task<> CancelOneAndTimeTheNext(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kJobBytes, 80 * kMachines);
  const double usual = co_await TimeJob(api, "data", "first", /*spare=*/false);
  const nlohmann::json request{{"datasets", nlohmann::json::array({"data", "data"})},
                               {"seed", "cancelled"}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  co_await cluster.client.Sleep(100ms);
  co_await api.Post(fmt::format("/v1/jobs/{}/cancel", job), nlohmann::json::object());
  EXPECT_LT(co_await TimeJob(api, "data", "next", /*spare=*/false), usual + 2);
}

TEST(Waves, TheNextJobDoesNotWaitForTheMemoryOfACancelledOne) {
  EXPECT_EQ(Play(1, Plan(), CancelOneAndTimeTheNext).violation, "");
}

TEST(Waves, ANewDriverGoesOnWithTheWaveThatTheOldOneHadReached) {
  const Cost cost = CostOf([](Cluster& cluster) {
    for (Server& coordinator : cluster.coordinators) {
      coordinator.Halt(false);
      coordinator.Resume(false);
    }
  });
  EXPECT_EQ(cost.events.at("job_in_waves"), 2);
  EXPECT_LT(cost.read, 1.3);
}

Task<> TimeJobsBesideAFeud(double& longest, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 10'000'000, 90);
  CutVictimOffFrom(2, cluster);
  EXPECT_LT(co_await TimeJob(api, "data", "first"), 10);
  for (int job = 0; job < 5; ++job) {
    const double seconds = co_await TimeJob(api, "data", std::to_string(job));
    longest = std::max(longest, seconds);
  }
}

TEST(Waves, LaterJobsGetRoundAFeudAsSoonAsTheFirst) {
  const ClusterPlan plan{.worker_memory_bytes = 68'500'000,
                         .links = {.delay = 1500us, .bytes_per_second = 3'000'000}};
  double longest = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    EXPECT_EQ(Play(seed, plan, std::bind_front(TimeJobsBesideAFeud, std::ref(longest))).violation,
              "");
  }
  EXPECT_LT(longest, 10);
}

Task<> ReadDamagedWovenSegments(Cluster& cluster, ApiClient& api) {
  const DatasetPlan plan{
      .records = 12'000, .record_bytes_max = 2000, .blocks = 120, .compresses = false};
  const Records records(plan);
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = "data"};
  co_await AddFromSource(api, std::move(options), *source);
  co_await TimeJob(api, "data", "1", /*spare=*/false);
  size_t damaged = 0;
  for (Server* worker : cluster.Workers()) {
    for (const std::string& path : worker->disk.BlobPaths()) {
      Inode file = *worker->disk.Durable(path);
      if (!file.bytes.ends_with("ESW1")) continue;
      file.bytes[file.bytes.size() / 2] ^= 1;
      worker->disk.PlantImpostor(path, std::move(file));
      ++damaged;
    }
  }
  EXPECT_GT(damaged, 0);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  const ExpectedEpoch expected({&records, 1}, {.datasets = {0}, .seed = "1"});
  const Reading reading{cluster.world, api, job, expected, cluster.plan};
  co_await ReadWhole(reading);
}

TEST(Waves, AFlippedBitInAWovenSegmentReachesNoReader) {
  const ClusterPlan plan{.machines = 3, .worker_memory_bytes = 68'500'000};
  EXPECT_EQ(Play(1, plan, ReadDamagedWovenSegments).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
