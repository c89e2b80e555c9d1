// Clusters are filled until a job waits. Each promised loss must then leave room for every epoch.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "cluster/client/load/upload.h"
#include "cluster/client/read/job.h"
#include "runtime/base/task_group.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using Machines = std::set<size_t>;

constexpr uint64_t kDiskBytes = 4'000'000;
constexpr uint64_t kDataBytes = 200'000;
constexpr const char* kLack = "too little disk space to rebuild every epoch";

ClusterPlan PlanOf(std::vector<uint64_t> disk_bytes) {
  return {.machines = static_cast<uint32_t>(disk_bytes.size()),
          .coordinators = 3,
          .worker_memory_bytes = 22'000'000,
          .disk_bytes = std::move(disk_bytes)};
}

ClusterPlan EqualDisks(size_t machines) { return PlanOf(std::vector(machines, kDiskBytes)); }

Task<std::string> Submit(ApiClient& api, std::string dataset, uint64_t seed, bool spare) {
  const json request{{"datasets", {dataset}}, {"seed", seed}, {"spare", spare}};
  co_return (co_await api.Post("/v1/jobs", request)).at("job");
}

Task<bool> Commits(ApiClient& api, std::string job) {
  const HttpRequest wait{.method = "GET", .path = "/v1/jobs/" + job, .query = {{"wait", "10"}}};
  const json status = co_await api.SendForJson(wait);
  if (status.at("state") == "committed") co_return true;
  EXPECT_THAT(status.value("waiting_for", ""), HasSubstr("disk space"));
  co_return false;
}

Task<> Remove(ApiClient& api, std::string job) {
  const HttpRequest removal{.method = "DELETE", .path = "/v1/jobs/" + job};
  co_await api.Send(removal);
}

// Returns the epochs. So many in a hundred get spares.
Task<std::vector<std::string>> Fill(Cluster& cluster, ApiClient& api, std::string dataset,
                                    uint64_t spare_percent) {
  std::vector<std::string> jobs;
  do {
    const bool spare = cluster.world.dice().Percent(spare_percent);
    jobs.push_back(co_await Submit(api, dataset, jobs.size(), spare));
  } while (co_await Commits(api, jobs.back()));
  co_await Remove(api, jobs.back());
  jobs.pop_back();
  EXPECT_FALSE(jobs.empty());
  co_return jobs;
}

Task<> Drain(ApiClient& api, size_t machine, std::string method = "PUT") {
  const HttpRequest drain{.method = std::move(method),
                          .path = fmt::format("/v1/workers/m{}w0/drain", machine)};
  co_await api.SendForJson(drain);
}

Task<> NameRacks(Cluster& cluster, std::string racks) {
  for (size_t machine = 0; machine < racks.size(); ++machine) {
    WorkerOn(cluster, machine).Halt(true);
    cluster.machines[machine].rack = racks.substr(machine, 1);
    WorkerOn(cluster, machine).Resume(true);
  }
  co_await cluster.client.Sleep(3s);
}

// By the disks themselves: what the others would have free after they have made all lost blobs
// again.
int64_t LeftAfter(Cluster& cluster, const Machines& lost) {
  uint64_t left = 0;
  for (size_t machine = 0; machine < cluster.plan.disk_bytes.size(); ++machine) {
    if (lost.contains(machine)) continue;
    left += cluster.plan.disk_bytes[machine] - WorkerOn(cluster, machine).disk.UsedBytes();
  }
  for (const auto& [path, holders] : PlacesOf(cluster, "/")) {
    if (std::ranges::includes(lost, holders))
      left -= WorkerOn(cluster, *holders.begin()).disk.Durable(path)->bytes.size();
  }
  return static_cast<int64_t>(left);
}

