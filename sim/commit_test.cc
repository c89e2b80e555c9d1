// What a commit waits for.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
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

}  // namespace
}  // namespace eshuf::sim
