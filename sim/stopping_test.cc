// When a node that has been told to stop may do so undrained: whole clusters that stop, in any
// order, and what only looks like that.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <string>
#include <utility>

#include "cluster/protocol/notice_timing.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr Duration kNotice = 14min;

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
    NoticeGiver notice(rpc, std::move(node));
    TaskGroup following(*host_);
    if (drains) following.Spawn(notice.FollowHosts());
    co_await host_->Sleep(after);
    following.Cancel();
    Task<> leaving = drains ? notice.Give(kNotice) : notice.SayFarewell();
    co_await std::move(leaving);
    process.Halt(false);
  }

  Cluster* cluster_;
  Host* host_;
  TaskGroup running_;
};

// For nodes that are paused apart from the script. The spare machine's worker is not started.
Process& IdleProcess(Cluster& cluster) { return cluster.machines.back().workers.front().process; }

// Of three hosts, and of the machines, one may have lost its power before.
Task<> StopInAnyOrder(Duration spread, Duration limit, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  Dice& dice = cluster.world.dice();
  Duration last{};
  Duration for_the_dead{};
  const auto some_time = [&] {
    const Duration time = spread * dice.Below(100) / 100;
    last = std::max(last, time);
    return time;
  };
  Nodes nodes(cluster);
  const bool hosts_drain = dice.Percent(50);
  for (size_t host = 0; host < cluster.coordinators.size(); ++host) {
    if (host == 2 && dice.Percent(50)) {
      cluster.coordinators[host].Halt(true);
      for_the_dead = kStayerSilenceMax;
    } else {
      nodes.StopHost(host, some_time(), hosts_drain);
    }
  }
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine) {
    if (machine == 0 && dice.Percent(30)) {
      Destroy(cluster, machine);
      for_the_dead = kStayerSilenceMax;
    } else {
      nodes.StopMachine(machine, some_time());
    }
  }
  co_await nodes.AllStopWithin(std::max(last, for_the_dead) + limit);
}

void StopClusters(Duration spread, Duration limit) {
  for (uint32_t seed = 1; seed <= 12; ++seed) {
    const Script script = std::bind_front(StopInAnyOrder, spread, limit);
    EXPECT_EQ(Play(seed, {.coordinators = 1 + (seed % 3)}, script).violation, "") << seed;
  }
}

TEST(Stopping, NodesThatAreSignalledTogetherStopInSeconds) { StopClusters(4s, 15s); }

TEST(Stopping, OtherwiseTheyFirstGiveTheOthersTimeToComeBack) {
  for (const Duration spread : {20s, 120s})
    StopClusters(spread, kStayerSilenceMax + kHostRestartMax + 15s);
}

// The host's coordinator and its etcd restart as it is signalled.
Task<> SayFarewellBeforeTheRegisterIsRead(bool drains, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  ++WorkerOn(cluster, 3).process.pauses;
  ++cluster.etcd.quorum_losses;
  RestartCoordinators(cluster);
  Nodes host(cluster);
  host.StopHost(0, 0s, drains);
  Nodes machines(cluster);
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 0s);
  co_await cluster.client.Sleep(25s);
  --WorkerOn(cluster, 3).process.pauses;
  co_await cluster.client.Sleep(2min);
  EXPECT_EQ(machines.running(), 3);
}

TEST(Stopping, ACoordinatorWithoutTheRegisterCannotSayThatNobodyStays) {
  for (const bool drains : {false, true}) {
    PlaySeeds({.machines = 4, .coordinators = 1},
              std::bind_front(SayFarewellBeforeTheRegisterIsRead, drains));
  }
}

Task<> StopAllWithoutMetadata(bool drains, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  ++cluster.etcd.quorum_losses;
  RestartCoordinators(cluster);
  Nodes nodes(cluster);
  nodes.StopHost(0, 0s, drains);
  for (const size_t machine : {0, 1, 2}) nodes.StopMachine(machine, 0s);
  co_await nodes.AllStopWithin(kStayerSilenceMax + 15s);
}

TEST(Stopping, ItCanOnceAllThatItHasNotHeardAreLongSilent) {
  for (const bool drains : {false, true})
    PlaySeeds({.machines = 3, .coordinators = 1}, std::bind_front(StopAllWithoutMetadata, drains));
}

