// Workers with several disks.
#include <gtest/gtest.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

// Links and cores are ample, and no page cache hides the disks.
ClusterPlan BoundByDisks(uint32_t disks) {
  return {.machines = 2,
          .disks_per_worker = disks,
          .copies = 1,
          .worker_memory_bytes = 577'000'000,
          .links = {.delay = 150us, .window_bytes = 256 * kKiB},
          .compute = {.offload = 200us, .cores = 32},
          .hardware = HardwareSpeeds{.link_bytes_per_second = 200'000'000,
                                     .disk_bytes_per_second = 1'000'000,
                                     .core_bytes_per_second = 4'000'000'000,
                                     .core_bytes_per_message = 8000,
                                     .slice_bytes = 64 * kKiB,
                                     .cached = false}};
}

struct Times {
  double load = 0;
  double job = 0;
};

Task<> TimeAnEpoch(double slowness, Times& times, Cluster& cluster, ApiClient& api) {
  for (Server* worker : cluster.Workers()) {
    if (worker->more_disks.empty()) continue;
    std::optional<Hardware>& drive = worker->more_disks.back().drive;
    CHECK(drive.has_value());
    drive->disk_reads.slowness = drive->disk_writes.slowness = slowness;
  }
  const Instant began = cluster.world.now();
  TaskGroup loads(cluster.client);
  for (int load = 0; load < 4; ++load) {
    loads.Spawn(AddDataset(api, fmt::format("data{}", load), 16'000'000, 64));
  }
  co_await loads.Join();
  times.load = Seconds(cluster.world.now() - began);
  times.job = co_await TimeJob(api, "data*", "1", /*spare=*/false);
}

Times TimesWith(uint32_t disks, double slowness_of_one = 1) {
  Times times;
  const auto script = std::bind_front(TimeAnEpoch, slowness_of_one, std::ref(times));
  EXPECT_EQ(Play(1, BoundByDisks(disks), script).violation, "");
  fmt::print("{} disks, one at 1/{} of their speed: load {:.1f} s, job {:.1f} s\n", disks,
             slowness_of_one, times.load, times.job);
  return times;
}

TEST(SeveralDisks, EightWorkAtOnce) {
  const Times one = TimesWith(1);
  const Times eight = TimesWith(8);
  EXPECT_LT(eight.load, 5) << "eight disks need 4 s for a machine's 32 MB";
  EXPECT_GT(one.job / eight.job, 5);
}

TEST(SeveralDisks, ASlowOneGetsLess) {
  // With its equal share of 4 MB, the slow disk would take 40 s for the load, and longer for the
  // job.
  const Times times = TimesWith(8, 10);
  EXPECT_LT(times.load, 25);
  EXPECT_LT(times.job, 30);
}

size_t BlocksOn(const FakeDisk& disk) {
  return std::ranges::count_if(disk.BlobPaths(), [](const std::string& path) {
    return path.find(kBlocks) != std::string::npos;
  });
}

Task<> LoseOneDisk(FakeDisk::Death death, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 60);
  Server& worker = WorkerOn(cluster, 0);
  const WorkerId id = worker.Id();
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  EXPECT_NEAR(BlocksOn(worker.disk), blocks / 3.0, 3);
  worker.disk.death = death;
  co_await TimeJob(api, "data", "1");
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(worker.Id(), id);
  EXPECT_EQ(BlocksOn(worker.more_disks[0]) + BlocksOn(worker.more_disks[1]), blocks);

  worker.disk.death = FakeDisk::Death::kNone;
  co_await cluster.client.Sleep(30min);
  EXPECT_EQ(BlocksOn(worker.disk) + BlocksOn(worker.more_disks[0]) + BlocksOn(worker.more_disks[1]),
            blocks);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) EXPECT_EQ(machines.size(), 3);
}

TEST(SeveralDisks, ADeadOneIsHealedOnTheOthersAndLeavesNoDuplicatesOnceItIsBack) {
  for (const auto death : {FakeDisk::Death::kErrors, FakeDisk::Death::kHangs}) {
    const ClusterPlan plan{.machines = 3, .disks_per_worker = 3};
    EXPECT_EQ(Play(1, plan, std::bind_front(LoseOneDisk, death)).violation, "");
  }
}

ClusterPlan OneCopy() { return {.machines = 3, .disks_per_worker = 3, .copies = 1}; }

