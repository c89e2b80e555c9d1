// A job waits for its blocks, whatever has become of their holders or its coordinator meanwhile.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

Task<std::string> Submit(ApiClient& api) {
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}, {"spare", false}};
  co_return (co_await api.Post("/v1/jobs", request)).at("job");
}

Task<> ExpectCommit(ApiClient& api, std::string job) {
  nlohmann::json status;
  for (int second = 0; second < 600 && status["state"] != "committed"; ++second) {
    co_await api.host().Sleep(1s);
    status = co_await api.Get("/v1/jobs/" + job);
  }
  EXPECT_EQ(status.at("state"), "committed") << status.dump();
}

// The job is far larger than its dataset, so that it outlasts the drains.
Task<> RebootTheNewHolders(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 24);
  const nlohmann::json request{
      {"datasets", std::vector<std::string>(100, "data")}, {"seed", "1"}, {"spare", false}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  co_await api.host().Sleep(1s);
  const auto [block, old] = *PlacesOf(cluster, kBlocks).begin();
  for (const size_t machine : old) co_await SetDraining(cluster, cluster.machines[machine], true);
  std::set<size_t> now = old;
  while (std::ranges::find_first_of(now, old) != now.end()) {
    co_await api.host().Sleep(500ms);
    now = PlacesOf(cluster, kBlocks).at(block);
  }
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("state"), "running");
  for (const size_t machine : now) WorkerOn(cluster, machine).Halt(false);
  for (const size_t machine : old) {
    WorkerOn(cluster, machine).Halt(false);
    WorkerOn(cluster, machine).Resume(false);
  }
  co_await api.host().Sleep(120s);
  for (const size_t machine : now) WorkerOn(cluster, machine).Resume(false);
  co_await ExpectCommit(api, job);
}

TEST(MovedBlocks, AJobWaitsForHoldersThatGotThemAfterItBegan) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = 8;
  plan.hardware->link_bytes_per_second = 100'000;
  plan.copies = 1;
  EXPECT_EQ(Play(1, plan, RebootTheNewHolders).violation, "");
}