// The first machine's drain waits for its worker, and keeps the host.
Task<> SignalTheRestWhileTheHostStays(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  Nodes host(cluster);
  host.StopHost(0, 0s);
  ++WorkerOn(cluster, 0).process.pauses;
  Nodes first(cluster);
  first.StopMachine(0, 0s);
  Nodes rest(cluster);
  for (const size_t machine : {1, 2}) rest.StopMachine(machine, 15s);
  co_await cluster.client.Sleep(15s);
  EXPECT_EQ(host.running(), 1);
  --WorkerOn(cluster, 0).process.pauses;
  co_await cluster.client.Sleep(kHostRestartMax - 1s);
  EXPECT_EQ(rest.running(), 2);
  co_await rest.AllStopWithin(15s);
}

TEST(Stopping, ANodeThatIsSignalledLongAfterAHostThatStaysGivesItAMinute) {
  PlaySeeds({.machines = 3, .coordinators = 1}, SignalTheRestWhileTheHostStays);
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
  EXPECT_TRUE(outcome.counts.contains("node_drained"));
  EXPECT_TRUE(outcome.counts.contains("drain_given_up"));
}

Task<> ExpectTheSlowStopOfThree(Cluster& cluster, const Nodes& nodes) {
  co_await cluster.client.Sleep(kStayerSilenceMax + kHostRestartMax + 15s);
  const size_t still_running = nodes.running();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(still_running, 0), "still_running\n    Which is: 3");
}

// The new coordinator has no address for the last worker, and leaves before it has given that up.
Task<> StopBesideAnUnheardWorker(bool is_dead, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  co_await cluster.client.Sleep(10s);
  if (is_dead) {
    Destroy(cluster, 3);
  } else {
    WorkerOn(cluster, 3).Halt(false);  // By the same signal, having nothing to drain or no flag.
  }
  RestartCoordinators(cluster);
  const Duration signalled = is_dead ? 3s : 0s;
  Nodes nodes(cluster);
  nodes.StopHost(0, signalled, /*drains=*/false);
  for (const size_t machine : {0, 1, 2}) nodes.StopMachine(machine, signalled);
  co_await ExpectTheSlowStopOfThree(cluster, nodes);
}

// Expected to fail, see journal/bugs/stayer-without-an-address.md.
TEST(OpenBug, AClusterStopsSoonBesideADeadWorkerAndANewCoordinator) {
  PlaySeeds({.machines = 4, .coordinators = 1}, std::bind_front(StopBesideAnUnheardWorker, true));
}

// Expected to fail, see journal/bugs/empty-machine-slows-a-stop.md.
TEST(OpenBug, AClusterStopsSoonBesideANodeThatStopsAtOnce) {
  PlaySeeds({.machines = 4, .coordinators = 1}, std::bind_front(StopBesideAnUnheardWorker, false));
}

Task<> MissTheFarewellInACut(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  Nodes machines(cluster, IdleProcess(cluster));
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 3s);
  co_await cluster.client.Sleep(2s);
  FakeNetwork& theirs = IdleProcess(cluster).network();
  FakeNetwork& hosts = cluster.coordinators.front().process.network();
  theirs.CutBothWays(hosts);
  Nodes host(cluster);
  host.StopHost(0, 1s, /*drains=*/false);
  co_await cluster.client.Sleep(9s);
  theirs.Mend(hosts);
  hosts.Mend(theirs);
  co_await ExpectTheSlowStopOfThree(cluster, machines);
}

// Expected to fail, see journal/bugs/cut-node-misses-the-farewell.md.
TEST(OpenBug, AClusterStopsSoonAlthoughNodesAreBrieflyCutOff) {
  PlaySeeds({.machines = 3, .coordinators = 1}, MissTheFarewellInACut);
}

// Either all machines have notice, or the host stays away for longer than it could then.
Task<> RestartTheOnlyHost(size_t leaving, Duration notices_at, Duration away, Cluster& cluster,
                          ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Nodes machines(cluster);
  for (size_t machine = 0; machine < leaving; ++machine) machines.StopMachine(machine, notices_at);
  Nodes host(cluster);
  host.StopHost(0, 10s);
  co_await host.AllStopWithin(20s);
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
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 4, 20s, 50s));
  PlaySeeds(plan, std::bind_front(RestartTheOnlyHost, 3, 20s, 10min));
}

Task<> ReturnAfterTheFarewell(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  WorkerOn(cluster, 3).Halt(false);
  Nodes nodes(cluster);
  nodes.StopHost(0, 40s);
  for (const size_t machine : {0, 1, 2}) nodes.StopMachine(machine, 55s);
  co_await cluster.client.Sleep(50s);
  WorkerOn(cluster, 3).Resume(false);
  co_await cluster.client.Sleep(3min);
  EXPECT_EQ(nodes.running(), 3);
}

