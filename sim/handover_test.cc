// A coordinator that is cut off from the workers leaves its jobs to the others.
#include <gtest/gtest.h>

#include <string>

#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

void SetCutOff(bool is_cut, Server& coordinator, Cluster& cluster) {
  const FakeNetwork& own = coordinator.process.network();
  for (Server* worker : cluster.Workers()) {
    FakeNetwork& other = worker->process.network();
    is_cut ? other.Cut(own) : other.Mend(own);
  }
}

// To that coordinator, all workers then seem to stall.
Task<> CutOffEachAThirdTime(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 16);
  for (int seed = 0; Server & coordinator : cluster.coordinators) {
    for (int times = 0; times < 2; ++times) {
      SetCutOff(true, coordinator, cluster);
      co_await cluster.client.Sleep(20s);
      SetCutOff(false, coordinator, cluster);
      co_await cluster.client.Sleep(5s);
    }
    SetCutOff(true, coordinator, cluster);
    EXPECT_LT(co_await TimeJob(api, "data", std::to_string(++seed), false), 15);
    SetCutOff(false, coordinator, cluster);
  }
}

TEST(Handover, EarlierOutagesOfACoordinatorDoNotDelayIt) {
  EXPECT_EQ(Play(1, {.machines = 6, .coordinators = 3}, CutOffEachAThirdTime).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
