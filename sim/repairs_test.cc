// How long data stays short of copies while large jobs keep the links full.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>

#include "cluster/client/load/upload.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/store/segment.h"
#include "sim/beds.h"
#include "sim/churn.h"
#include "sim/departures.h"
#include "sim/source_files.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 12;
constexpr uint64_t kLinkBytesPerSecond = 200'000;
constexpr uint64_t kHotBytes = 24'000'000;
constexpr uint64_t kColdBytes = 48'000'000;

// For noticing the loss, for the surveys, and for the last few copies.
constexpr Duration kMargin = 10s;

// What the others need for one machine's part of so many bytes, with a third of their links.
Duration TimeAtAThird(uint64_t bytes) {
  return 3 * Duration(1s) * (bytes / kMachines) / ((kMachines - 1) * kLinkBytesPerSecond);
}

Task<> ShuffleForEver(ApiClient& api, std::string run) {
  for (int epoch = 0;; ++epoch) {
    co_await TimeJob(api, "hot", run + std::to_string(epoch), /*spare=*/false);
  }
}

Task<> KeepBusy(ApiClient& api, TaskGroup& runs) {
  co_await AddDataset(api, "hot", kHotBytes, 200);
  for (const char* run : {"a", "b", "c"}) runs.Spawn(ShuffleForEver(api, run));
  co_await api.host().Sleep(5s);
}

size_t FewestCopiesOf(const Places& blobs, const Cluster& cluster) {
  Places now = PlacesOf(cluster, "/");
  size_t fewest = SIZE_MAX;
  for (const std::string& path : std::views::keys(blobs))
    fewest = std::min(fewest, now[path].size());
  return fewest;
}

// Returns the epoch's segments, once they have their spares.
Task<Places> ShuffleCold(Cluster& cluster, ApiClient& api) {
  co_await TimeJob(api, "cold", "1");
  const Places segments = PlacesOf(cluster, fmt::format("/{}", kSegmentNamePrefix));
  while (FewestCopiesOf(segments, cluster) < 2) co_await api.host().Sleep(1s);
  co_await api.host().Sleep(10s);
  co_return segments;
}

Task<> ExpectHealedBesideJobs(Cluster& cluster, ApiClient& api, Places blobs, size_t copies,
                              Duration limit) {
  TaskGroup runs(cluster.client);
  co_await KeepBusy(api, runs);
  Destroy(cluster, 0);
  EXPECT_EQ(FewestCopiesOf(blobs, cluster), copies - 1);
  co_await api.host().Sleep(limit);
  EXPECT_EQ(FewestCopiesOf(blobs, cluster), copies);
}

Task<> LoseCopiesOfADataset(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "cold", kColdBytes, 400);
  const Duration limit =
      kHealingGraceBesideJobs + TimeAtAThird(3 * (kColdBytes + kHotBytes)) + kMargin;
  co_await ExpectHealedBesideJobs(cluster, api, PlacesOf(cluster, kBlocks), 3, limit);
}

TEST(Repairs, ADatasetGetsAThirdOfTheLinksBesideLargeJobs) {
  EXPECT_EQ(Play(1, SlowLinks(kMachines, kLinkBytesPerSecond), LoseCopiesOfADataset).violation, "");
}

Task<> LoseCopiesOfAnEpoch(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "cold", kColdBytes, 400);
  const Places segments = co_await ShuffleCold(cluster, api);
  const Duration limit = kHealingGrace + TimeAtAThird(2 * kColdBytes) + kMargin;
  co_await ExpectHealedBesideJobs(cluster, api, segments, 2, limit);
}

// Full links delay the heartbeats, which makes the grace a little longer.
TEST(Repairs, AnEpochGetsAThirdOfTheLinksBesideLargeJobs) {
  const ClusterPlan plan = SlowLinks(kMachines, kLinkBytesPerSecond);
  for (const uint64_t seed : {1, 3, 5}) {
    EXPECT_EQ(Play(seed, plan, LoseCopiesOfAnEpoch).violation, "");
  }
}

