// When a node that has had SIGTERM may stop: after its drain, after `cluster stop`, and as a
// metadata host, after the drains of others.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/notice_timing.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kNotice = 14min;

// Returns what `eshuf cluster stop` did not reach.
Task<std::vector<std::string>> AnnounceStop(ApiClient& api) {
  const nlohmann::json answer = co_await api.Post("/v1/cluster/stop", nlohmann::json::object());
  co_return answer.at("unreached").get<std::vector<std::string>>();
}

// Each node runs from the call, gets SIGTERM `after` that, and halts its process when it may.
class Nodes {
 public:
  explicit Nodes(Cluster& cluster) : Nodes(cluster, cluster.client) {}
  Nodes(Cluster& cluster, Host& host) : cluster_(&cluster), host_(&host), running_(host) {}

  void StopMachine(size_t machine, Duration after) {
    running_.Spawn(Run(AsLeaving(*cluster_, cluster_->machines[machine]),
                       WorkerOn(*cluster_, machine), after, /*drains=*/true));
  }

  void StopHost(size_t index, Duration after, bool drains = true) {
    running_.Spawn(
        Run(AsLeavingHost(*cluster_, index), cluster_->coordinators[index], after, drains));
  }

  void StopHostWithMachine(size_t index, Duration after) {
    LeavingNode node = AsLeaving(*cluster_, cluster_->machines[index]);
    node.own_coordinator = index;
    running_.Spawn(Run(std::move(node), WorkerOn(*cluster_, index), after, /*drains=*/true));
  }

  Task<> AllStopWithin(Duration limit) {
    return Within(cluster_->client, limit, "the stop", running_.Join());
  }

  [[nodiscard]] size_t running() const { return running_.running(); }

 private:
  Task<> Run(LeavingNode node, Server& process, Duration after, bool drains) {
    RpcClient rpc(*host_, MakeClusterPass(std::string(kSecret)));
    NoticeGiver notice(rpc, std::move(node), drains ? kNotice : 0s);
    co_await WaitAtMost(*host_, notice.FollowHosts(), after);
    co_await notice.Give();
    process.Halt(false);
  }

  Cluster* cluster_;
  Host* host_;
  TaskGroup running_;
};

// For nodes that are paused apart from the script. The spare machine's worker is not started.
Process& IdleProcess(Cluster& cluster) { return cluster.machines.back().workers.front().process; }

// Of three hosts, and of the machines, one may have lost its power before.
Task<> StopInAnyOrder(Duration spread, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  const Places before = PlacesOf(cluster, kBlocks);
  Dice& dice = cluster.world.dice();
  const Instant began = cluster.client.Now();
  const auto some_time = [&] { return 12s + (spread * dice.Below(100) / 100); };
  std::vector<std::string> dead;
  Nodes nodes(cluster);
  const bool hosts_drain = dice.Percent(50);
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine) {
    if (machine == 0 && spread < 5s && dice.Percent(50)) {
      WorkerOn(cluster, machine).Halt(true);
      dead.emplace_back("m0w0");
    } else {
      nodes.StopMachine(machine, some_time());
    }
  }
  for (size_t host = 0; host < cluster.coordinators.size(); ++host) {
    if (host == 2 && dice.Percent(50)) {
      cluster.coordinators[host].Halt(true);
      dead.push_back("metadata host " + cluster.coordinators[host].Address(kRpcPort));
    } else {
      nodes.StopHost(host, some_time(), hosts_drain);
    }
  }
  // A client that tried the dead host first would get through only after the signals.
  ApiClient to_first(cluster.client,
                     {.urls = {cluster.Api().urls[0]}, .token = cluster.Api().token});
  EXPECT_EQ(co_await AnnounceStop(to_first), dead);
  co_await nodes.AllStopWithin(began + 14s + spread - cluster.client.Now());
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), before.size());
}

TEST(ClusterStop, NamesTheDeadAndLetsTheOthersStopAtOnceInAnyOrder) {
  for (const Duration spread : {1s, 120s}) {
    for (uint32_t seed = 1; seed <= 12; ++seed) {
      const Script script = std::bind_front(StopInAnyOrder, spread);
      EXPECT_EQ(Play(seed, {.coordinators = 1 + (seed % 3)}, script).violation, "") << seed;
    }
  }
}

// The operator speaks only after the signals, as the Slurm script may, which restart all processes.
Task<> SignalAllUnannounced(bool has_quorum, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes nodes(cluster);
  for (const size_t index : {0, 1, 2}) nodes.StopHostWithMachine(index, 0s);
  nodes.StopMachine(3, 0s);
  co_await cluster.client.Sleep(5min);
  EXPECT_EQ(nodes.running(), 4);
  if (!has_quorum) ++cluster.etcd.quorum_losses;
  RestartCoordinators(cluster);
  EXPECT_THAT(co_await AnnounceStop(api), IsEmpty());
  co_await nodes.AllStopWithin(2s);
}

