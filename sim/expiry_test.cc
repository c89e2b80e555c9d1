// Expiry beside a wrong clock.
#include <gtest/gtest.h>

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr int64_t kDay = int64_t{24} * 3600;

// The only coordinator starts four weeks behind, and hears no worker when the job is cancelled.
Task<> CancelByALoneSlowClock(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 8);
  for (Machine& machine : cluster.machines) machine.workers.front().Halt(false);
  const nlohmann::json request = {{"datasets", {"data"}}, {"seed", "1"}};
  const nlohmann::json submitted = co_await api.Post("/v1/jobs", request);
  const std::string path = "/v1/jobs/" + submitted.at("job").get<std::string>();
  Server& coordinator = cluster.coordinators.front();
  coordinator.Halt(false);
  coordinator.process.clock_skew_seconds = -28 * kDay;
  coordinator.Resume(false);
  co_await cluster.client.Sleep(2s);
  co_await api.Post(path + "/cancel", nlohmann::json::object());

  coordinator.process.clock_skew_seconds = 0;
  for (Machine& machine : cluster.machines) machine.workers.front().Resume(false);
  co_await cluster.client.Sleep(30s);
  const nlohmann::json job = co_await api.Get(path);
  EXPECT_EQ(job.at("state"), "cancelled");
  EXPECT_NEAR(job.value("expires", 0.0), static_cast<double>(cluster.client.UnixSeconds() + kDay),
              30);
}

TEST(Expiry, AJobThatEndsByALoneSlowClockIsKeptForItsTime) {
  EXPECT_EQ(Play(1, {.coordinators = 1}, CancelByALoneSlowClock).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
