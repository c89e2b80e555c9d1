// Racks and the fixed sets of holders, through losses of many machines at once.
#include <gmock/gmock.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "cluster/placement/topology.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

void Stop(Machine& machine) {
  machine.present = false;
  machine.workers.front().Halt(true);
}

void Start(Machine& machine) {
  machine.present = true;
  machine.workers.front().Resume(true);
}

Task<> DealToRacks(Cluster& cluster, size_t racks, Duration rest = 3s) {
  for (size_t index = 0; index < cluster.plan.machines; ++index) {
    Stop(cluster.machines[index]);
    cluster.machines[index].rack = fmt::format("r{}", index % racks);
    Start(cluster.machines[index]);
  }
  co_await cluster.client.Sleep(rest);
}

void InRack(Cluster& cluster, std::string_view rack, void (*act)(Machine&)) {
  for (Machine& machine : cluster.machines) {
    if (machine.rack == rack) act(machine);
  }
}

// That any blob of that kind is in.
size_t FewestRacks(const Cluster& cluster, std::string_view kind) {
  size_t fewest = SIZE_MAX;
  for (const auto& [path, holders] : PlacesOf(cluster, kind)) {
    std::set<std::string> racks;
    for (const size_t machine : holders) racks.insert(cluster.machines[machine].rack);
    fewest = std::min(fewest, racks.size());
  }
  return fewest;
}

size_t CountSets(const Cluster& cluster) {
  const Places places = PlacesOf(cluster, kBlocks);
  const auto holders = std::views::values(places);
  return std::set(holders.begin(), holders.end()).size();
}

Task<> ExpectNoProblem(ApiClient& api) {
  const nlohmann::json health = co_await api.Get("/v1/health");
  EXPECT_EQ(health.at("problems"), nlohmann::json::array());
}

Task<> LoseTwoRacks(Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 5);
  co_await AddDataset(api, "data", 1'000'000, 500);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(5s);
  EXPECT_EQ(FewestRacks(cluster, "/s-"), 2);
  InRack(cluster, "r0", Destroy);
  InRack(cluster, "r1", Destroy);
  co_await TimeJob(api, "data", "2");
  co_await cluster.client.Sleep(40s);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
}

TEST(Racks, TwoAreLostAtOnceAndNoBlockIs) {
  EXPECT_EQ(Play(1, {.machines = 20}, LoseTwoRacks).violation, "");
}

// Takes epochs without spares until the cluster has one wait, and then loses the first racks.
Task<> FillRacksWithoutSpares(size_t racks, size_t lost, Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, racks);
  co_await AddDataset(api, "data", 300'000, 60);
  std::vector<std::string> jobs;
  for (;; co_await cluster.client.Sleep(1s)) {
    const nlohmann::json request{{"datasets", {"data"}}, {"seed", jobs.size()}, {"spare", false}};
    const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
    co_await cluster.client.Sleep(5s);
    if ((co_await api.Get("/v1/jobs/" + job)).at("state") != "committed") break;
    jobs.push_back(job);
  }
  EXPECT_GE(jobs.size(), 15);
  const size_t segments = PlacesOf(cluster, "/s-").size();
  for (size_t rack = 0; rack < lost; ++rack) InRack(cluster, fmt::format("r{}", rack), Destroy);
  co_await cluster.client.Sleep(10min);
  const nlohmann::json healing = co_await api.Get("/v1/healing");
  EXPECT_EQ(healing.at("blobs_lost"), 0);
  EXPECT_EQ(healing.at("dataset_copies_missing"), 0);
  EXPECT_GE(PlacesOf(cluster, "/s-").size(), segments);
}

// As when one node lacks --rack.
Task<> FillALargeRackBesideAMachine(Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 1);
  Stop(cluster.machines[0]);
  cluster.machines[0].rack = "other";
  Start(cluster.machines[0]);
  co_await cluster.client.Sleep(3s);
  co_await AddDataset(api, "data", 300'000, 60);
  for (int seed = 0; seed < 12; ++seed) {
    co_await Within(cluster.client, 1min, "a job",
                    TimeJob(api, "data", std::to_string(seed), false));
    co_await cluster.client.Sleep(5s);
  }
}

TEST(Racks, NoRoomIsKeptForTheLossOfOneThatIsMostOfTheCluster) {
  ClusterPlan plan{.machines = 5, .worker_memory_bytes = 22'000'000};
  plan.disk_bytes.assign(plan.machines, 2'000'000);
  EXPECT_EQ(Play(1, plan, FillALargeRackBesideAMachine).violation, "");
}

TEST(Racks, EpochsWithoutSparesLeaveRoomForTheirLoss) {
  ClusterPlan plan{.machines = 12, .worker_memory_bytes = 22'000'000};
  plan.disk_bytes.assign(plan.machines, 2'000'000);
  for (size_t racks = 1; racks <= 4; ++racks) {
    SCOPED_TRACE(racks);
    const size_t lost = std::min<size_t>(plan.copies, racks - 1);
    EXPECT_EQ(Play(1, plan, std::bind_front(FillRacksWithoutSpares, racks, lost)).violation, "");
  }
}