TEST(ClusterStop, AloneEndsTheDrainsOfAllNodesAndNeedsNoQuorum) {
  for (const bool has_quorum : {true, false})
    PlaySeeds({.machines = 4, .coordinators = 3},
              std::bind_front(SignalAllUnannounced, has_quorum));
}

// The machine is switched off for good once its node has stopped.
Task<> SignalLongAfterTheStop(bool restarts, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  const size_t holder = HolderOfFirstBlock(cluster);
  Nodes others(cluster);
  others.StopHost(0, 24h);
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine)
    others.StopMachine(machine, machine == holder && !restarts ? kPlainStopWithin + 10s : 24h);
  EXPECT_THAT(co_await AnnounceStop(api), IsEmpty());
  Nodes restarted(cluster);
  if (restarts) restarted.StopMachine(holder, 5s);
  co_await restarted.AllStopWithin(1min);
  while (!restarts && others.running() > cluster.plan.machines) co_await cluster.client.Sleep(1s);
  Destroy(cluster, holder);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(ClusterStop, ExcusesNoDrainAfterTenMinutesOrARestartOfTheNode) {
  for (const bool restarts : {false, true})
    PlaySeeds({.coordinators = 1, .copies = 1}, std::bind_front(SignalLongAfterTheStop, restarts));
}

Task<> AnnounceBesideAPausedNode(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await LeaveForGood(cluster, 3);
  Nodes paused(cluster, IdleProcess(cluster));
  paused.StopMachine(0, 20s);
  Nodes others(cluster);
  others.StopHost(0, 15s, /*drains=*/false);
  for (const size_t machine : {1, 2}) others.StopMachine(machine, 15s);
  co_await cluster.client.Sleep(3s);
  ++IdleProcess(cluster).pauses;
  EXPECT_THAT(co_await AnnounceStop(api), ElementsAre("m0w0"));
  --IdleProcess(cluster).pauses;
  co_await others.AllStopWithin(10s);
  co_await cluster.client.Sleep(5min);
  EXPECT_EQ(paused.running(), 1);
}

TEST(ClusterStop, NamesAPausedNodeWhichStillDrainsButNoneThatHasLeft) {
  PlaySeeds({.machines = 4, .coordinators = 1}, AnnounceBesideAPausedNode);
}

// It stays for a drain that waits for its worker, and no machine is left to take the data.
Task<> OutstayAMaintenance(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await Maintain(api, "m0w0", 15s);
  ++WorkerOn(cluster, 1).process.pauses;
  Nodes other(cluster);
  other.StopMachine(1, 10s);
  Nodes host(cluster);
  host.StopHostWithMachine(0, 8s);
  co_await host.AllStopWithin(kNotice + 15s);
}

TEST(Stopping, AHostSaysSoIfItLeavesUndrainedAfterAll) {
  const Outcome outcome = Play(1, {.machines = 2, .coordinators = 3}, OutstayAMaintenance);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_TRUE(outcome.counts.contains("node_in_maintenance"));
  EXPECT_TRUE(outcome.counts.contains("drain_given_up"));
}

// The host does not drain, so it goes at once. A successor joins long after the host is back.
Task<> RestartTheOnlyHost(size_t leaving, Duration notices_at, Duration away, Cluster& cluster,
                          ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Nodes machines(cluster);
  for (size_t machine = 0; machine < leaving; ++machine) machines.StopMachine(machine, notices_at);
  Nodes host(cluster);
  host.StopHost(0, 10s, /*drains=*/false);
  co_await host.AllStopWithin(11s);
  co_await cluster.client.Sleep(away);
  EXPECT_EQ(machines.running(), leaving);
  cluster.coordinators.front().Resume(false);
  co_await cluster.client.Sleep(2min);
  cluster.machines.back().present = true;
  cluster.machines.back().workers.front().Resume(true);
  co_await machines.AllStopWithin(30s);
  for (size_t machine = 0; machine < leaving; ++machine) Destroy(cluster, machine);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Stopping, ARestartOfTheOnlyHostEndsNoNotice) {
  const ClusterPlan plan{.machines = 4, .coordinators = 1, .copies = 1};
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 4, 0s, 50s));
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 4, 10s, 1s));
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 4, 10s, 5min));
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 4, 20s, 50s));
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 3, 20s, 10min));
}