// The two racks whose loss leaves the least. A machine without a rack is one of its own.
std::pair<Machines, Machines> WorstTwo(Cluster& cluster) {
  std::map<std::string, Machines> racks;
  for (size_t machine = 0; machine < cluster.plan.disk_bytes.size(); ++machine) {
    const std::string& rack = cluster.machines[machine].rack;
    racks[rack.empty() ? std::to_string(machine) : rack].insert(machine);
  }
  std::map<int64_t, std::pair<Machines, Machines>> by_left;
  for (const auto& [one, first] : racks) {
    for (const auto& [other, second] : racks) {
      Machines both = first;
      both.insert(second.begin(), second.end());
      if (one < other) by_left[LeftAfter(cluster, both)] = {first, second};
    }
  }
  EXPECT_GT(by_left.begin()->first, 0);
  return by_left.begin()->second;
}

// The healer rebuilds only while most machines are up or drained.
Task<> ExpectToSurviveTheWorst(Cluster& cluster, ApiClient& api, Duration between) {
  const Places segments = PlacesOf(cluster, "/s-");
  const auto [first, second] = WorstTwo(cluster);
  for (const size_t machine : first) Destroy(cluster, machine);
  co_await cluster.client.Sleep(between);
  for (const size_t machine : second) Destroy(cluster, machine);
  co_await cluster.client.Sleep(5s);
  for (const size_t machine : first) co_await Drain(api, machine);
  for (const size_t machine : second) co_await Drain(api, machine);
  co_await cluster.client.Sleep(2min);
  const Places now = PlacesOf(cluster, "/s-");
  EXPECT_TRUE(std::ranges::includes(std::views::keys(now), std::views::keys(segments)));
}

Task<> FillAndLose(std::string racks, Cluster& cluster, ApiClient& api) {
  Dice& dice = cluster.world.dice();
  co_await NameRacks(cluster, racks);
  co_await AddDataset(api, "data", kDataBytes, 40);
  co_await AddDataset(api, "other", dice.Below(2) * 1'500'000 + 1000, 200);
  co_await Fill(cluster, api, "data", 50 * dice.Below(3));
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ(co_await Problems(cluster), "[]");
  co_await ExpectToSurviveTheWorst(cluster, api, dice.Below(2) * 40s);
}

TEST(RebuildRoom, IsKeptOnUnequalDisksAndRacksAndForOneLossAfterAnother) {
  const std::vector<std::string> layouts{"", "", "", "", "aabbcc", "aaabbc", "aabcd", "abccc"};
  for (uint64_t seed = 0; seed < 2 * layouts.size(); ++seed) {
    SCOPED_TRACE(seed);
    const std::string& racks = layouts[seed % layouts.size()];
    Dice dice(seed);
    std::vector<uint64_t> disks(racks.empty() ? 3 + (seed % layouts.size()) : racks.size());
    for (uint64_t& bytes : disks) bytes = kDiskBytes + (racks.empty() ? dice.Below(kDiskBytes) : 0);
    EXPECT_EQ(Play(seed, PlanOf(disks), std::bind_front(FillAndLose, racks)).violation, "");
  }
}

Task<> SubmitToEach(Cluster& cluster, uint64_t jobs) {
  for (uint64_t seed = 1000; const std::string& url : cluster.Api().urls) {
    ApiClient one(cluster.client, {.urls = {url}, .token = cluster.Api().token});
    for (uint64_t count = 0; count < jobs; ++count) co_await Submit(one, "data", ++seed, false);
  }
}

Task<size_t> CountEpochs(ApiClient& api) {
  const json listing = co_await api.Get("/v1/jobs");
  const auto is_epoch = [](const json& job) { return job.at("state") == "committed"; };
  co_return std::ranges::count_if(listing.at("jobs"), is_epoch);
}

// The smallest machine, which sets the limit, comes back last.
Task<> RestartAllBesideWaitingJobs(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  const size_t epochs = (co_await Fill(cluster, api, "data", 0)).size();
  co_await SubmitToEach(cluster, 5);
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine) {
    WorkerOn(cluster, machine).Halt(false);
    if (machine > 0) WorkerOn(cluster, machine).Resume(false);
  }
  RestartCoordinators(cluster);
  co_await cluster.client.Sleep(30s);
  WorkerOn(cluster, 0).Resume(false);
  co_await cluster.client.Sleep(30s);
  EXPECT_EQ(co_await CountEpochs(api), epochs);
  co_await ExpectToSurviveTheWorst(cluster, api, 0s);
}

