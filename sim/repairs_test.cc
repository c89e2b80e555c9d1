// How long data stays short of copies while large jobs keep the links full.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>

#include "cluster/client/load/upload.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/store/segment.h"
#include "sim/beds.h"
#include "sim/churn.h"
#include "sim/departures.h"
#include "sim/source_files.h"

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

// On full links the grace is longer, and half of the machines hold all the other copies.
Task<> LoseCopiesOfAnEpoch(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "cold", kColdBytes, 400);
  const Places segments = co_await ShuffleCold(cluster, api);
  const Duration limit = kHealingGrace + 20s + (2 * TimeAtAThird(2 * kColdBytes)) + kMargin;
  co_await ExpectHealedBesideJobs(cluster, api, segments, 2, limit);
}

TEST(Repairs, AnEpochGetsAThirdOfTheLinksBesideLargeJobs) {
  EXPECT_EQ(Play(1, SlowLinks(kMachines, kLinkBytesPerSecond), LoseCopiesOfAnEpoch).violation, "");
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

}  // namespace
}  // namespace eshuf::sim