// One dataset is healed without the rack, and the other is loaded without it.
Task<> LoadBesideADarkRack(Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 3);
  co_await AddDataset(api, "before", 500'000, 100);
  InRack(cluster, "r2", Stop);
  const Instant began = cluster.world.now();
  co_await AddDataset(api, "during", 400'000, 100);
  EXPECT_LT(cluster.world.now() - began, 15s);
  co_await TimeJob(api, "during", "1");
  co_await cluster.client.Sleep(40s);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 2);
  InRack(cluster, "r2", Start);
  co_await cluster.client.Sleep(40s);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
  for (const auto& [path, holders] : PlacesOf(cluster, kBlocks)) EXPECT_EQ(holders.size(), 3);
  co_await ExpectNoProblem(api);
}

TEST(Racks, ADarkOneStopsNoLoadAndGetsItsCopiesWhenItReturns) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(Play(seed, {.machines = 9}, LoadBesideADarkRack).violation, "");
  }
}

// It may be full only between two of the healer's rounds, and yet at the look at the new epoch.
Task<> CommitWhileARackIsBrieflyFull(Duration delay, Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 3);
  co_await AddDataset(api, "data", 100'000, 3);
  co_await cluster.client.Sleep(delay);
  InRack(cluster, "r2", [](Machine& one) { ++one.workers.front().disk.fillers; });
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(1s);
  InRack(cluster, "r2", [](Machine& one) { --one.workers.front().disk.fillers; });
  co_await cluster.client.Sleep(40s);
  EXPECT_EQ(FewestRacks(cluster, "/d-"), 3);
}

TEST(Racks, OneThatWasFullForAMomentGetsItsCopies) {
  for (int seconds = 0; seconds < 6; ++seconds) {
    const Script script = std::bind_front(CommitWhileARackIsBrieflyFull, seconds * 1s);
    EXPECT_EQ(Play(1, {.machines = 6}, script).violation, "");
  }
}

Task<> NameRacksLater(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 300);
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(5s);
  co_await DealToRacks(cluster, 3);
  EXPECT_LT(FewestRacks(cluster, kBlocks), 3);
  const nlohmann::json health = co_await api.Get("/v1/health");
  EXPECT_THAT(health.at("problems").dump(), testing::HasSubstr("spread over the racks"));
  co_await cluster.client.Sleep(40s);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
  EXPECT_EQ(FewestRacks(cluster, "/s-"), 2);
  co_await ExpectNoProblem(api);
}

TEST(Racks, ThatAreNamedLaterGetTheCopiesOfWhatIsStored) {
  EXPECT_EQ(Play(1, {.machines = 12}, NameRacksLater).violation, "");
}

Task<> CommitBeforeTheHealerSpreads(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 300);
  co_await DealToRacks(cluster, 6, 1s);
  EXPECT_LT(FewestRacks(cluster, kBlocks), 3);
  co_await TimeJob(api, "data", "1", false);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
}

TEST(Racks, ACommitCountsThem) {
  EXPECT_EQ(Play(1, {.machines = 12}, CommitBeforeTheHealerSpreads).violation, "");
}

// The job first tries to give the blocks their copies in that rack, and then copies its epoch.
Task<> CommitBesideARackThatReachesNoWorker(Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 3);
  InRack(cluster, "r2", Stop);
  co_await AddDataset(api, "data", 2'000'000, 300);
  FakeNetwork& cut_off = cluster.machines[2].workers.front().process.network();
  for (Server* other : cluster.Workers()) {
    cut_off.Cut(other->process.network());
    other->process.network().Cut(cut_off);
  }
  InRack(cluster, "r2", Start);
  co_await cluster.client.Sleep(1s);
  EXPECT_LT(co_await TimeJob(api, "data", "1"), 45);
}

TEST(Racks, ACommitDoesNotTryEveryBlockOnOneThatCannotFetchAny) {
  EXPECT_EQ(Play(1, {.machines = 4}, CommitBesideARackThatReachesNoWorker).violation, "");
}

Task<> Shuffle(ApiClient& api) { co_await TimeJob(api, "data", "1", false); }

// The cores bind, as the disks do while a job scans its input again, so the links have time.
Task<> LoseARackDuringAJob(Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 10);
  co_await AddDataset(api, "data", 50'000'000, 400);
  for (Machine& machine : cluster.machines) {
    if (machine.hardware) machine.hardware->cores.slowness = 100;
  }
  TaskGroup job(api.host());
  job.Spawn(Shuffle(api));
  co_await api.host().Sleep(1s);
  InRack(cluster, "r0", Destroy);
  const Places left = PlacesOf(cluster, kBlocks);
  while (PlacesOf(cluster, kBlocks) == left) co_await api.host().Sleep(100ms);
  EXPECT_LT((co_await api.Get("/v1/jobs")).at("jobs").at(0).at("progress"), 0.9);
  co_await job.Join();
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
}

TEST(Racks, TheCopiesOfALostOneAreMadeBesideTheJob) {
  ClusterPlan plan = BedNamed("small").cluster;
  plan.machines = 20;
  plan.workers_per_machine = plan.coordinators = 1;
  EXPECT_EQ(Play(1, plan, LoseARackDuringAJob).violation, "");
}

