// An urgent job beside its team's sweep.
#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;

constexpr int kSweepJobs = 16;

Task<json> Submit(ApiClient& api, std::string dataset, int seed, int priority) {
  const json request{
      {"datasets", {dataset}}, {"seed", seed}, {"priority", priority}, {"spare", false}};
  co_return co_await api.Post("/v1/jobs", request);
}

Task<json> Committed(ApiClient& api, json job) {
  const HttpRequest request{.method = "GET",
                            .path = "/v1/jobs/" + job.at("job").get<std::string>(),
                            .query = {{"wait", "2"}}};
  while (job.at("state") == "queued" || job.at("state") == "running") {
    job = co_await api.SendForJson(request);
  }
  EXPECT_EQ(job.at("state"), "committed");
  co_return job;
}

Task<int> CountCommitted(ApiClient& api) {
  const HttpRequest request{.method = "GET", .path = "/v1/jobs", .query = {{"state", "committed"}}};
  co_return (co_await api.SendForJson(request)).at("total").get<int>();
}

struct Case {
  uint64_t urgent_bytes;
  bool is_raised;  // It is first submitted without a priority.
  int passed_by_max;
  bool in_waves = false;  // The cluster is so small that large jobs take turns.
};

Task<> PassASweep(Case test, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "sweep", 40 * kMiB, 40);
  co_await AddDataset(api, "urgent", test.urgent_bytes, 40);
  json last;
  for (int seed = 0; seed < kSweepJobs; ++seed) last = co_await Submit(api, "sweep", seed, 0);
  if (test.is_raised) {
    const json queued = co_await Submit(api, "urgent", 0, 0);
    EXPECT_EQ(queued.at("state"), "queued");
  }
  const int before = co_await CountCommitted(api);
  const Instant asked = cluster.client.Now();
  const json urgent = co_await Committed(api, co_await Submit(api, "urgent", 0, 1));
  const int passed_by = co_await CountCommitted(api) - before - 1;
  const double urgent_seconds = Seconds(cluster.client.Now() - asked);
  EXPECT_LE(passed_by, test.passed_by_max);
  EXPECT_LE(urgent.at("seconds_queued"), 1);

  last = co_await Committed(api, last);
  const double seconds = Seconds(cluster.client.Now() - asked);
  testing::Test::RecordProperty(
      "seconds", fmt::format("urgent {:.2f}, sweep {:.2f}", urgent_seconds, seconds));
  EXPECT_EQ(urgent.at("phases").dump().find("waiting") != std::string::npos, test.in_waves);
  EXPECT_GT(seconds, 4 * urgent_seconds);
  EXPECT_NEAR(last.at("seconds_queued").get<double>() + last.at("seconds").get<double>(), seconds,
              2);
}

void Check(const Case& test) {
  ClusterPlan plan = BedNamed("small").cluster;
  plan.machines = test.in_waves ? 3 : 4;
  if (test.in_waves) plan.workers_per_machine = 1;
  EXPECT_EQ(Play(1, plan, std::bind_front(PassASweep, test)).violation, "");
}

TEST(Priorities, ALargeJobWaitsOnlyForTheRunningOne) {
  Check({.urgent_bytes = 40 * kMiB, .is_raised = false, .passed_by_max = 1});
}

TEST(Priorities, AJobInWavesPassesThoseInLineAndShowsItsWait) {
  Check({.urgent_bytes = 40 * kMiB, .is_raised = false, .passed_by_max = 1, .in_waves = true});
}

TEST(Priorities, ARepeatedRequestRaisesAQueuedJob) {
  Check({.urgent_bytes = 40 * kMiB, .is_raised = true, .passed_by_max = 1});
}

TEST(Priorities, ASmallJobWaitsForNone) {
  Check({.urgent_bytes = 100'000, .is_raised = false, .passed_by_max = 0});
}

}  // namespace
}  // namespace eshuf::sim
