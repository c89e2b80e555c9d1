// What users and operators are told of a dataset that has lost something for good.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

Task<std::string> StateOfData(ApiClient& api) {
  const nlohmann::json listing = co_await api.Get("/v1/datasets");
  co_return listing.at("datasets").at(0).at("state");
}

// They then remember no document.
void ReplaceCoordinators(Cluster& cluster) {
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.disk.Replace({});
    coordinator.Resume(false);
  }
}

Task<> LoseEveryCopyOf(std::string_view blob, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 4);
  co_await cluster.client.Sleep(20s);
  EXPECT_EQ(co_await StateOfData(api), "ready");
  const std::set<size_t> holders = PlacesOf(cluster, blob).begin()->second;
  for (const size_t machine : holders) cluster.machines[machine].workers.front().Halt(true);
  ReplaceCoordinators(cluster);
  co_await cluster.client.Sleep(30s);
  EXPECT_EQ(co_await StateOfData(api), "damaged");
  const nlohmann::json health = co_await api.Get("/v1/health");
  EXPECT_GT(health.at("healing").at("blobs_lost"), 0);

  // A new healer does not call it whole for want of a look.
  ReplaceCoordinators(cluster);
  for (int look = 0; look < 100; ++look) {
    co_await cluster.client.Sleep(100ms);
    EXPECT_EQ(co_await StateOfData(api), "damaged");
  }
  for (const size_t machine : holders) cluster.machines[machine].workers.front().Resume(true);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ(co_await StateOfData(api), "ready");
}

TEST(Damaged, ADatasetIsListedSoWhileItsDocumentIsLost) {
  EXPECT_EQ(Play(1, {.machines = 9}, std::bind_front(LoseEveryCopyOf, "/d-")).violation, "");
}

TEST(Damaged, ADatasetIsListedSoWhileABlockIsLost) {
  EXPECT_EQ(Play(1, {.machines = 9}, std::bind_front(LoseEveryCopyOf, kBlocks)).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
