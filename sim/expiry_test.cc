// Expiry beside a wrong clock, and of what a lease owns.
#include <gtest/gtest.h>

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

#include "cluster/protocol/leases.h"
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

Task<> LeaveThreeLeases(Cluster& cluster, ApiClient& api) {
  const std::string left = "shuffle-000000000000000a";
  const std::string renewed = "shuffle-000000000000000b";
  const std::string lasting = "shuffle-000000000000000c";
  nlohmann::json hold = {{"holder", "first"}, {"sign", 0}};
  for (const std::string& lease : {left, lasting, renewed}) {
    hold["brief"] = lease != lasting;
    co_await api.Post("/v1/leases/" + lease, hold);
    co_await AddDataset(api, lease + "-data", 10'000, 8);
    const nlohmann::json job = {
        {"datasets", {lease + "-data"}}, {"seed", "1"}, {"run", lease + '-'}};
    co_await api.Post("/v1/jobs", job);
  }
  for (int renewals = 0; renewals < 20; ++renewals) {
    const nlohmann::json listing = co_await api.Get("/v1/datasets");
    if (renewals < 10) EXPECT_EQ(listing.at("datasets").size(), 3);
    co_await cluster.client.Sleep(kBriefLeaseLife / 10);
    co_await api.Post("/v1/leases/" + renewed, hold);
  }
  co_await cluster.client.Sleep(kBriefLeaseLife / 2);
  const nlohmann::json jobs = co_await api.Get("/v1/jobs");
  EXPECT_EQ(jobs.at("total"), 2);
  for (const std::string& lease : {left, lasting, renewed}) {
    const Result<nlohmann::json> dataset = co_await Try(api.Get("/v1/datasets/" + lease + "-data"));
    EXPECT_EQ(dataset.ok(), lease != left) << lease;
  }
  hold["holder"] = "second";
  const nlohmann::json taken = co_await api.Post("/v1/leases/" + left, hold);
  const nlohmann::json refused = co_await api.Post("/v1/leases/" + renewed, hold);
  EXPECT_EQ(taken.at("holder"), "second");
  EXPECT_EQ(refused.at("holder"), "first");
}

TEST(Expiry, WhatALeaseOwnsIsRemovedOnceItHasBeenIdleForItsLife) {
  EXPECT_EQ(Play(1, {.coordinators = 1}, LeaveThreeLeases).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