TEST(RebuildRoom, OutlastsARestart) {
  EXPECT_EQ(Play(1, EqualDisks(4), RestartAllBesideWaitingJobs).violation, "");
  const ClusterPlan unequal = PlanOf({kDiskBytes, 2 * kDiskBytes, 2 * kDiskBytes});
  EXPECT_EQ(Play(1, unequal, RestartAllBesideWaitingJobs).violation, "");
}

Task<> RestartAllBesideAWaitingLoad(bool workers_first, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  co_await Fill(cluster, api, "data", 0);
  TaskGroup load(cluster.client);
  load.Spawn(AddDataset(api, "other", kDiskBytes / 2, 200));
  co_await cluster.client.Sleep(5s);
  std::vector<Server*> first = cluster.Workers();
  std::vector<Server*> last;
  last.reserve(cluster.coordinators.size());
  for (Server& coordinator : cluster.coordinators) last.push_back(&coordinator);
  if (!workers_first) std::swap(first, last);
  for (Server* server : last) server->Halt(false);
  for (Server* server : first) {
    server->Halt(false);
    server->Resume(false);
  }
  co_await cluster.client.Sleep(5s);
  for (Server* server : last) server->Resume(false);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ(load.running(), 1);
  EXPECT_EQ(co_await Problems(cluster), "[]");
  WorstTwo(cluster);  // It expects room after that loss.
}

TEST(RebuildRoom, IsKeptFromALoadThatWaitsThroughARestart) {
  for (const bool workers_first : {true, false}) {
    SCOPED_TRACE(workers_first);
    PlaySeeds(EqualDisks(4), std::bind_front(RestartAllBesideAWaitingLoad, workers_first));
  }
}

Task<> FillAfterADeath(std::string racks, Cluster& cluster, ApiClient& api) {
  co_await NameRacks(cluster, racks);
  Destroy(cluster, 0);
  co_await AddDataset(api, "data", kDataBytes, 40);
  co_await cluster.client.Sleep(kRestartMax + 10s);
  co_await Fill(cluster, api, "data", 0);
  for (const Machines& lost : {Machines{0, 1, 2}, {0, 1, 3}, {0, 2, 3}})
    EXPECT_GT(LeftAfter(cluster, lost), 0);
}

TEST(RebuildRoom, IsNotOnADeadMachine) {
  for (const std::string racks : {"", "aaaa", "aabb"}) {
    SCOPED_TRACE(racks);
    EXPECT_EQ(Play(1, EqualDisks(4), std::bind_front(FillAfterADeath, racks)).violation, "");
  }
}

// The smallest machine sets the limit.
Task<> LoseAFullMachine(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  co_await Fill(cluster, api, "data", 0);
  Destroy(cluster, 0);
  co_await cluster.client.Sleep(kRestartMax);
  EXPECT_TRUE(co_await Commits(api, co_await Submit(api, "data", 1000, false)));
}

TEST(RebuildRoom, IsNotAskedOfADeadMachine) {
  const ClusterPlan plan = PlanOf({kDiskBytes / 2, kDiskBytes, kDiskBytes});
  EXPECT_EQ(Play(1, plan, LoseAFullMachine).violation, "");
}

// Such a disk reports no free space.
Task<> SubmitBesideHangingDisks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  ++WorkerOn(cluster, 0).disk.hangs;
  co_await cluster.client.Sleep(2min);
  EXPECT_TRUE(co_await Commits(api, co_await Submit(api, "data", 1, true)));
  ++WorkerOn(cluster, 1).disk.hangs;
  co_await cluster.client.Sleep(2min);
  const std::string job = co_await Submit(api, "data", 2, true);
  co_await cluster.client.Sleep(5s);
  EXPECT_THAT((co_await api.Get("/v1/jobs/" + job)).at("waiting_for"), HasSubstr("workers: "));
}

TEST(RebuildRoom, IsNotAskedOfADiskThatHangs) {
  EXPECT_EQ(Play(1, EqualDisks(2), SubmitBesideHangingDisks).violation, "");
}