TEST(Stopping, AWorkerThatWasAwayAtTheFarewellStillStays) {
  PlaySeeds({.machines = 4, .coordinators = 1, .copies = 1}, ReturnAfterTheFarewell);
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

// The new coordinator hears every worker, so nothing tells it of the nodes that wait.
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
  const size_t hosts_running = host.running();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hosts_running, 1), "hosts_running\n    Which is: 0");
}

// Expected to fail, see journal/bugs/new-host-misses-a-paused-node.md.
TEST(OpenBug, AHostThatHasJustStartedWaitsForANodeWhoseWorkersAreHeard) {
  PlaySeeds({.machines = 3, .coordinators = 3}, SignalANewHostBesidePausedNodes);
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

// The host does not drain, and the machines are signalled just before it goes.
Task<> LoseSightOfTheOneThatStays(Duration from, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Nodes nodes(cluster);
  nodes.StopHost(0, 0s, /*drains=*/false);
  for (const size_t machine : {0, 1, 2}) nodes.StopMachine(machine, 4s);
  co_await cluster.client.Sleep(from);
  WorkerOn(cluster, 3).Halt(false);
  co_await cluster.client.Sleep(25s);
  WorkerOn(cluster, 3).Resume(false);
  co_await cluster.client.Sleep(2min);
  cluster.coordinators.front().Resume(false);
  co_await nodes.AllStopWithin(1min);
  for (const size_t machine : {0, 1, 2}) Destroy(cluster, machine);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
}

TEST(Stopping, AWorkerThatIsBrieflySilentStillStays) {
  for (const Duration from : {0s, 8s}) {
    PlaySeeds({.machines = 4, .coordinators = 1, .copies = 1},
              std::bind_front(LoseSightOfTheOneThatStays, from));
  }
}

// The host hears the machine that stays, but the nodes with notice cannot ask it.
Task<> CutOffTheOneThatStays(Duration host_stays, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  FakeNetwork& stayer = WorkerOn(cluster, 3).process.network();
  IdleProcess(cluster).network().CutBothWays(stayer);
  for (const size_t machine : {0, 1, 2})
    WorkerOn(cluster, machine).process.network().CutBothWays(stayer);
  Nodes machines(cluster, IdleProcess(cluster));
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 0s);
  Nodes host(cluster);
  host.StopHost(0, 0s);
  co_await cluster.client.Sleep(host_stays);
  EXPECT_EQ(host.running(), 1);
  cluster.coordinators.front().Halt(false);
  co_await cluster.client.Sleep(25s);
  EXPECT_EQ(machines.running(), 3);
}

TEST(Stopping, AWorkerThatOnlyAHostHearsStillStays) {
  for (const Duration host_stays : {20s, 60s}) {
    PlaySeeds({.machines = 4, .coordinators = 1, .copies = 1},
              std::bind_front(CutOffTheOneThatStays, host_stays));
  }
}

// On waking, they cannot ask the host at once either.
Task<> PauseNodesBehindACut(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  FakeNetwork& stayer = WorkerOn(cluster, 3).process.network();
  Process& nodes = IdleProcess(cluster);
  nodes.network().CutBothWays(stayer);
  for (const size_t machine : {0, 1, 2})
    WorkerOn(cluster, machine).process.network().CutBothWays(stayer);
  Nodes machines(cluster, nodes);
  for (const size_t machine : {0, 1, 2}) machines.StopMachine(machine, 0s);
  Nodes host(cluster);
  host.StopHost(0, 0s);
  co_await cluster.client.Sleep(5s);
  ++nodes.pauses;
  co_await cluster.client.Sleep(35s);
  ++cluster.coordinators.front().process.pauses;
  --nodes.pauses;
  co_await cluster.client.Sleep(2s);
  --cluster.coordinators.front().process.pauses;
  co_await cluster.client.Sleep(20s);
  EXPECT_EQ(machines.running(), 3);
}

