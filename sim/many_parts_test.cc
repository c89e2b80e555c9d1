// An upload has a document for each part, and is healed as quickly as a dataset all the same.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <utility>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kParts = 600;

Task<> AddPart(ApiClient& api, const Records& records, uint32_t part) {
  const DatasetPlan plan{.blocks = 1, .parts = kParts + 1, .repeatable = false};
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, part);
  AddOptions options{.dataset = "data", .part = part, .parts = kParts + 1};
  co_await AddFromSource(api, std::move(options), *source);
}

Places BlocksOfParts(const Cluster& cluster) {
  Places blocks = PlacesOf(cluster, "/block-");
  std::erase_if(blocks, [](auto& block) { return block.first.find("list") != std::string::npos; });
  return blocks;
}

size_t FullestMachine(const Cluster& cluster) {
  std::map<size_t, size_t> held;
  for (const auto& [path, machines] : BlocksOfParts(cluster)) {
    for (const size_t machine : machines) ++held[machine];
  }
  return std::ranges::max_element(held, {}, [](auto& one) { return one.second; })->first;
}

Task<> LoseMachinesBeforeTheLastPart(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(2'000'000);
  co_await ForEach(cluster.client, kParts, 20,
                   [&](size_t part) { return AddPart(api, records, part); });
  co_await cluster.client.Sleep(60s);
  EXPECT_EQ(BlocksOfParts(cluster).size(), kParts);
  for (int losses = 0; losses < 8; ++losses) {
    Destroy(cluster, FullestMachine(cluster));
    cluster.AddMachine();
    co_await cluster.client.Sleep(10s);
    const auto is_safe = [](const auto& block) { return block.second.size() >= 2; };
    EXPECT_EQ(std::ranges::count_if(BlocksOfParts(cluster), is_safe), kParts) << losses;
  }
  co_await AddPart(api, records, kParts);
}

TEST(ManyParts, ConfirmedPartsOutliveALossEveryTenSeconds) {
  const ClusterPlan plan{.machines = 12, .links = {.delay = 10ms}};
  EXPECT_EQ(Play(1, plan, LoseMachinesBeforeTheLastPart).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