// Once it has had room for all epochs, that room is kept.
Task<> AddARackOfOne(Cluster& cluster, ApiClient& api) {
  co_await NameRacks(cluster, "aabb");
  co_await AddDataset(api, "data", kDataBytes, 40);
  std::vector<std::string> epochs;
  for (uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_TRUE(
        co_await Commits(api, epochs.emplace_back(co_await Submit(api, "data", seed, true))));
  cluster.machines.back().rack = "c";
  cluster.machines.back().workers.front().Resume(false);
  co_await cluster.client.Sleep(20s);
  EXPECT_TRUE(co_await Commits(api, co_await Submit(api, "data", 100, true)));
  RestartCoordinators(cluster);
  co_await cluster.client.Sleep(30s);
  EXPECT_TRUE(co_await Commits(api, co_await Submit(api, "data", 101, true)));
  EXPECT_THAT(co_await Problems(cluster), HasSubstr(kLack));

  for (const std::string& epoch : epochs) co_await Remove(api, epoch);
  co_await cluster.client.Sleep(30s);
  co_await Fill(cluster, api, "data", 0);
  RestartCoordinators(cluster);
  co_await cluster.client.Sleep(30s);
  EXPECT_FALSE(co_await Commits(api, co_await Submit(api, "data", 102, false)));
  EXPECT_EQ(co_await Problems(cluster), "[]");
  WorstTwo(cluster);  // It expects room after that loss.
}

TEST(RebuildRoom, AnEmptyMachineInANewRackStopsNoJob) {
  ClusterPlan plan = EqualDisks(4);
  plan.disk_bytes.push_back(kDiskBytes);
  PlaySeeds(plan, AddARackOfOne);
}

// The segments that have left the rack do not fit back with their margin.
Task<> TakeADrainBack(Cluster& cluster, ApiClient& api) {
  co_await NameRacks(cluster, "aabbcc");
  co_await AddDataset(api, "data", kDataBytes, 40);
  co_await Fill(cluster, api, "data", 100);
  for (size_t machine = 0; machine < 2; ++machine) co_await Drain(api, machine);
  co_await cluster.client.Sleep(30s);
  for (size_t machine = 0; machine < 2; ++machine) co_await Drain(api, machine, "DELETE");
  co_await cluster.client.Sleep(30s);
  uint64_t seed = 1000;
  while (co_await Commits(api, co_await Submit(api, "data", seed, true))) ++seed;
  EXPECT_EQ(co_await Problems(cluster), "[]");
  WorstTwo(cluster);  // It expects room after that loss.
}

TEST(RebuildRoom, IsKeptForTwoOfThreeRacksAfterADrain) {
  EXPECT_EQ(Play(1, EqualDisks(6), TakeADrainBack).violation, "");
}

// The second try finds the copies that the first has left in the larger racks.
Task<> LoadBesideARackWhoseRoomIsKept(Cluster& cluster, ApiClient& api) {
  co_await NameRacks(cluster, "aabbc");
  co_await AddDataset(api, "data", kDataBytes, 40);
  const std::vector<std::string> epochs = co_await Fill(cluster, api, "data", 0);
  const Result<> refused = co_await Try(AddDataset(api, "more", 3 * kDataBytes, 100));
  EXPECT_THAT(refused.ok() ? "" : refused.error().what(), HasSubstr("Remove epochs"));
  for (const std::string& epoch : epochs | std::views::take(5)) co_await Remove(api, epoch);
  co_await AddDataset(api, "more", 3 * kDataBytes, 100);
  const json listing = co_await api.Get("/v1/datasets");
  EXPECT_EQ(listing.at("datasets").size(), 2);
  for (const auto& [block, holders] : PlacesOf(cluster, kBlocks)) {
    if (holders.size() >= 3) EXPECT_TRUE(holders.contains(4)) << block;
  }
}

TEST(RebuildRoom, ALoadDoesNotPassOverARackThatKeepsIt) {
  PlaySeeds(EqualDisks(5), LoadBesideARackWhoseRoomIsKept);
}

// While the rack is away, the others take its copies.
Task<> ReplaceTheDisksOfARack(Duration away, Cluster& cluster, ApiClient& api) {
  co_await NameRacks(cluster, "aabbcc");
  co_await AddDataset(api, "data", 2 * kDataBytes, 40);
  co_await Fill(cluster, api, "data", 100 * cluster.world.dice().Below(2));
  co_await cluster.client.Sleep(10s);
  for (const size_t machine : {4, 5}) {
    WorkerOn(cluster, machine).Halt(true);
    WorkerOn(cluster, machine).disk.Replace({});
  }
  co_await cluster.client.Sleep(away);
  for (const size_t machine : {4, 5}) WorkerOn(cluster, machine).Resume(true);
  co_await cluster.client.Sleep(90s);
  for (const auto& [block, holders] : PlacesOf(cluster, kBlocks))
    EXPECT_GE(*holders.rbegin(), 4) << block;
  EXPECT_EQ(co_await Problems(cluster), "[]");
  co_await ExpectToSurviveTheWorst(cluster, api, 0s);
}

TEST(RebuildRoom, KeepsNoBlockFromARackThatLacksIt) {
  for (const Duration away : {0s, 30s})
    PlaySeeds(EqualDisks(6), std::bind_front(ReplaceTheDisksOfARack, away));
}

Task<> FreeRoomForOneOfMany(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  const std::vector<std::string> epochs = co_await Fill(cluster, api, "data", 0);
  co_await SubmitToEach(cluster, 5);
  for (size_t index = 0; index < 3; ++index) {
    co_await Remove(api, epochs[index]);
    co_await cluster.client.Sleep(30s);
  }
  EXPECT_NEAR(co_await CountEpochs(api), epochs.size(), 1);
}

TEST(RebuildRoom, IsNotGivenOutByEachCoordinator) {
  PlaySeeds(EqualDisks(4), FreeRoomForOneOfMany);
}

Task<> AddCache(ApiClient& api, std::string name, const SourceFiles& source) {
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  AddOptions options{.dataset = std::move(name), .cache = true};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
}

// Loads take all that they may.
Task<> FillBesideACache(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(2'400'000);
  const SourceFiles source(records, 1, 24);
  co_await AddCache(api, "data", source);
  co_await TimeJob(api, "data", "1", /*spare=*/false);
  co_await cluster.client.Sleep(10s);
  EXPECT_FALSE((co_await Try(AddDataset(api, "other", kDiskBytes, 400))).ok());
  co_await ExpectToSurviveTheWorst(cluster, api, cluster.world.dice().Below(2) * 40s);
}

TEST(RebuildRoom, IsKeptForTheBlocksOfACacheWhichMayUseIt) {
  PlaySeeds(EqualDisks(4), FillBesideACache);
}

Task<> ReadWhole(ApiClient& api, std::string job) {
  const auto reader = co_await JobReader::Open(api, job, {});
  const auto discard = [](std::string_view) -> Task<> { co_return; };
  co_await reader->ReadShards(0, reader->layout().shards(), discard);
}

// Too few machines are left for all copies of the cache's new document.
Task<> LoseMostBesideACache(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(600'000);
  const SourceFiles source(records, 1, 24);
  co_await AddCache(api, "data", source);
  const std::string job = co_await Submit(api, "data", 1, false);
  EXPECT_TRUE(co_await Commits(api, job));
  co_await cluster.client.Sleep(10s);
  const size_t holder = *PlacesOf(cluster, "/s-").begin()->second.begin();
  for (const size_t machine : {holder, (holder + 1) % 3}) Destroy(cluster, machine);
  co_await Within(cluster.client, 1min, "the read", ReadWhole(api, job));
}

TEST(RebuildRoom, OneMachineOfThreeRebuildsAnEpochOfACache) {
  PlaySeeds(EqualDisks(3), LoseMostBesideACache);
}

// The first loss leaves last copies of the epochs in place, and those get their second at once.
Task<> FillBesideEpochsInPlace(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(kDataBytes);
  const SourceFiles source(records, 1, 24);
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  AddOptions options{.dataset = "in-place"};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/true);
  co_await AddDataset(api, "data", kDataBytes, 40);
  for (uint64_t seed = 0; seed < 15; ++seed)
    EXPECT_TRUE(co_await Commits(api, co_await Submit(api, "in-place", seed, true)));
  co_await Fill(cluster, api, "data", 0);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ(co_await Problems(cluster), "[]");
  co_await ExpectToSurviveTheWorst(cluster, api, 20s);
}

TEST(RebuildRoom, IsKeptBesideTheCopiesThatEpochsInPlaceGetBetweenTwoLosses) {
  PlaySeeds(EqualDisks(4), FillBesideEpochsInPlace);
}

// An empty folder may be a mount that comes back, so then only the second copies are sure.
Task<> LoseACachesSource(size_t files_left, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "stored", 2'000'000, 200);
  const Places blocks = PlacesOf(cluster, kBlocks);
  const Records records = IncompressibleRecords(1'200'000);
  const SourceFiles source(records, 1, 24);
  co_await AddCache(api, "data", source);
  co_await Fill(cluster, api, "data", 0);
  for (const std::string& file : source.parts().front() | std::views::drop(files_left))
    std::filesystem::remove(file);
  const auto is_cached = [&](const auto& block) { return !blocks.contains(block.first); };
  const Places all = PlacesOf(cluster, kBlocks);
  const size_t holder = *std::ranges::find_if(all, is_cached)->second.begin();
  for (const size_t machine : {holder, (holder + 1) % 6}) Destroy(cluster, machine);
  co_await cluster.client.Sleep(2min);
  Places now = PlacesOf(cluster, kBlocks);
  for (const auto& [block, holders] : blocks) EXPECT_GE(now[block].size(), 2 + files_left) << block;
}

