// Many machines are told that they will be taken away, and are drained against that deadline.
#include <gmock/gmock.h>

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/load/upload.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/operations.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 24;
constexpr uint32_t kLeaving = kMachines / 3;

// A leaving machine's link needs 30 s for all that it holds of the datasets.
constexpr uint64_t kStoredBytes = 48'000'000;
constexpr Duration kNotice = 30s;

ClusterPlan SlowLinks() {
  return {.machines = kMachines,
          .worker_memory_bytes = 23'000'000,
          .hardware = HardwareSpeeds{.link_bytes_per_second = 200'000,
                                     .disk_bytes_per_second = 100'000'000,
                                     .core_bytes_per_second = 1'000'000'000,
                                     .core_bytes_per_message = 100,
                                     .slice_bytes = 4 * kKiB,
                                     .cached = true}};
}

Task<> ShuffleForEver(ApiClient& api, nlohmann::json datasets, std::string seed) {
  for (uint64_t epoch = 0;; ++epoch) {
    const nlohmann::json request{{"datasets", datasets}, {"seed", seed}, {"epoch", epoch}};
    nlohmann::json job = co_await api.Post("/v1/jobs", request);
    const HttpRequest wait{.method = "GET",
                           .path = "/v1/jobs/" + job.at("job").get<std::string>(),
                           .query = {{"wait", "10"}}};
    while (job.at("state") == "queued" || job.at("state") == "running") {
      job = co_await api.SendForJson(wait);
    }
  }
}

// The notices come one after another, so the healer has begun on the first before it knows of the
// last.
Task<> GiveNotice(uint64_t datasets, Cluster& cluster, ApiClient& api) {
  nlohmann::json names = nlohmann::json::array();
  for (uint64_t index = 0; index < datasets; ++index) {
    names.push_back(std::to_string(index));
    co_await AddDataset(api, names.back(), kStoredBytes / datasets, 1500 / datasets);
  }
  TaskGroup teams(cluster.client);
  for (const char* seed : {"1", "2"}) teams.Spawn(ShuffleForEver(api, names, seed));
  co_await cluster.client.Sleep(20s);

  const Places blocks = PlacesOf(cluster, kBlocks);
  std::set<size_t> leaving = blocks.begin()->second;
  while (leaving.size() < kLeaving) leaving.insert(cluster.world.dice().Below(kMachines));
  for (const size_t machine : leaving) {
    co_await SetDraining(cluster, cluster.machines[machine], true);
    co_await cluster.client.Sleep(1s);
  }
  co_await cluster.client.Sleep(kNotice - (kLeaving * 1s));
  teams.Cancel();
  for (const size_t machine : leaving) Destroy(cluster.machines[machine]);
  const Places left = PlacesOf(cluster, kBlocks);
  const auto is_lost = [&](const std::string& path) { return !left.contains(path); };
  EXPECT_EQ(std::ranges::count_if(std::views::keys(blocks), is_lost), 0);
  const MetaListing records = co_await cluster.etcd.store.List(keys::Of(keys::kDatasets), 0);
  for (const MetaEntry& entry : records.entries) {
    const pb::Blob document = Decode<pb::DatasetRecord>(entry)->contents().document();
    EXPECT_FALSE(PlacesOf(cluster, document.name()).empty());
  }
}

TEST(Notice, AThirdOfTheMachinesLeaveBesideJobsAndNoBlockIsLost) {
  EXPECT_EQ(Play(1, SlowLinks(), std::bind_front(GiveNotice, 3)).violation, "");
}

// More than the healer looks at at once.
TEST(Notice, NoDatasetsLastCopiesWaitForTheFurtherCopiesOfOthers) {
  EXPECT_EQ(Play(2, SlowLinks(), std::bind_front(GiveNotice, 100)).violation, "");
}

// Without the slow link, all data moves in 5 s. The second notice finds that link busy.
Task<> LeaveBesideASlowReceiver(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 30'000'000, 100);
  const Places blocks = PlacesOf(cluster, kBlocks);
  cluster.machines[6].hardware->link_in.slowness = 500;
  for (const std::vector<size_t>& leaving : {std::vector<size_t>{0, 1, 2, 3, 4, 5}, {7}}) {
    for (const size_t machine : leaving)
      co_await SetDraining(cluster, cluster.machines[machine], true);
    co_await cluster.client.Sleep(20s);
    for (const size_t machine : leaving) Destroy(cluster.machines[machine]);
    EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks.size());
    if (!std::exchange(cluster.machines.back().present, true))
      cluster.machines.back().workers.front().Resume(true);
  }
}

TEST(Notice, NoLastCopyWaitsForASlowReceiver) {
  ClusterPlan plan = SlowLinks();
  plan.machines = 8;
  plan.worker_memory_bytes = 64'000'000;
  plan.hardware->link_bytes_per_second = 6'000'000;
  for (const uint64_t seed : {1, 2, 3})
    EXPECT_EQ(Play(seed, plan, LeaveBesideASlowReceiver).violation, "");
}

// The caches are more than the healer looks at at once, and take far longer to move than it has.
Task<> LeaveWithCaches(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(400'000);
  const SourceFiles source(records, 1, 1);
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  for (size_t machine = 3; machine < 6; ++machine)
    co_await SetDraining(cluster, cluster.machines[machine], true);
  co_await cluster.client.Sleep(3s);
  for (int cache = 0; cache < 70; ++cache) {
    AddOptions options{.dataset = std::to_string(cache), .cache = true};
    co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  }
  const Places cached = PlacesOf(cluster, kBlocks);
  co_await AddDataset(api, "data", 500'000, 20);
  const auto count_own = [&] {
    return std::ranges::count_if(PlacesOf(cluster, kBlocks),
                                 [&](const auto& block) { return !cached.contains(block.first); });
  };
  const auto blocks = count_own();
  for (size_t machine = 0; machine < 6; ++machine)
    co_await SetDraining(cluster, cluster.machines[machine], machine < 3);
  co_await cluster.client.Sleep(25s);
  for (size_t machine = 0; machine < 3; ++machine) Destroy(cluster.machines[machine]);
  EXPECT_EQ(count_own(), blocks);
}

TEST(Notice, SavesWhatHasNoSourceBeforeCaches) {
  ClusterPlan plan = SlowLinks();
  plan.machines = 6;
  EXPECT_EQ(Play(1, plan, LeaveWithCaches).violation, "");
}

Task<> DrainBesideANotice(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 16);
  Machine& drained = cluster.machines[0];
  Server& rebooted = cluster.machines[1].workers.front();
  co_await sim::GiveNotice(cluster, cluster.machines[1]);
  co_await SetDraining(cluster, drained, true);
  EXPECT_FALSE(co_await AwaitDrained(cluster, cluster.client, drained, 8s));
  rebooted.Halt(false);
  rebooted.Resume(false);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, drained, 30s));
  Destroy(drained);
  EXPECT_THAT(PlacesOf(cluster, kBlocks),
              testing::Each(testing::Pair(testing::_, testing::SizeIs(3))));
}

TEST(Notice, AnotherMachinesDrainStillOwesItCopies) {
  EXPECT_EQ(Play(1, {.machines = 4}, DrainBesideANotice).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
