// When the drain that an operator has asked for may end.
#include <gtest/gtest.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "cluster/coordinator/catalog/records.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

// By the healer's stored report, which the API gives only some time later.
Task<bool> HasEnded(Cluster& cluster, size_t machine) {
  const std::optional<MetaEntry> report = co_await cluster.etcd.store.Get("healing/report");
  const nlohmann::json drains =
      nlohmann::json::parse(report.value_or(MetaEntry()).value).at("drains");
  co_return drains.at(IdText(WorkerOn(cluster, machine).Id()))
      .at("waits_for")
      .get<std::string>()
      .empty();
}

Task<> UntilEnded(Cluster& cluster, size_t machine) {
  while (!co_await HasEnded(cluster, machine)) co_await cluster.client.Sleep(20ms);
}

// While the machine is away, the healer settles for the two copies that are possible.
Task<> DrainBesideAReturn(Duration away, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 400'000, 20);
  WorkerOn(cluster, 3).Halt(false);
  co_await SetDraining(cluster, cluster.machines[2], true);
  co_await cluster.client.Sleep(away);
  WorkerOn(cluster, 3).Resume(false);
  co_await Within(cluster.client, 2min, "the drain", UntilEnded(cluster, 2));
  Destroy(cluster, 2);
  EXPECT_GE(FewestCopies(cluster), 3) << "away for " << Seconds(away) << " s";
}

// The returns cover a whole round of the drain's checks, so some fall between a check and its use.
TEST(Drain, WaitsForTheCopiesOnAMachineThatReturnsDuringItsCheck) {
  const ClusterPlan plan{.machines = 4, .links = {.delay = 20ms, .bytes_per_second = 50'000}};
  for (Duration away = 40s; away < 47s; away += 150ms)
    EXPECT_EQ(Play(1, plan, std::bind_front(DrainBesideAReturn, away)).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