TEST(RebuildRoom, IsNotKeptForEpochsThatCannotBeRebuilt) {
  for (const size_t files_left : {0, 1}) {
    EXPECT_EQ(Play(1, EqualDisks(6), std::bind_front(LoseACachesSource, files_left)).violation, "");
  }
}

Task<> DrainAFullCluster(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  const std::vector<std::string> epochs = co_await Fill(cluster, api, "data", 0);
  co_await Drain(api, 0);
  co_await cluster.client.Sleep(1min);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr(kLack));
  const json healing = co_await api.Get("/v1/healing");
  EXPECT_TRUE(healing.at("drained").empty());
  EXPECT_THAT(healing.at("draining").dump(), HasSubstr(kLack));

  for (size_t index = 0; index < epochs.size() * 2 / 3; ++index)
    co_await Remove(api, epochs[index]);
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(co_await Problems(cluster), "[]");
  EXPECT_EQ((co_await api.Get("/v1/healing")).at("drained").size(), 1);
}

TEST(RebuildRoom, ALackOfItFailsHealthAndHoldsUpADrain) {
  EXPECT_EQ(Play(1, EqualDisks(4), DrainAFullCluster).violation, "");
}

// Another program takes the room.
Task<> ReadWithoutRoom(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kDataBytes, 40);
  const std::string job = co_await Submit(api, "data", 1, false);
  EXPECT_TRUE(co_await Commits(api, job));
  co_await cluster.client.Sleep(10s);
  for (Server* worker : cluster.Workers()) worker->disk.sizes.insert(worker->disk.UsedBytes());
  co_await cluster.client.Sleep(10s);
  EXPECT_THAT(co_await Problems(cluster), HasSubstr(kLack));
  Destroy(cluster, *PlacesOf(cluster, "/s-").begin()->second.begin());
  co_await cluster.client.Sleep(5s);
  const Result<> read = co_await Try(ReadWhole(api, job));
  EXPECT_THAT(read.ok() ? "" : read.error().what(), HasSubstr("disks are too full"));
}

TEST(RebuildRoom, AReadThatWaitsForItSaysSo) {
  EXPECT_EQ(Play(1, EqualDisks(4), ReadWithoutRoom).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