Task<> CountSegmentsOfPairs(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "cold", kColdBytes, 400);
  co_await ShuffleCold(cluster, api);
  std::map<std::set<size_t>, size_t> by_pair;
  const Places segments = PlacesOf(cluster, fmt::format("/{}", kSegmentNamePrefix));
  for (const auto& [path, machines] : segments) ++by_pair[machines];
  const size_t pairs = kMachines * (kMachines - 1) / 2;
  EXPECT_GT(by_pair.size(), pairs * 9 / 10);
  EXPECT_LE(std::ranges::max(std::views::values(by_pair)), 7 * segments.size() / pairs / 3);
}

// Or a few links would have to make good a loss.
TEST(Repairs, TheSparesOfAMachineAreSpreadOverAllOthers) {
  EXPECT_EQ(Play(1, SlowLinks(kMachines, kLinkBytesPerSecond), CountSegmentsOfPairs).violation, "");
}

Task<> LoseCopiesOfAnEpochInPlace(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(kColdBytes);
  const SourceFiles source(records, 1, 48);
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  AddOptions options{.dataset = "cold"};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/true);
  const Places segments = co_await ShuffleCold(cluster, api);
  co_await ExpectHealedBesideJobs(cluster, api, segments, 2,
                                  TimeAtAThird(2 * kColdBytes) + kMargin);
}

TEST(Repairs, TheLastCopyOfASegmentWhoseFilesMayBeGoneWaitsForNothing) {
  const ClusterPlan plan = SlowLinks(kMachines, kLinkBytesPerSecond);
  EXPECT_EQ(Play(1, plan, LoseCopiesOfAnEpochInPlace).violation, "");
}

constexpr uint64_t kSharedLinkBytesPerSecond = 3 * kLinkBytesPerSecond;

// The busiest link bounds the time, as each machine must send its own last copies.
Task<> LoseTwoMachinesAtOnce(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "cold", kColdBytes, 400);
  const size_t block_bytes = kColdBytes / PlacesOf(cluster, kBlocks).size();
  TaskGroup runs(cluster.client);
  co_await KeepBusy(api, runs);
  const Places blocks = PlacesOf(cluster, kBlocks);
  for (const size_t machine : {0, 1}) Destroy(cluster.machines[machine]);
  std::map<size_t, size_t> last_copies;
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    if (machines.size() == 1) ++last_copies[*machines.begin()];
  }
  const uint64_t bytes = block_bytes * std::ranges::max(std::views::values(last_copies));
  const Duration at_nine_tenths = Duration(1s) * bytes / (kSharedLinkBytesPerSecond * 9 / 10);
  co_await api.host().Sleep(kDeadAfter + at_nine_tenths + 3s);
  EXPECT_EQ(FewestCopiesOf(blocks, cluster), 2);
}

TEST(Repairs, LastCopiesHoldBackTheJobsOfAllWorkersOnTheirMachines) {
  ClusterPlan plan = SlowLinks(6, kSharedLinkBytesPerSecond);
  plan.workers_per_machine = 4;
  EXPECT_EQ(Play(1, plan, LoseTwoMachinesAtOnce).violation, "");
}

// A process that is killed refuses calls, so the first look does not wait for it.
Task<> KillTwoAfterACommonStall(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "cold", 2'000'000, 200);
  co_await api.host().Sleep(10s);
  for (Server* const worker : cluster.Workers()) ++worker->process.pauses;
  co_await api.host().Sleep(1500ms);
  for (Server* const worker : cluster.Workers()) --worker->process.pauses;
  co_await api.host().Sleep(1s);
  const Places blocks = PlacesOf(cluster, kBlocks);
  for (const size_t machine : blocks.begin()->second | std::views::take(2)) {
    WorkerOn(cluster, machine).Halt(/*power_lost=*/false);
    cluster.machines[machine].present = false;
  }
  EXPECT_EQ(FewestCopiesOf(blocks, cluster), 1);
  co_await api.host().Sleep(kHealingGrace - 3s);
  EXPECT_EQ(FewestCopiesOf(blocks, cluster), 2);
}

TEST(Repairs, LastCopiesBeginOnceTheirHoldersNoLongerSeemToStall) {
  PlaySeeds(SlowLinks(6, 10'000'000), KillTwoAfterACommonStall);
}

}  // namespace
}  // namespace eshuf::sim
