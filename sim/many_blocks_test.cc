// Healing of so many blocks that one call copies several.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kCount = 2400;

Task<> LoseAMachineAndSomeSectors(size_t sectors, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kCount * 200, kCount, 20);
  for (size_t spoiled = 0; const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    if (machines.contains(0) && machines.contains(1) && spoiled++ < sectors) {
      cluster.machines[1].workers.front().disk.SpoilSector(path);
    }
  }
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Destroy(cluster.machines[0]);
  nlohmann::json report;
  do {
    co_await cluster.client.Sleep(20s);
    report = co_await api.Get("/v1/healing");
  } while (report.at("to_check") != 0 || report.at("copies_missing") != 0);
  const Places places = PlacesOf(cluster, kBlocks);
  EXPECT_GE(blocks, kCount * 9 / 10);
  EXPECT_EQ(places.size(), blocks);
  const auto is_whole = [](const auto& place) { return place.second.size() >= 3; };
  // A spoiled copy is replaced only once a read has met it.
  EXPECT_GE(std::ranges::count_if(places, is_whole), blocks - sectors);
}

TEST(Healing, CallsOfSeveralBlocksRestoreAllCopies) {
  for (const size_t sectors : {0, 5}) {
    Outcome outcome = Play(1, {.machines = 4, .coordinators = 1},
                           std::bind_front(LoseAMachineAndSomeSectors, sectors));
    EXPECT_EQ(outcome.violation, "");
    EXPECT_LE(outcome.counts["repaired"], 1 + sectors);
  }
}

}  // namespace
}  // namespace eshuf::sim
