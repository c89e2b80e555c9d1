// What `eshuf verify` says of copies that move, are slow, or are really bad.
#include "cluster/client/read/verify.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr std::string_view kSegments = "/s-";

// Every segment has its two copies by the time that the reader learns where they are.
Task<std::unique_ptr<JobReader>> OpenAnEpoch(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 4'000'000, 24);
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(10s);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  co_return co_await JobReader::Open(api, job);
}

Task<> ExpectCopies(JobReader& job, uint64_t bad, uint64_t unchecked) {
  const VerifiedCopies copies = co_await VerifyJob(job, [](uint64_t) {});
  EXPECT_EQ(copies.good, (2 * job.layout().segments().size()) - bad - unchecked);
  EXPECT_EQ(copies.bad, bad);
  EXPECT_EQ(copies.unchecked, unchecked);
}

std::vector<std::string> SegmentsOn(const Server& worker) {
  std::vector<std::string> paths = worker.disk.BlobPaths();
  std::erase_if(paths, [](const auto& path) { return path.find(kSegments) == std::string::npos; });
  return paths;
}

Task<> MoveCopies(Cluster& cluster, ApiClient& api) {
  const std::unique_ptr<JobReader> job = co_await OpenAnEpoch(cluster, api);
  Server& worker = WorkerOn(cluster, 0);
  const std::vector<std::string> moved = SegmentsOn(worker);
  EXPECT_FALSE(moved.empty());
  co_await SetDraining(cluster, cluster.machines.front(), true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines.front(), 2min));
  for (const std::string& path : moved) worker.disk.Remove(path);
  co_await ExpectCopies(*job, /*bad=*/0, /*unchecked=*/0);
}

TEST(Verify, ACopyThatHasMovedIsCheckedInItsNewPlace) { PlaySeeds({}, MoveCopies); }

Task<> EndHangAfter(Host& host, FakeDisk& disk, Duration length) {
  co_await host.Sleep(length);
  --disk.hangs;
}

// The holder's disk hangs for longer than one call waits.
Task<> SlowAHolder(Cluster& cluster, ApiClient& api) {
  const std::unique_ptr<JobReader> job = co_await OpenAnEpoch(cluster, api);
  FakeDisk& disk = WorkerOn(cluster, 0).disk;
  ++disk.hangs;
  TaskGroup relief(cluster.client);
  relief.Spawn(EndHangAfter(cluster.client, disk, 25s));
  co_await ExpectCopies(*job, /*bad=*/0, /*unchecked=*/0);
}

TEST(Verify, ASlowHolderIsAskedAgain) { PlaySeeds({}, SlowAHolder); }

// With two machines, the healer has no other place for the copies.
Task<> PauseAHolder(Cluster& cluster, ApiClient& api) {
  const std::unique_ptr<JobReader> job = co_await OpenAnEpoch(cluster, api);
  WorkerOn(cluster, 0).process.pauses = 1;
  co_await ExpectCopies(*job, /*bad=*/0, /*unchecked=*/job->layout().segments().size());
}

TEST(Verify, TheCopiesOfASilentHolderAreNeitherGoodNorBad) {
  PlaySeeds({.machines = 2}, PauseAHolder);
}

Task<> SpoilTwoCopies(Cluster& cluster, ApiClient& api) {
  const std::unique_ptr<JobReader> job = co_await OpenAnEpoch(cluster, api);
  Server& worker = *std::ranges::max(cluster.Workers(), {},
                                     [](const Server* one) { return SegmentsOn(*one).size(); });
  const std::vector<std::string> paths = SegmentsOn(worker);
  worker.disk.Remove(paths.at(0));
  worker.disk.SpoilSector(paths.at(1));
  co_await ExpectCopies(*job, /*bad=*/2, /*unchecked=*/0);
}

TEST(Verify, AMissingAndAnUnreadableCopyAreBad) { PlaySeeds({}, SpoilTwoCopies); }

}  // namespace
}  // namespace eshuf::sim