// No machine is left to take the data, so the drains go on.
Task<> RestartTheLeavingHostsCoordinator(Duration away, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes nodes(cluster);
  nodes.StopHost(0, 0s);
  for (const size_t machine : {0, 1, 2}) nodes.StopMachine(machine, 0s);
  co_await cluster.client.Sleep(8s);
  cluster.coordinators.front().Halt(false);
  co_await cluster.client.Sleep(away);
  cluster.coordinators.front().Resume(false);
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(nodes.running(), 4);
}

TEST(Stopping, AHostStaysForDrainsAlthoughItsCoordinatorRestarts) {
  for (const Duration away : {1s, 20s}) {
    PlaySeeds({.machines = 3, .coordinators = 3},
              std::bind_front(RestartTheLeavingHostsCoordinator, away));
  }
}

// The nodes that wait are silent from before the restart until 25 s after it.
Task<> RestartACoordinatorBesideSilentDrains(Duration signalled, Duration away, Cluster& cluster,
                                             ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes machines(cluster, IdleProcess(cluster));
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 0s);
  Nodes host(cluster);
  host.StopHost(0, signalled);
  co_await cluster.client.Sleep(8s);
  ++IdleProcess(cluster).pauses;
  cluster.coordinators.front().Halt(false);
  co_await cluster.client.Sleep(away);
  cluster.coordinators.front().Resume(false);
  co_await cluster.client.Sleep(25s);
  --IdleProcess(cluster).pauses;
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(host.running(), 1);
}

TEST(Stopping, ARestartedCoordinatorHasTimeToHearOfDrains) {
  for (const Duration signalled : {0s, 13s}) {
    for (const Duration away : {100ms, 4000ms}) {
      SCOPED_TRACE(fmt::format("signal at {} s, {} s away", Seconds(signalled), Seconds(away)));
      PlaySeeds({.machines = 3, .coordinators = 3},
                std::bind_front(RestartACoordinatorBesideSilentDrains, signalled, away));
    }
  }
}

// Neither the host's node nor its coordinator has ever heard the machine that waits.
Task<> SignalANewHostBesideASilentDrain(Duration silence, size_t stays, Cluster& cluster,
                                        ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes machines(cluster, IdleProcess(cluster));
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 0s);
  co_await cluster.client.Sleep(8s);
  const std::array silent{&IdleProcess(cluster), &WorkerOn(cluster, 0).process};
  for (Process* one : silent) ++one->pauses;
  cluster.coordinators.front().Halt(false);
  cluster.coordinators.front().Resume(false);
  Nodes host(cluster);
  host.StopHost(0, 3s);
  co_await cluster.client.Sleep(silence);
  for (Process* one : silent) --one->pauses;
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(host.running(), stays);
}

TEST(Stopping, AHostThatHasJustStartedWaitsAWhileForUnheardMachines) {
  const ClusterPlan plan{.machines = 3, .coordinators = 3};
  PlaySeeds(plan, std::bind_front(SignalANewHostBesideASilentDrain, 25s, 1));
  PlaySeeds(plan, std::bind_front(SignalANewHostBesideASilentDrain, 40s, 0));
}

// The new coordinator hears every worker, but none of the nodes that wait.
Task<> SignalANewHostBesidePausedNodes(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes machines(cluster, IdleProcess(cluster));
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 0s);
  co_await cluster.client.Sleep(8s);
  ++IdleProcess(cluster).pauses;
  RestartCoordinators(cluster);
  Nodes host(cluster);
  host.StopHost(0, 3s);
  co_await cluster.client.Sleep(25s);
  --IdleProcess(cluster).pauses;
  co_await cluster.client.Sleep(1min);
  EXPECT_EQ(host.running(), 1);
}

TEST(Stopping, AHostThatHasJustStartedWaitsForANodeWhoseWorkersAreHeard) {
  PlaySeeds({.machines = 3, .coordinators = 3}, SignalANewHostBesidePausedNodes);
}

Task<> SignalANewHostBesideRunningNodes(Cluster& cluster, ApiClient& /*api*/) {
  RestartCoordinators(cluster);
  Nodes machines(cluster);
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 24h);
  Nodes host(cluster);
  host.StopHost(0, 0s);
  co_await host.AllStopWithin(kNoticeSpread + 4s);
}

TEST(Stopping, AHostGoesOnceEveryNodeHasSaidThatItStays) {
  PlaySeeds({.machines = 3, .coordinators = 3}, SignalANewHostBesideRunningNodes);
}

