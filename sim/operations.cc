#include "sim/operations.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/bytes.h"

namespace eshuf::sim {
namespace {

// A killed load holds a drain up for over two minutes, and other faults may last as long.
constexpr Duration kDrainMax = 10min;
constexpr Duration kOperatorPause = 5s;
constexpr size_t kRestartsMax = 4;

void Log(Strike& strike, std::string_view event, const Machine& machine) {
  strike.cluster.world.Log("fault", event, machine.workers.front().process.name());
}

// Null unless one can leave with the budget of losses as it was, and with most machines staying.
Machine* ChooseLeaver(Strike& strike) {
  Cluster& cluster = strike.cluster;
  const uint64_t machines =
      cluster.plan.machines - std::ranges::count_if(cluster.machines, &Machine::drained);
  const auto written = [&](uint64_t count) {
    return std::min<uint64_t>(cluster.DocumentCopies(), DivideUp(count, 2));
  };
  Machine& machine = cluster.machines[strike.dice.Below(cluster.plan.machines)];
  if (!machine.present || machine.drained || written(machines - 1) < written(machines) ||
      2 * (cluster.MachinesInUse() - 1) <= cluster.plan.machines) {
    return nullptr;
  }
  machine.drained = true;
  Log(strike, fmt::format("fault_{}", strike.name), machine);
  return &machine;
}

Task<> HoldUpUsers(Strike& strike) {
  ++strike.cluster.client.pauses;
  co_await strike.clock.Sleep(strike.lasts);
  --strike.cluster.client.pauses;
}

// As their statuses say it.
Task<std::string> WhatJobsAwait(Cluster& cluster) {
  std::string text;
  const MetaListing board = co_await cluster.etcd.store.List(keys::Of(keys::kActive), 0);
  for (const MetaEntry& entry : board.entries) {
    const pb::JobRecord job = Decode<pb::JobRecord>(entry).record;
    if (!job.awaited().is_back()) text += job.awaited().what();
  }
  co_return text;
}

Task<> DrainNewIds(Cluster& cluster, Machine& machine) {
  MetaTransaction change;
  for (Server& worker : machine.workers) {
    worker.Id();
    for (const WorkerId id : worker.ids) {
      if (!machine.ids_drained || !machine.ids_drained->insert(id).second) continue;
      change.puts.push_back({keys::Of(keys::kDraining, id), worker.process.name()});
    }
  }
  if (!change.puts.empty()) co_await cluster.etcd.store.Commit(std::move(change));
}

// Its disks are gone the moment that the drain allows it. Loads are quick, so the users are often
// held up meanwhile.
Task<> StopOnceDrained(Strike& strike, Machine& machine) {
  Cluster& cluster = strike.cluster;
  const Instant began = cluster.world.now();
  co_await SetDraining(cluster, machine, true);
  TaskGroup pause(strike.clock);
  if (strike.dice.Percent(50)) pause.Spawn(HoldUpUsers(strike));
  if (co_await AwaitDrained(cluster, strike.clock, machine, kDrainMax)) {
    Log(strike, "path_drained_machine_stopped", machine);
    Destroy(machine);
    cluster.on_machine_retired(began);
  } else if (!strike.losses.overdrawn() && !cluster.a_machine_ails && machine.present &&
             cluster.plan.disk_bytes.empty()) {
    cluster.world.Fail("no end to the drain of {}", machine.workers.front().process.name());
  }
  co_await pause.Join();
}

Task<> Pass(Host& clock, Duration time) { co_await clock.Sleep(time); }

Task<> Reboot(Host& clock, Machine& machine, Duration lasts) {
  for (Server& worker : machine.workers) worker.Halt(false);
  co_await clock.Sleep(lasts);
  for (Server& worker : machine.workers) worker.Resume(false);
}

Task<bool> HoldsData(const Machine& machine) {
  co_return std::ranges::any_of(machine.workers,
                                [](const Server& one) { return !one.disk.BlobPaths().empty(); });
}

}  // namespace

Task<> SetDraining(Cluster& cluster, Machine& machine, bool draining) {
  MetaTransaction change;
  for (const WorkerId id : machine.ids_drained.value_or(std::set<WorkerId>())) {
    change.deletes.push_back(keys::Of(keys::kDraining, id));
  }
  machine.ids_drained.reset();
  if (draining) machine.ids_drained.emplace();
  if (!draining) co_await cluster.etcd.store.Commit(std::move(change));
  co_await DrainNewIds(cluster, machine);
}

Task<> Operate(Cluster& cluster, const LossBudget& losses, Host& clock) {
  while (true) {
    co_await clock.Sleep(kOperatorPause);
    const uint64_t staying = std::ranges::count_if(cluster.machines, [](const Machine& machine) {
      return machine.present && !machine.drained && !machine.ids_drained;
    });
    const std::string awaited = co_await WhatJobsAwait(cluster);
    for (Machine& machine : cluster.machines) {
      const auto is_awaited = [&](const Server& worker) {
        return losses.overdrawn() && awaited.find(worker.process.name()) != std::string::npos;
      };
      const bool is_lost = !machine.present && machine.workers.front().Id() != WorkerId();
      const bool is_missed = is_lost && (staying < cluster.DocumentCopies() ||
                                         std::ranges::any_of(machine.workers, is_awaited));
      if (is_missed && !machine.ids_drained) machine.ids_drained.emplace();
      co_await DrainNewIds(cluster, machine);
    }
  }
}

Task<bool> AwaitDrained(Cluster& cluster, Host& host, Machine& machine, Duration limit) {
  ApiClient api(host, cluster.Api());
  for (const Instant end = host.Now() + limit; host.Now() < end; co_await host.Sleep(500ms)) {
    Result<nlohmann::json> report = co_await Try(api.Get("/v1/healing"));
    if (!report.ok()) continue;
    const auto is_drained = [&](Server& one) {
      return report.value().at("drains").value(IdText(one.Id()), "to be asked").empty();
    };
    if (std::ranges::all_of(machine.workers, is_drained)) co_return true;
  }
  co_return false;
}

Task<> ReplaceDisks(Cluster& cluster, Machine& machine) {
  co_await SetDraining(cluster, machine, true);
  if (co_await AwaitDrained(cluster, cluster.client, machine, kDrainMax)) {
    for (Server& worker : machine.workers) {
      worker.Halt(false);
      worker.disk.Replace({});
      worker.Resume(false);
    }
  } else if (cluster.plan.disk_bytes.empty()) {
    cluster.world.Fail("no end to the drain of {}", machine.workers.front().process.name());
  }
  co_await SetDraining(cluster, machine, false);
}

LeavingNode AsLeaving(const Cluster& cluster, const Machine& machine) {
  LeavingNode node{.holds_data = [&machine] { return HoldsData(machine); }};
  for (const Server& one : cluster.coordinators) node.coordinators.push_back(one.Address(kRpcPort));
  for (const Server& one : machine.workers) node.workers.push_back(one.process.name());
  return node;
}

Task<> GiveNotice(Cluster& cluster, LeavingNode node) {
  RpcClient rpc(cluster.client, MakeClusterPass(std::string(kSecret)));
  NoticeGiver notice(rpc, std::move(node), 24h);
  co_await notice.Give();
}

Task<> GiveNotice(Cluster& cluster, const Machine& machine) {
  return GiveNotice(cluster, AsLeaving(cluster, machine));
}

Task<> Restore(ApiClient& api, const nlohmann::json& backup, size_t entries_max) {
  const nlohmann::json& entries = backup.at("entries");
  for (size_t index = 0; index < std::min(entries.size(), entries_max); ++index) {
    const nlohmann::json request = {{"sha256", backup.at("sha256")},
                                    {"entries", nlohmann::json::array({entries[index]})},
                                    {"last", index + 1 == entries.size()}};
    co_await api.Post("/v1/restore", request);
  }
}

Task<> DrainMachine(Strike& strike) {
  if (Machine* machine = ChooseLeaver(strike)) co_await SetDraining(strike.cluster, *machine, true);
}

Task<> DrainAndStopMachine(Strike& strike) {
  if (Machine* machine = ChooseLeaver(strike)) co_await StopOnceDrained(strike, *machine);
}

// Between the two drains it takes data again.
Task<> DrainTwiceAndStopMachine(Strike& strike) {
  Machine* const machine = ChooseLeaver(strike);
  if (machine == nullptr) co_return;
  co_await SetDraining(strike.cluster, *machine, true);
  co_await AwaitDrained(strike.cluster, strike.clock, *machine, strike.lasts);
  co_await SetDraining(strike.cluster, *machine, false);
  co_await strike.clock.Sleep(strike.dice.Magnitude(10ms, 5s));
  co_await StopOnceDrained(strike, *machine);
}

// The reboot outlasts the healer's grace, and mostly also its longer one beside jobs.
Task<> DrainBesideAReboot(Strike& strike) {
  Machine* const machine = ChooseLeaver(strike);
  if (machine == nullptr) co_return;
  Machine& other = strike.cluster.machines[strike.dice.Below(strike.cluster.plan.machines)];
  TaskGroup reboot(strike.clock);
  reboot.Spawn(Reboot(strike.clock, other, strike.dice.Magnitude(40s, 150s)));
  co_await StopOnceDrained(strike, *machine);
  co_await reboot.Join();
}

Task<> RebootWithNotice(Strike& strike) {
  Cluster& cluster = strike.cluster;
  Machine& machine = cluster.machines[strike.dice.Below(cluster.plan.machines)];
  Log(strike, fmt::format("fault_{}", strike.name), machine);
  co_await Race(strike.clock, GiveNotice(cluster, machine), Pass(strike.clock, strike.lasts));
  co_await Reboot(strike.clock, machine, strike.dice.Magnitude(100ms, 25s));
}

// The maintenance may end before the machine is back, or after.
Task<> RebootInMaintenance(Strike& strike) {
  Cluster& cluster = strike.cluster;
  Machine& machine = cluster.machines[strike.dice.Below(cluster.plan.machines)];
  Log(strike, fmt::format("fault_{}", strike.name), machine);
  const int64_t until = strike.clock.UnixSeconds() + (strike.dice.Magnitude(5s, 40s) / 1s);
  MetaTransaction change;
  for (Server& worker : machine.workers) {
    change.puts.push_back({keys::Of(keys::kMaintenance, worker.Id()), IdText(until)});
  }
  co_await cluster.etcd.store.Commit(std::move(change));
  co_await Reboot(strike.clock, machine, strike.dice.Magnitude(10s, 30s));
}

// Some pauses are so long that the cluster gives their loads up.
Task<> PauseUsers(Strike& strike) {
  if (strike.dice.Percent(20)) strike.lasts = strike.dice.Magnitude(100s, 200s);
  strike.cluster.world.Log("fault", fmt::format("fault_{}", strike.name),
                           fmt::format("for {:.3f} s", Seconds(strike.lasts)));
  return HoldUpUsers(strike);
}

// Most stay down for longer than the healer's grace, and so return with surplus copies.
Task<> RestartMachinesInTurn(Strike& strike) {
  Cluster& cluster = strike.cluster;
  Log(strike, fmt::format("fault_{}", strike.name), cluster.machines.front());
  for (size_t index = 0; index < std::min<size_t>(cluster.plan.machines, kRestartsMax); ++index) {
    co_await Reboot(strike.clock, cluster.machines[index], strike.dice.Magnitude(10s, 25s));
    co_await strike.clock.Sleep(strike.dice.Magnitude(100ms, 6s));
  }
}

}  // namespace eshuf::sim
