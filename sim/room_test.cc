// What the healer does with the room that is left on disks that are nearly full.
#include <gtest/gtest.h>

#include <functional>
#include <utility>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

// The second copies would need several times the room that is left, and the rebuild a part of it.
Task<> LoseTwoNearlyFullDisks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "filler", 20'000'000, 2000);
  co_await AddDataset(api, "data", 100'000, 10);
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(20s);
  const auto [segment, holders] = *PlacesOf(cluster, "/s-").begin();
  for (Server* worker : cluster.Workers())
    worker->disk.sizes.insert(worker->disk.UsedBytes() + 700'000);
  for (const size_t machine : holders) Destroy(cluster, machine);
  co_await cluster.client.Sleep(2min);
  EXPECT_TRUE(PlacesOf(cluster, "/s-").contains(segment));
}

TEST(Room, SecondCopiesLeaveItToLostSegments) {
  EXPECT_EQ(Play(1, {}, LoseTwoNearlyFullDisks).violation, "");
}

Task<> JoinFullCaches(bool one_is_away, Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(4'000'000);
  const SourceFiles source(records, 100, 1);
  for (uint32_t part = 0; part < 100; ++part) {
    const Inputs inputs = ListInputs(source.parts()[part], "lines");
    AddOptions options{.dataset = "cache", .part = part, .parts = 100, .cache = true};
    co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  }
  co_await AddDataset(api, "data", 20'000, 20);
  if (one_is_away) co_await GoAwayInMaintenance(cluster, api, 0);
  co_await cluster.client.Sleep(1min);
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine) {
    FakeDisk& disk = WorkerOn(cluster, machine).disk;
    disk.sizes.insert(disk.UsedBytes() * 10 / 9);
  }
  Server& spare = WorkerOn(cluster, cluster.plan.machines);
  spare.disk.sizes.insert(4'000'000);
  spare.Resume(true);
  co_await cluster.client.Sleep(2min);
  EXPECT_GT(spare.disk.UsedBytes(), 500'000);
}

TEST(Room, ANewWorkerRelievesDisksThatCachesHaveFilled) {
  for (const bool one_is_away : {false, true}) {
    EXPECT_EQ(Play(1, {}, std::bind_front(JoinFullCaches, one_is_away)).violation, "");
  }
}

}  // namespace
}  // namespace eshuf::sim