// Returns the disk once its worker has dropped it.
Task<FakeDisk*> DropADisk(Cluster& cluster) {
  FakeDisk& disk = WorkerOn(cluster, 0).disk;
  EXPECT_GT(BlocksOn(disk), 0);
  disk.death = FakeDisk::Death::kErrors;
  co_await cluster.client.Sleep(30s);
  co_return &disk;
}

Task<> DrainWithoutADisk(bool is_replaced, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 60);
  FakeDisk* const disk = co_await DropADisk(cluster);
  Machine& machine = cluster.machines.front();
  co_await SetDraining(cluster, machine, true);
  EXPECT_FALSE(co_await AwaitDrained(cluster, cluster.client, machine, 1min));
  if (is_replaced) disk->Replace({});
  disk->death = FakeDisk::Death::kNone;
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, machine, 2min));
  Destroy(cluster, 0);
  if (!is_replaced) co_await TimeJob(api, "data", "1");
}

TEST(SeveralDisks, ADrainWaitsForADroppedOneWithLastCopies) {
  for (const bool is_replaced : {false, true}) {
    EXPECT_EQ(Play(1, OneCopy(), std::bind_front(DrainWithoutADisk, is_replaced)).violation, "");
  }
}

Task<> DrainWithoutASpareDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 60);
  co_await DropADisk(cluster);
  co_await SetDraining(cluster, cluster.machines.front(), true);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines.front(), 2min));
}

TEST(SeveralDisks, ADrainNeedsNoDiskWhoseDataOthersHave) {
  PlaySeeds({.machines = 4, .disks_per_worker = 3}, DrainWithoutASpareDisk);
}

Task<> ReviveAfter(Host& host, FakeDisk& disk, Duration length) {
  co_await host.Sleep(length);
  disk.death = FakeDisk::Death::kNone;
}

Task<> ShuffleWithoutADisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 60);
  FakeDisk* const disk = co_await DropADisk(cluster);
  TaskGroup repair(cluster.client);
  repair.Spawn(ReviveAfter(cluster.client, *disk, 150s));
  EXPECT_GT(co_await TimeJob(api, "data", "1"), 145);
}

TEST(SeveralDisks, AJobWaitsForADroppedOneWithItsInput) {
  EXPECT_EQ(Play(1, OneCopy(), ShuffleWithoutADisk).violation, "");
}

// Asks for a minute, as a reader does that has met a failure.
Task<bool> IsCalledLost(ApiClient& api, std::string job) {
  const HttpRequest request{
      .method = "GET", .path = "/v1/jobs/" + job + "/segments", .query = {{"failed", "1"}}};
  for (int second = 0; second < 60; ++second) {
    if ((co_await Try(api.SendForJson(request))).Is(ErrorKind::kConflict)) co_return true;
    co_await api.host().Sleep(1s);
  }
  co_return false;
}

// The epoch cannot be rebuilt, since its dataset is lost for good.
Task<> ReadWithoutADisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 10'000, 1);
  co_await TimeJob(api, "data", "1", /*spare=*/false);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  std::vector<FakeDisk*> holders;
  for (Server* worker : cluster.Workers()) {
    for (FakeDisk* disk : worker->Disks()) {
      for (const std::string& path : disk->BlobPaths()) {
        if (path.find(kBlocks) != std::string::npos) disk->Remove(path);
        if (path.find("/s-") != std::string::npos) holders.push_back(disk);
      }
    }
  }
  for (FakeDisk* disk : holders) disk->death = FakeDisk::Death::kErrors;
  EXPECT_FALSE(co_await IsCalledLost(api, job));
  for (FakeDisk* disk : holders) {
    disk->Replace({});
    disk->death = FakeDisk::Death::kNone;
  }
  EXPECT_TRUE(co_await IsCalledLost(api, job));
}

TEST(SeveralDisks, AnEpochIsNotCalledLostUntilItsDiskIsReplaced) {
  EXPECT_EQ(Play(1, OneCopy(), ReadWithoutADisk).violation, "");
}

Task<> FailAllReads(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  cluster.world.on_logged = [](std::string_view event) { EXPECT_NE(event, "disk_dropped"); };
  for (Server* worker : cluster.Workers()) ++worker->disk.read_failures;
  co_await cluster.client.Sleep(20s);
  for (Server* worker : cluster.Workers()) --worker->disk.read_failures;
  co_await TimeJob(api, "data", "1");
}

TEST(SeveralDisks, AFailureOfAllIsNoLoss) {
  const Outcome outcome = Play(1, {.disks_per_worker = 3}, FailAllReads);
  EXPECT_EQ(outcome.violation, "");
}

}  // namespace
}  // namespace eshuf::sim