TEST(Stopping, ANodesOwnPauseIsNotTheSilenceOfOthers) {
  PlaySeeds({.machines = 4, .coordinators = 1, .copies = 1}, PauseNodesBehindACut);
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

Task<> PauseTheHostThatStays(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  Nodes nodes(cluster);
  for (const size_t index : {0, 1}) {
    nodes.StopHost(index, 0s);
    nodes.StopMachine(index, 0s);
  }
  co_await cluster.client.Sleep(2s);
  ++cluster.coordinators[2].process.pauses;
  co_await cluster.client.Sleep(25s);
  EXPECT_EQ(nodes.running(), 4);
}

TEST(Stopping, AHostThatIsBrieflySilentStillStays) {
  PlaySeeds({.machines = 2, .coordinators = 3}, PauseTheHostThatStays);
}

enum class Hosts : uint8_t { kStop, kCrash };

// The maintenance gets its last length at `changed_at`, unless the hosts are gone by then.
Task<> StopAfterTheHosts(Hosts how, Duration length, Duration changed_at, Cluster& cluster,
                         ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await Maintain(api, "m0w0", 1h);
  Nodes machine(cluster);
  machine.StopMachine(0, 2min);
  const Instant signalled = cluster.client.Now() + 2min;
  Nodes hosts(cluster);
  for (size_t host = 0; how == Hosts::kStop && host < cluster.coordinators.size(); ++host)
    hosts.StopHost(host, 250ms);
  co_await cluster.client.Sleep(changed_at);
  const Result<> changed =
      co_await Try(Within(cluster.client, 10s, "it", Maintain(api, "m0w0", length)));
  EXPECT_TRUE(changed.ok() || changed_at > 4s);
  for (size_t host = 0; how == Hosts::kCrash && host < cluster.coordinators.size(); ++host)
    cluster.coordinators[host].Halt(false);
  if (!changed.ok()) co_return;
  co_await cluster.client.Sleep(signalled + 1s - cluster.client.Now());
  const bool lasts = length > 2min;
  if (!lasts) co_await cluster.client.Sleep(2min);
  EXPECT_EQ(machine.running(), lasts ? 0 : 1);
}

TEST(Stopping, NeedsNoHostForAsLongAsAMaintenanceLasts) {
  for (const Duration length : {0s, 60s, 180s})
    PlaySeeds({.machines = 3}, std::bind_front(StopAfterTheHosts, Hosts::kStop, length, 1s));
}

TEST(Stopping, AMaintenanceThatEndsJustBeforeTheHostsGoExcusesNoDrain) {
  const ClusterPlan plan{.machines = 3, .coordinators = 1};
  PlaySeeds(plan, std::bind_front(StopAfterTheHosts, Hosts::kCrash, 0s, 4s));
  for (Duration at = 4s; at < 6s; at += 200ms) {
    const Script script = std::bind_front(StopAfterTheHosts, Hosts::kStop, 0s, at);
    EXPECT_EQ(Play(1, plan, script).violation, "");
  }
}

Task<> StopAfterTheCoordinators(Duration maintenance, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  RpcClient rpc(cluster.client, MakeClusterPass(std::string(kSecret)));
  NoticeGiver notice(rpc, AsLeaving(cluster, cluster.machines[0]));
  for (const Duration length : {Duration(1h), maintenance}) {
    co_await Maintain(api, "m0w0", length);
    co_await WaitAtMost(cluster.client, notice.FollowHosts(), kStopSpread);
  }
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  co_await cluster.client.Sleep(2min);
  const Instant began = cluster.client.Now();
  co_await notice.Give(30s);
  EXPECT_NEAR(Seconds(cluster.client.Now() - began), 30, 1);
}

// The node cannot tell one that lasts from the next case.
TEST(Stopping, NorDoesAnyIfTheHostsHaveCrashed) {
  for (const Duration maintenance : {0s, 60s, 180s})
    PlaySeeds({.machines = 3}, std::bind_front(StopAfterTheCoordinators, maintenance));
}

// As a node does that is paused or cut off.
Task<> MissTheEndOfAMaintenance(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 20);
  co_await Maintain(api, "m0w0", 1h);
  RpcClient rpc(cluster.client, MakeClusterPass(std::string(kSecret)));
  NoticeGiver notice(rpc, AsLeaving(cluster, cluster.machines[0]));
  co_await WaitAtMost(cluster.client, notice.FollowHosts(), 5s);
  co_await Maintain(api, "m0w0", 0s);
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  const Instant began = cluster.client.Now();
  co_await notice.Give(2min);
  EXPECT_GE(cluster.client.Now() - began, 2min);
}

TEST(Stopping, NorDoesOneWhoseEndTheNodeHasMissed) {
  PlaySeeds({.machines = 3}, MissTheEndOfAMaintenance);
}

}  // namespace
}  // namespace eshuf::sim
