// What a commit waits for.
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

// The epoch's document cannot be stored meanwhile, as when workers stall.
Task<> LoseASegmentAtTheCommit(Cluster& cluster, ApiClient& api) {
  Host& host = api.host();
  co_await AddDataset(api, "data", 2'000'000, 8);
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}, {"spare", false}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  while (PlacesOf(cluster, job + "/d-").empty()) co_await host.Sleep(20us);
  const Places made = PlacesOf(cluster, job + "/s-");
  for (Server* worker : cluster.Workers()) ++worker->process.pauses;
  Server& holder = WorkerOn(cluster, *made.begin()->second.begin());
  --holder.process.pauses;
  Wipe(holder);
  co_await host.Sleep(20s);
  EXPECT_EQ((co_await api.Get("/v1/jobs/" + job)).at("state"), "running");
  for (Server* worker : cluster.Workers()) worker->process.pauses = 0;
  while ((co_await api.Get("/v1/jobs/" + job)).at("state") != "committed") co_await host.Sleep(1ms);
  EXPECT_GE(PlacesOf(cluster, job + "/s-").size(), made.size());
}

TEST(Commit, WaitsForASegmentThatIsKnownToBeLost) {
  PlaySeeds({.machines = 6}, LoseASegmentAtTheCommit);
}

std::set<size_t> TwoWithEveryBlock(const Cluster& cluster) {
  const Places places = PlacesOf(cluster, kBlocks);
  for (size_t one = 0; one < cluster.machines.size(); ++one) {
    for (size_t other = 0; other < one; ++other) {
      const auto is_held = [&](const auto& block) {
        return block.second.contains(one) || block.second.contains(other);
      };
      if (std::ranges::all_of(places, is_held)) return {one, other};
    }
  }
  throw Error(ErrorKind::kInvalid, "no two machines have every block");
}

// The job has made its segments on two machines, and waits for a third.
Task<> LoseSegmentsInAWait(Cluster& cluster, ApiClient& api) {
  Host& host = api.host();
  co_await AddDataset(api, "data", 2'000'000, 1);
  const std::set<size_t> awake = TwoWithEveryBlock(cluster);
  for (size_t machine = 0; machine < cluster.machines.size(); ++machine)
    WorkerOn(cluster, machine).process.pauses = awake.contains(machine) ? 0 : 1;
  co_await host.Sleep(5s);
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}, {"shards", 1}};
  const std::string job = (co_await api.Post("/v1/jobs", request)).at("job");
  co_await host.Sleep(20s);
  const nlohmann::json status = co_await api.Get("/v1/jobs/" + job);
  if (status.value("phase", "") != "committing")
    throw Error(ErrorKind::kInvalid, "it does not wait at its commit: {}", status.dump());
  const Places made = PlacesOf(cluster, job + "/s-");
  Wipe(WorkerOn(cluster, *made.begin()->second.begin()));
  co_await host.Sleep(20s);
  for (Server* worker : cluster.Workers()) worker->process.pauses = 0;
  while ((co_await api.Get("/v1/jobs/" + job)).at("state") != "committed") co_await host.Sleep(1ms);
  EXPECT_GE(PlacesOf(cluster, job + "/s-").size(), made.size());
}

TEST(Commit, WaitsForASegmentThatWasLostWhileItLackedMachines) {
  PlaySeeds({.machines = 6}, LoseSegmentsInAWait);
}

}  // namespace
}  // namespace eshuf::sim