Task<> LoadBesideAFullRack(Cluster& cluster, ApiClient& api) {
  co_await DealToRacks(cluster, 3);
  InRack(cluster, "r2", [](Machine& one) { one.workers.front().disk.sizes.insert(100'000); });
  co_await AddDataset(api, "data", 1'000'000, 100);
  co_await cluster.client.Sleep(60s);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 2);
  const nlohmann::json health = co_await api.Get("/v1/health");
  EXPECT_THAT(health.at("problems").dump(), testing::HasSubstr("spread over the racks"));
  InRack(cluster, "r2", [](Machine& one) { one.workers.front().disk.sizes.clear(); });
  co_await cluster.client.Sleep(40s);
  EXPECT_EQ(FewestRacks(cluster, kBlocks), 3);
  co_await ExpectNoProblem(api);
}

TEST(Racks, AFullOneStopsNoLoadButFailsTheHealthUntilItHasItsCopies) {
  EXPECT_EQ(Play(1, {.machines = 9}, LoadBesideAFullRack).violation, "");
}

constexpr uint32_t kMachines = 40;

Task<> LoseAndDrain(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 3'000'000, 3000);
  EXPECT_LE(CountSets(cluster), kSetsForEachMachine * kMachines);
  for (Machine& machine : cluster.machines | std::views::take(2)) Destroy(machine);
  co_await cluster.client.Sleep(30s);
  EXPECT_LE(CountSets(cluster), kSetsForEachMachine * (kMachines - 2));
  const auto leaving = cluster.machines | std::views::drop(2) | std::views::take(8);
  for (Machine& machine : leaving) co_await SetDraining(cluster, machine, true);
  for (Machine& machine : leaving) {
    EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, machine, 60s));
    Destroy(machine);
  }
  EXPECT_LE(CountSets(cluster), kSetsForEachMachine * (kMachines - 10));
  EXPECT_EQ(cluster.world.outcome().counts.count("evened_out"), 0);
}

TEST(Sets, StayFewThroughLossesAndDrainsWithoutAMove) {
  EXPECT_EQ(Play(1, {.machines = kMachines}, LoseAndDrain).violation, "");
}

// New names give the machines other sets, which leaves the blocks as if they were placed by chance.
// Healing then adds more sets than are allowed, since each stays when a machine goes.
Task<> ScatterBlocks(Cluster& cluster) {
  for (Machine& machine : cluster.machines | std::views::take(kMachines)) {
    Stop(machine);
    machine.name = "new-" + machine.workers.front().process.name();
    Start(machine);
  }
  co_await cluster.client.Sleep(10s);
  for (Machine& machine : cluster.machines | std::views::take(2)) Destroy(machine);
  for (Machine& machine : cluster.machines | std::views::drop(2) | std::views::take(8)) {
    co_await SetDraining(cluster, machine, true);
  }
  co_await cluster.client.Sleep(200s);
  for (Machine& machine : cluster.machines | std::views::drop(2) | std::views::take(8))
    Destroy(machine);
}

Task<> RenameMachines(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 3'000'000, 3000);
  co_await ScatterBlocks(cluster);
  EXPECT_LE(CountSets(cluster), kSetsForEachMachineMax * (kMachines - 10));
  EXPECT_GT(cluster.world.outcome().counts.count("evened_out"), 0);
  co_await TimeJob(api, "data", "1");
}

TEST(Sets, ThatHaveBecomeTooManyAreMadeFewAgain) {
  EXPECT_EQ(Play(1, {.machines = kMachines}, RenameMachines).violation, "");
}

Task<> KeepRunningLargeJobs(ApiClient& api) {
  for (int seed = 0;; co_await api.host().Sleep(25s)) {
    const nlohmann::json request{{"datasets", {"data"}},
                                 {"seed", ++seed},
                                 {"repeat", nlohmann::json::array({3})},
                                 {"expire_after_seconds", 1}};
    co_await api.Post("/v1/jobs", request);
  }
}

Task<> RenameMachinesBesideJobs(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 3'000'000, 3000);
  TaskGroup jobs(cluster.client);
  jobs.Spawn(KeepRunningLargeJobs(api));
  co_await ScatterBlocks(cluster);
  const Places before = PlacesOf(cluster, kBlocks);
  EXPECT_GT(CountSets(cluster), kSetsForEachMachineMax * (kMachines - 10));
  co_await Race(cluster.client, jobs.Join(), cluster.client.Sleep(3min));
  const auto has_moved = [&](const auto& block) { return before.at(block.first) != block.second; };
  EXPECT_GT(std::ranges::count_if(PlacesOf(cluster, kBlocks), has_moved), before.size() / 10);
}

TEST(Sets, AreRegroupedWhileLargeJobsKeepRunning) {
  const ClusterPlan plan{
      .machines = kMachines, .worker_memory_bytes = 23'000'000, .compute = {.offload = 5ms}};
  EXPECT_EQ(Play(1, plan, RenameMachinesBesideJobs).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
