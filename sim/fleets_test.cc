#include "sim/fleets.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "sim/beds.h"
#include "sim/fleet_player.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr FleetSetting kSetting{.machines = 24, .steady_seconds = 100, .horizon_seconds = 1000};

double IdealOf(std::string_view fleet, double cache_seconds = 0) {
  return IdealSeconds(PlanFleet(fleet, kSetting), kSetting, cache_seconds);
}

TEST(Fleets, TheIdealFollowsTheCapacityThatIsThere) {
  EXPECT_NEAR(IdealOf("steady"), 100, 1e-6);
  EXPECT_NEAR(IdealOf("mixed"), 100, 1e-6);
  for (const char* fleet : {"unequal", "disks", "cores"}) {
    EXPECT_NEAR(IdealOf(fleet), 100 / 0.9, 1e-6) << fleet;
  }
  EXPECT_NEAR(IdealOf("doubling:0.2"), 60, 1e-6);
  EXPECT_NEAR(IdealOf("stalls:0.2"), 100 / 0.8, 4);
  EXPECT_NEAR(IdealOf("borrowed"), 100 / 0.94 / (5.0 / 6), 3);
}

TEST(Fleets, TheIdealMovesLostBytesOnceMore) {
  EXPECT_NEAR(IdealOf("lost:0.5"), 2400.0 / 23, 1e-6);
  EXPECT_NEAR(IdealOf("lost:0.5", 100), 2500.0 / 23, 1e-6);
  EXPECT_NEAR(IdealOf("lost:1.5", 100), 100, 1e-6);
}

TEST(Fleets, ReplacementsKeepTheirNumber) {
  for (const char* name : {"spot", "replaced", "noticed"}) {
    const std::vector<Life> fleet = PlanFleet(name, kSetting);
    EXPECT_GE(fleet.size(), 24 + 9) << name;
    EXPECT_EQ(std::ranges::count(fleet, kNever, &Life::destroyed), 24) << name;
    EXPECT_TRUE(std::ranges::is_sorted(fleet, {}, &Life::joins)) << name;
  }
}

TEST(Fleets, WorkWaitsForStallsAndSlowLinks) {
  Life life;
  life.frozen.insert({{1, true}, {3, false}});
  life.links[4] = 0.5;
  life.destroyed = 10;
  EXPECT_DOUBLE_EQ(life.EndOfWork(2, 0), 3);
  EXPECT_DOUBLE_EQ(life.EndOfWork(0, 3), 6);
  EXPECT_EQ(life.EndOfWork(0, 6), kNever);
}

Task<> PlayFourLives(Cluster& cluster, ApiClient& /*api*/) {
  std::vector<Life> fleet(4);
  fleet[0].frozen.insert({{1, true}, {3, false}});
  fleet[1].links[1] = 0.5;
  fleet[2].destroyed = 1;
  fleet[3].joins = 3;
  FleetPlayer player(cluster, fleet);
  TaskGroup lives(cluster.client);
  lives.Spawn(player.Play());
  for (const bool is_later : {false, true}) {
    co_await cluster.client.Sleep(2s);
    EXPECT_EQ(cluster.machines[0].workers.front().process.pauses, is_later ? 0 : 1);
    const Hardware* const slow = cluster.machines[1].workers.front().disk.hardware;
    EXPECT_EQ(slow->link_in.slowness, 2);
    EXPECT_EQ(slow->link_out.slowness, 2);
    EXPECT_FALSE(cluster.machines[2].workers.front().process.network().powered());
    EXPECT_EQ(cluster.machines[3].workers.front().process.network().powered(), is_later);
  }
}

TEST(Fleets, MachinesLiveAsPlanned) {
  ClusterPlan plan = BedNamed("deep").cluster;
  plan.machines = 4;
  EXPECT_EQ(Play(1, plan, PlayFourLives).violation, "");
}

TEST(Fleets, BadNamesAreRefused) {
  for (const char* fleet : {"calm", "stalls:1", "replaced:0", "lost:soon"}) {
    EXPECT_THROW(PlanFleet(fleet, kSetting), Error) << fleet;
  }
}

}  // namespace
}  // namespace eshuf::sim
