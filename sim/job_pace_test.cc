// A running job says why it takes its time.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 6;
constexpr uint64_t kLinkBytesPerSecond = 404'000;

Task<> AskHalfway(nlohmann::json& job, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kMachines * 12'000'000, 70 * kMachines);
  cluster.machines.front().hardware->link_in.slowness = 3;
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}};
  job = co_await api.Post("/v1/jobs", request);
  const HttpRequest status{.method = "GET", .path = "/v1/jobs/" + job.at("job").get<std::string>()};
  while (job.value("progress", 0.0) < 0.5) {
    co_await cluster.client.Sleep(1s);
    job = co_await api.SendForJson(status);
  }
}

TEST(JobPace, AJobGivesItsRateBesideTheCapacityAndNamesTheSlowWorker) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = kMachines;
  plan.worker_memory_bytes = 71'000'000;
  plan.hardware->link_bytes_per_second = kLinkBytesPerSecond;
  nlohmann::json job;
  ASSERT_EQ(Play(1, plan, std::bind_front(AskHalfway, std::ref(job))).violation, "");
  const nlohmann::json& pace = job.at("pace");
  // A worker's own pieces cross no link.
  const double links = (kMachines - (2.0 / 3)) * kLinkBytesPerSecond * kMachines / (kMachines - 1);
  EXPECT_NEAR(pace.at("rate"), links, links / 4);
  EXPECT_NEAR(pace.at("capacity"), links, links / 4);
  ASSERT_EQ(pace.at("slowest").size(), 1) << pace;
  EXPECT_TRUE(pace.at("slowest")[0].at("worker").get<std::string>().starts_with("m0")) << pace;
  EXPECT_LT(pace.at("slowest")[0].at("speed"), pace.at("median_speed").get<double>() / 2);
}

Task<> LoseAMachineLate(double& fall, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kMachines * 4'000'000, 70 * kMachines);
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}};
  nlohmann::json job = co_await api.Post("/v1/jobs", request);
  const HttpRequest status{.method = "GET", .path = "/v1/jobs/" + job.at("job").get<std::string>()};
  while (job.value("progress", 0.0) < 0.7) {
    co_await cluster.client.Sleep(50ms);
    job = co_await api.SendForJson(status);
  }
  Destroy(cluster, kMachines - 1);
  for (double most = 0; job.at("state") == "running";) {
    most = std::max(most, job.at("progress").get<double>());
    fall = std::max(fall, most - job.at("progress").get<double>());
    co_await cluster.client.Sleep(50ms);
    job = co_await api.SendForJson(status);
  }
  EXPECT_EQ(job.at("state"), "committed");
}

TEST(JobPace, ProgressFallsWhileLostWorkIsRedone) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = kMachines;
  plan.worker_memory_bytes = 71'000'000;
  plan.hardware->link_bytes_per_second = kLinkBytesPerSecond;
  double fall = 0;
  ASSERT_EQ(Play(1, plan, std::bind_front(LoseAMachineLate, std::ref(fall))).violation, "");
  EXPECT_GT(fall, 0.05);
}

}  // namespace
}  // namespace eshuf::sim