constexpr uint32_t kParts = 20;
constexpr DatasetPlan kSmallCache{.records = 30'000, .record_bytes_max = 200};

using Strike = std::function<void(Cluster&, Server&)>;

Task<> CacheInParts(const SourceFiles& source, ApiClient& api) {
  for (uint32_t part = 0; part < kParts; ++part) {
    const Inputs inputs = ListInputs(source.parts()[part], "lines");
    AddOptions options{.dataset = "data", .part = part, .parts = kParts, .cache = true};
    co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  }
}

Task<> StrikeAHolderOfACache(DatasetPlan data, Strike strike, Cluster& cluster, ApiClient& api) {
  const Records records(data);
  const SourceFiles source(records, kParts, 1);
  co_await CacheInParts(source, api);
  strike(cluster, WorkerOn(cluster, HolderOfFirstBlock(cluster)));
  co_await Within(api.host(), 120s, "the job", TimeJob(api, "data", "1"));
}

TEST(MovedBlocks, AJobGoesRoundAnOnlyHolderWhoseDiskHangs) {
  const Strike hang = [](Cluster& /*cluster*/, Server& holder) { ++holder.disk.hangs; };
  EXPECT_EQ(
      Play(1, {.machines = 5}, std::bind_front(StrikeAHolderOfACache, kSmallCache, hang)).violation,
      "");
}

void CutOffFrom(size_t others, Cluster& cluster, Server& holder) {
  std::vector<Server*> workers = cluster.Workers();
  std::erase(workers, &holder);
  for (Server* other : workers | std::views::take(others)) {
    holder.process.network().CutBothWays(other->process.network());
  }
}

TEST(MovedBlocks, AJobGoesRoundAnOnlyHolderWhoseLinksAreBroken) {
  for (const auto [machines, links] : {std::pair(5U, 4U), {5, 2}, {5, 1}, {3, 2}, {3, 1}, {2, 1}}) {
    const Strike cut = std::bind_front(CutOffFrom, links);
    const Script script = std::bind_front(StrikeAHolderOfACache, kSmallCache, cut);
    EXPECT_EQ(Play(1, {.machines = machines}, script).violation, "") << links << " of " << machines;
  }
}

constexpr DatasetPlan kCacheForWaves{
    .records = 40'000, .record_bytes_max = 2000, .compresses = false};

// Returns how many passes over the source were made.
uint64_t ExpectNoCopyDeleted(const Script& script) {
  const ClusterPlan plan{.worker_memory_bytes = 24'000'000, .links = {.bytes_per_second = 500'000}};
  Outcome outcome = Play(1, plan, script);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["job_in_waves"], 1);
  EXPECT_EQ(outcome.counts["reclaimed"], 0);
  return outcome.counts["source_reread"];
}

TEST(MovedBlocks, WhatAJobCopiesRoundBrokenLinksStaysWhileItRuns) {
  const Strike cut = std::bind_front(CutOffFrom, 4);
  EXPECT_LE(ExpectNoCopyDeleted(std::bind_front(StrikeAHolderOfACache, kCacheForWaves, cut)), 1);
}

// A job makes no copies of its own once it has found its source changed, or the holder cut off.
Task<> MendOnceAPassIsNeeded(Cluster& cluster, SourceFiles& source) {
  const Counts& counts = cluster.world.outcome().counts;
  while (!counts.contains("source_not_copied") && !counts.contains("links_broken")) {
    co_await cluster.client.Sleep(1ms);
  }
  source.Mend();
}

Task<> MendAfterSomePasses(Cluster& cluster, SourceFiles& source) {
  co_await cluster.client.Sleep(50s);
  source.Mend();
}

Task<> CutOffAHolderAndSpoilAtFirst(Task<> (*mend)(Cluster&, SourceFiles&), Cluster& cluster,
                                    ApiClient& api) {
  const Records records(kCacheForWaves);
  SourceFiles source(records, kParts, 1);
  co_await CacheInParts(source, api);
  CutOffFrom(4, cluster, WorkerOn(cluster, HolderOfFirstBlock(cluster)));
  Dice dice(1);
  for (uint32_t spoilt = 0; spoilt < 10 * kParts; ++spoilt) source.Spoil(dice);
  TaskGroup mending(cluster.client);
  mending.Spawn(mend(cluster, source));
  co_await Within(api.host(), 120s, "the job", TimeJob(api, "data", "1"));
}

TEST(MovedBlocks, WhatIsReadAgainRoundBrokenLinksStaysWhileTheJobRuns) {
  const Script script = std::bind_front(CutOffAHolderAndSpoilAtFirst, MendOnceAPassIsNeeded);
  EXPECT_EQ(ExpectNoCopyDeleted(script), 1);
}

// The job holds most of the workers' memory while it waits.
TEST(MovedBlocks, AJobGoesOnOnceMissingFilesAreBack) {
  const Script script = std::bind_front(CutOffAHolderAndSpoilAtFirst, MendAfterSomePasses);
  EXPECT_GE(ExpectNoCopyDeleted(script), 1);
}

Task<> RebootDrainingHoldersAndCoordinators(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const std::set<size_t> away = PlacesOf(cluster, kBlocks).begin()->second;
  for (const size_t machine : away) WorkerOn(cluster, machine).Halt(false);
  for (const size_t machine : away) co_await SetDraining(cluster, cluster.machines[machine], true);
  const std::string job = co_await Submit(api);
  co_await api.host().Sleep(10s);
  RestartCoordinators(cluster);
  co_await api.host().Sleep(300s);
  for (const size_t machine : away) WorkerOn(cluster, machine).Resume(false);
  co_await ExpectCommit(api, job);
}

TEST(MovedBlocks, ANewCoordinatorWaitsForHoldersThatRebootDuringTheirDrain) {
  EXPECT_EQ(
      Play(1, {.machines = 7, .coordinators = 1}, RebootDrainingHoldersAndCoordinators).violation,
      "");
}

}  // namespace
}  // namespace eshuf::sim
