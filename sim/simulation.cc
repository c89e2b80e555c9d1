#include "sim/simulation.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <utility>

#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/protocol/load_timing.h"
#include "sim/changes.h"
#include "sim/operations.h"
#include "sim/users.h"

namespace eshuf::sim {
namespace {

// Once faults have stopped.
constexpr Duration kChoreMax = 90s;
constexpr Duration kDespairMax = 300s;

constexpr size_t kDisksReplacedMax = 6;

class Simulation {
 public:
  Simulation(World& world, const Scenario& scenario)
      : world_(&world),
        scenario_(&scenario),
        cluster_(world, scenario.cluster),
        director_(cluster_.board, "director", {}),
        faults_(cluster_, director_, scenario),
        ledger_(cluster_, faults_),
        users_(cluster_, faults_, ledger_, scenario),
        old_store_(cluster_.etcd.process) {
    for (size_t index = 0; scenario.racks > 0 && index < cluster_.machines.size(); ++index) {
      cluster_.machines[index].rack = fmt::format("r{}", index % scenario.racks);
    }
    cluster_.etcd.page_entries_max = scenario.page_entries_max;
    cluster_.client.Start(Run());
    operator_.Spawn(Operate(cluster_, faults_.losses, director_));
  }
  ~Simulation() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    // Most users come to a cluster that has settled.
    if (world_->dice().Percent(90)) co_await host.Sleep(1600ms);
    co_await Race(host, users_.Work(), KeepOldStore());
    co_await faults_.Finish();
    host.Log("calm", "");
    co_await users_.ReadEverything();
    cluster_.etcd.process.Kill();  // A write still on its way could begin a job at any later time.
    co_await Await("jobs do not end", &Ledger::UnfinishedJob);
    if (faults_.losses.overdrawn()) {
      world_->Count("path_losses_beyond_promise");
    } else if (scenario_->amnesia == Amnesia::kRestored) {
      if (CanHealWhole()) co_await RestoreAfterReplacingDisks();
    } else if (scenario_->amnesia != Amnesia::kNone) {
      co_await Forget();
      co_await users_.ReadEverything();
    } else if (scenario_->loses_two_once_healed && CanHealWhole()) {
      co_await Await("copies do not come back", &Ledger::MissingCopy);
      LoseTwoMachines();
      co_await users_.ReadCommitted();
    } else if (scenario_->racks > 0 && CanHealWhole() && scenario_->cluster.disk_bytes.empty()) {
      co_await Await("copies do not come back", &Ledger::MissingCopy);
      co_await Await("copies are not spread", &Ledger::SharedRack);
      LoseARack();
      co_await users_.ReadCommitted();
    } else if (CanHealWhole() && cluster_.MachinesInUse() >= cluster_.DocumentCopies() &&
               scenario_->cluster.disk_bytes.empty() && world_->dice().Percent(30)) {
      co_await Await("the surplus is not deleted", &Ledger::SurplusCopy);
    }
    if (world_->dice().Percent(50)) co_await users_.RemoveEverything();
    co_await Await("space does not come back", &Ledger::DeadSpace);
    world_->Count("simulated_seconds", world_->now().time_since_epoch() / 1s);
    world_->Stop();
  }

  Task<> Await(std::string_view complaint, std::string (Ledger::*amiss)() const) {
    const Instant deadline = world_->now() + (faults_.losses.overdrawn() ? kDespairMax : kChoreMax);
    for (std::string found; !(found = (ledger_.*amiss)()).empty();) {
      if (world_->now() > deadline) world_->Fail("{}: {}", complaint, found);
      co_await cluster_.client.Sleep(250ms);
    }
  }

  Task<> KeepOldStore() {
    if (scenario_->amnesia == Amnesia::kRolledBack) {
      co_await cluster_.client.Sleep(world_->dice().Magnitude(1ms, 5s));
      old_store_ = cluster_.etcd.store;
    }
    co_await Forever();
  }

  // The coordinators run on, on a store that has lost its past, until an operator puts it right.
  Task<> Forget() {
    const bool emptied = scenario_->amnesia == Amnesia::kEmptied;
    world_->Log("fault", emptied ? "fault_etcd_emptied" : "fault_etcd_rolled_back", "");
    ledger_.store_is_true = false;
    std::swap(cluster_.etcd.store, old_store_);
    // An old store lists uploads that have become datasets since, and in time finds them idle.
    const Duration lasts = !emptied && world_->dice().Percent(50) ? kUploadIdleMax + 30s : 6s;
    co_await Race(cluster_.client, users_.WorkBlindly(), cluster_.client.Sleep(lasts));
    for (Server& coordinator : cluster_.coordinators) coordinator.Halt(false);
    std::swap(cluster_.etcd.store, old_store_);
    ledger_.store_is_true = true;
    for (Server& coordinator : cluster_.coordinators) coordinator.Resume(false);
  }