// A node that wakes from a pause can call once before it acts on the signal that came meanwhile.
Task<> WakeANodeAfterItsSignal(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes others(cluster);
  for (const size_t machine : {1, 2}) others.StopMachine(machine, 24h);
  Nodes host(cluster);
  host.StopHost(0, 0s);
  co_await cluster.client.Sleep(kNoticeSpread + 3s);
  RpcClient rpc(cluster.client, MakeClusterPass(std::string(kSecret)));
  NoticeGiver notice(rpc, AsLeaving(cluster, cluster.machines[0]), kNotice);
  co_await WaitAtMost(cluster.client, notice.FollowHosts(), kHeartbeatInterval);
  co_await cluster.client.Sleep(2 * kHeartbeatInterval);
  co_await WaitAtMost(cluster.client, notice.Give(), 1min);
  EXPECT_EQ(host.running(), 1);
}

// No machine is left to take the third copies, so the drain goes on.
TEST(Stopping, AHostStaysForANodeThatCallsOnceBeforeItActsOnItsSignal) {
  PlaySeeds({.machines = 3, .coordinators = 3}, WakeANodeAfterItsSignal);
}

// Its notice lapses, so the others drain onto its worker. All that it has heard is older than that.
Task<> PauseADrainedHost(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Nodes host(cluster, IdleProcess(cluster));
  host.StopHostWithMachine(0, 10s);
  co_await cluster.client.Sleep(14500ms);
  ++IdleProcess(cluster).pauses;
  co_await cluster.client.Sleep(kNoticeRepeatedWithin + 1s);
  for (const size_t machine : {1, 2}) co_await LeaveForGood(cluster, machine);
  --IdleProcess(cluster).pauses;
  co_await cluster.client.Sleep(2min);
  if (host.running() == 0) Destroy(cluster, 0);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Stopping, WhatANodeHeardBeforeAPauseEndsNoDrain) {
  PlaySeeds({.machines = 3, .coordinators = 3, .copies = 1}, PauseADrainedHost);
}

Task<> SignalAHostWhoseCoordinatorIsDown(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  cluster.coordinators.front().Halt(false);
  Nodes nodes(cluster);
  nodes.StopHost(0, 3s);
  for (const size_t machine : {0, 1, 2}) nodes.StopMachine(machine, 0s);
  co_await cluster.client.Sleep(2min);
  EXPECT_EQ(nodes.running(), 4);
}

TEST(Stopping, AHostThatCannotLearnOfDrainsStays) {
  PlaySeeds({.machines = 3, .coordinators = 3}, SignalAHostWhoseCoordinatorIsDown);
}

Task<> StopAHostBesideAHaltedOne(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  cluster.coordinators[1].Halt(true);
  Nodes nodes(cluster);
  nodes.StopHost(0, 0s);
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine)
    nodes.StopMachine(machine, 0s);
  co_await cluster.client.Sleep(4min);
  EXPECT_EQ(nodes.running(), cluster.plan.machines + 1);
  cluster.machines.back().workers.front().Resume(true);
  co_await nodes.AllStopWithin(30s);
}

TEST(Stopping, AHostStaysForDrainsThatHaveNoMajorityWithoutIt) {
  PlaySeeds({.coordinators = 3}, StopAHostBesideAHaltedOne);
}

Task<> StopAfterTheCoordinators(Duration maintenance, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  RpcClient rpc(cluster.client, MakeClusterPass(std::string(kSecret)));
  NoticeGiver notice(rpc, AsLeaving(cluster, cluster.machines[0]), 30s);
  for (const Duration length : {Duration(1h), maintenance}) {
    co_await Maintain(api, "m0w0", length);
    co_await WaitAtMost(cluster.client, notice.FollowHosts(), 5s);
  }
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  co_await cluster.client.Sleep(2min);
  const Instant began = cluster.client.Now();
  co_await notice.Give();
  EXPECT_NEAR(Seconds(cluster.client.Now() - began), 30, 1);
}

// The node cannot tell a maintenance that lasts from the next case.
TEST(Stopping, NoMaintenanceExcusesADrainWithoutACoordinator) {
  for (const Duration maintenance : {0s, 60s, 180s})
    PlaySeeds({.machines = 3}, std::bind_front(StopAfterTheCoordinators, maintenance));
}

// As a node does that is paused or cut off.
Task<> MissTheEndOfAMaintenance(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await Maintain(api, "m0w0", 1h);
  RpcClient rpc(cluster.client, MakeClusterPass(std::string(kSecret)));
  NoticeGiver notice(rpc, AsLeaving(cluster, cluster.machines[0]), 2min);
  co_await WaitAtMost(cluster.client, notice.FollowHosts(), 5s);
  co_await Maintain(api, "m0w0", 0s);
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  const Instant began = cluster.client.Now();
  co_await notice.Give();
  EXPECT_GE(cluster.client.Now() - began, 2min);
}

TEST(Stopping, NorDoesOneWhoseEndTheNodeHasMissed) {
  PlaySeeds({.machines = 3}, MissTheEndOfAMaintenance);
}

}  // namespace
}  // namespace eshuf::sim
