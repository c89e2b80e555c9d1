#include "sim/fleet_player.h"

#include <algorithm>

#include "sim/operations.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

constexpr double kUncappedSpeed = 50;

Hardware& HardwareOf(Machine& machine) {
  CHECK(machine.hardware.has_value());
  return *machine.hardware;
}

void SetSpeeds(Machine& machine, const Life& life, double moment) {
  Hardware& hardware = HardwareOf(machine);
  const HardwareSpeeds& usual = hardware.speeds;
  const auto slowness = [&](uint64_t usual_bytes_per_second, double speed) {
    return std::max(1.0, usual_bytes_per_second / (speed * usual.link_bytes_per_second));
  };
  hardware.link_in.slowness = hardware.link_out.slowness = 1 / life.LinkAt(moment);
  hardware.disk_reads.slowness = hardware.disk_writes.slowness =
      slowness(usual.disk_bytes_per_second, life.disk);
  hardware.cores.slowness =
      slowness(usual.core_bytes_per_second, kUsesOfCoresForEachByte * life.cores);
}

void SetFrozen(Machine& machine, bool frozen) {
  for (Server& worker : machine.workers) worker.process.pauses = frozen ? 1 : 0;
}

}  // namespace

FleetPlayer::FleetPlayer(Cluster& cluster, std::span<const Life> fleet)
    : cluster_(&cluster), fleet_(fleet) {
  CHECK(cluster.plan.machines == fleet.size());
  for (size_t index = 0; index < fleet.size(); ++index) {
    if (fleet[index].joins > 0) Destroy(cluster.machines[index]);
  }
}

void FleetPlayer::Cap() {
  for (size_t index = 0; const Life& life : fleet_) {
    SetSpeeds(cluster_->machines[index++], life, 0);
  }
}

void FleetPlayer::Uncap() {
  for (Machine& machine : cluster_->machines) {
    Hardware& hardware = HardwareOf(machine);
    for (Device* device : {&hardware.link_in, &hardware.link_out, &hardware.disk_reads,
                           &hardware.disk_writes, &hardware.cores}) {
      device->slowness = 1 / kUncappedSpeed;
    }
    SetFrozen(machine, false);
  }
}

Task<> FleetPlayer::Play() {
  clock_ = {.submit = cluster_->world.now()};
  TaskGroup lives(cluster_->client);
  for (size_t index = 0; index < fleet_.size(); ++index) {
    lives.Spawn(Vary(index));
    lives.Spawn(ComeAndGo(index));
  }
  co_await lives.Join();
}

Task<> FleetPlayer::Vary(size_t index) {
  const Life& life = fleet_[index];
  Machine& machine = cluster_->machines[index];
  double moment = 0;
  while (true) {
    SetSpeeds(machine, life, moment);
    SetFrozen(machine, life.IsFrozenAt(moment));
    moment = life.NextChange(moment);
    co_await Until(moment);
  }
}

Task<> FleetPlayer::ComeAndGo(size_t index) {
  const Life& life = fleet_[index];
  Machine& machine = cluster_->machines[index];
  if (life.joins > 0) {
    co_await Until(life.joins);
    cluster_->world.Log("fleet", "machine_joins", machine.workers.front().process.name());
    machine.present = true;
    for (Server& worker : machine.workers) worker.Resume(/*power_lost=*/true);
  }
  co_await Race(cluster_->client, Drain(index), Until(life.destroyed));
  cluster_->world.Log("fleet", "machine_goes", machine.workers.front().process.name());
  Destroy(machine);
}

// A node with notice stops as soon as it has drained.
Task<> FleetPlayer::Drain(size_t index) {
  co_await Until(fleet_[index].notice);
  co_await GiveNotice(*cluster_, cluster_->machines[index]);
}

Task<> FleetPlayer::Until(double moment) { return cluster_->world.SleepUntil(clock_.At(moment)); }

}  // namespace eshuf::sim