  Task<> RestoreAfterReplacingDisks() {
    // With fewer than half of its machines, a cluster rightly refuses to store anything.
    if (2 * (cluster_.MachinesInUse() - 1) < cluster_.plan.machines + 1) co_return;
    ApiClient api(cluster_.client, cluster_.Api());
    // Unlike `eshuf drain`, the operator here leaves no mark on the workers, so a restore would
    // undo its drain of a machine that has only just come back empty.
    for (Machine& machine : cluster_.machines) {
      if (machine.ids_drained) co_await SetDraining(cluster_, machine, true);
    }
    const std::set<OwnerId> abandoned_before = ledger_.AbandonedUploads();
    const nlohmann::json backup = co_await api.Get("/v1/backup");
    world_->Log("fault", "fault_etcd_restored", "");
    ledger_.copies_are_owed = false;
    for (Machine& machine : cluster_.machines | std::views::take(kDisksReplacedMax)) {
      if (machine.present && !machine.drained) co_await ReplaceDisks(cluster_, machine);
    }
    for (Server& coordinator : cluster_.coordinators) coordinator.Halt(false);
    cluster_.etcd.process.Kill();
    std::swap(cluster_.etcd.store, old_store_);
    ledger_.ForgetAbandonedUploadsExcept(abandoned_before);
    for (Server& coordinator : cluster_.coordinators) coordinator.Resume(false);
    if (world_->dice().Percent(50)) co_await InterruptARestore(api, backup);
    co_await Restore(api, backup);
    co_await users_.ReadEverything();
    co_await Await("copies do not come back", &Ledger::MissingCopy);
  }

  // Meanwhile some machines are slow to boot.
  Task<> InterruptARestore(ApiClient& api, const nlohmann::json& backup) {
    world_->Log("fault", "fault_restore_interrupted", "");
    Dice& dice = world_->dice();
    std::vector<Server*> late = cluster_.Workers();
    std::erase_if(late, [&](const Server*) { return dice.Percent(65); });
    for (Server* worker : late) worker->Halt(false);
    co_await Restore(api, backup, dice.Below(backup.at("entries").size() + 1) * 9 / 10);
    co_await cluster_.client.Sleep(dice.Magnitude(1s, 30s));
    for (Server* worker : late) worker->Resume(false);
  }

  [[nodiscard]] bool CanHealWhole() const {
    return !faults_.losses.damage_may_be_hidden && !cluster_.a_machine_ails;
  }

  void LoseTwoMachines() {
    if (std::min(cluster_.MachinesInUse(), cluster_.DocumentCopies()) < 3) return;
    world_->Log("fault", "fault_two_machines_lost_once_healed", "");
    ledger_.copies_are_owed = false;
    for (Machine& machine : cluster_.machines) {
      if (machine.drained && machine.present) Destroy(machine);
    }
    for (int lost = 0; lost < 2;) {
      Machine& machine = cluster_.machines[world_->dice().Below(cluster_.machines.size())];
      if (!machine.present) continue;
      Destroy(machine);
      ++lost;
    }
  }

  // Half of the machines must stay, or the coordinators take themselves for cut off.
  void LoseARack() {
    const std::string rack = fmt::format("r{}", world_->dice().Below(scenario_->racks));
    const auto stays = [&](const Machine& one) {
      return one.present && !one.drained && one.rack != rack;
    };
    if (cluster_.plan.copies == 1 ||
        2 * std::ranges::count_if(cluster_.machines, stays) < std::ssize(cluster_.machines))
      return;
    world_->Log("fault", "fault_rack_lost_once_healed", rack);
    ledger_.copies_are_owed = false;
    for (Machine& machine : cluster_.machines) {
      if (machine.present && machine.rack == rack) Destroy(machine);
    }
  }

  World* world_;
  const Scenario* scenario_;
  Cluster cluster_;
  Process director_;
  Faults faults_;
  Ledger ledger_;
  Users users_;
  MemoryMetaStore old_store_;
  TaskGroup operator_{director_};
};

}  // namespace

Outcome Simulate(uint64_t seed, bool verbose) {
  return Simulate(WithChangedRuns(DrawScenario(seed), seed), seed, verbose);
}

Outcome Simulate(const Scenario& scenario, uint64_t seed, bool verbose) {
  if (verbose) fmt::print("{}", Describe(scenario));
  World world(seed, verbose);
  Simulation simulation(world, scenario);
  world.Run();
  return world.outcome();
}

}  // namespace eshuf::sim
