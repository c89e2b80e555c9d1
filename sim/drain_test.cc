// When the drain that an operator has asked for may end.
#include <gtest/gtest.h>

#include <functional>

#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

// While the machine is away, the healer settles for the two copies that are possible.
Task<> DrainBesideAReturn(Duration later, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 1'000'000, 40);
  WorkerOn(cluster, 3).Halt(false);
  co_await SetDraining(cluster, cluster.machines[2], true);
  co_await cluster.client.Sleep(40s);
  cluster.etcd.process.network().slowness = 1000;  // A check and its use are then a second apart.
  co_await cluster.client.Sleep(later);
  WorkerOn(cluster, 3).Resume(false);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[2], 2min));
  Destroy(cluster, 2);
  EXPECT_GE(FewestCopies(cluster), 3) << Seconds(later) << " s";
}

// The returns cover a whole round of the drain's checks, so some fall between a check and its use.
TEST(Drain, WaitsForTheCopiesOnAMachineThatReturnsDuringItsCheck) {
  const ClusterPlan plan{.machines = 4, .links = {.bytes_per_second = 50'000}};
  for (Duration later = 2s; later < 12s; later += 1s)
    EXPECT_EQ(Play(1, plan, std::bind_front(DrainBesideAReturn, later)).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
