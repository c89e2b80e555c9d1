#include "sim/strikes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"
#include "sim/operations.h"

namespace eshuf::sim {
namespace {

using Servers = std::vector<Server*>;
using Link = std::pair<FakeNetwork*, FakeNetwork*>;

constexpr int64_t kSkewSecondsMax = 10 * 3600;

template <typename Victims>
void Announce(Strike& strike, const Victims& victims) {
  strike.cluster.world.Log("fault", fmt::format("fault_{}", strike.name),
                           fmt::format("{} for {:.3f} s", victims, Seconds(strike.lasts)));
}

void Announce(Strike& strike, const Servers& victims) {
  std::vector<std::string_view> names;
  for (const Server* victim : victims) names.push_back(victim->process.name());
  Announce(strike, fmt::to_string(fmt::join(names, " ")));
}

template <typename Items>
auto& AnyOf(Strike& strike, Items&& items) {
  return items[strike.dice.Below(items.size())];
}

Machine& AnyMachine(Strike& strike) {
  while (true) {
    if (Machine& machine = AnyOf(strike, strike.cluster.machines); machine.present) return machine;
  }
}

Servers WorkersOf(Machine& machine) {
  Servers workers;
  for (Server& worker : machine.workers) workers.push_back(&worker);
  return workers;
}

Servers AWorker(Strike& strike) { return {&AnyOf(strike, AnyMachine(strike).workers)}; }
Servers AMachine(Strike& strike) { return WorkersOf(AnyMachine(strike)); }
Servers EveryWorker(Strike& strike) { return strike.cluster.Workers(); }

Servers ACoordinator(Strike& strike) {
  for (Server& coordinator : strike.cluster.coordinators) {
    if (&coordinator.process == strike.culprit) return {&coordinator};
  }
  return {&AnyOf(strike, strike.cluster.coordinators)};
}

Servers AServer(Strike& strike) {
  return strike.dice.Percent(70) ? AWorker(strike) : ACoordinator(strike);
}

// Adds `amount` to one of each victim's settings for as long as the fault lasts.
template <typename Setting>
Task<> Raise(Strike& strike, Servers victims, int64_t amount, Setting setting) {
  Announce(strike, victims);
  for (Server* victim : victims) setting(*victim) += amount;
  co_await strike.clock.Sleep(strike.lasts);
  for (Server* victim : victims) setting(*victim) -= amount;
}

template <Servers (*Aim)(Strike&)>
Task<> Pause(Strike& strike) {
  return Raise(strike, Aim(strike), 1, [](Server& one) -> auto& { return one.process.pauses; });
}

template <Servers (*Aim)(Strike&)>
Task<> FillDisks(Strike& strike) {
  return Raise(strike, Aim(strike), 1, [](Server& one) -> auto& { return one.disk.fillers; });
}

// Each disk has a different, small amount of room left, which eshuf itself then fills.
Task<> CrampDisks(Strike& strike) {
  const Servers victims = EveryWorker(strike);
  Announce(strike, victims);
  const uint64_t room_max = strike.dice.Magnitude(4 * kKiB, kMiB);
  std::vector<std::multiset<uint64_t>::iterator> sizes;
  sizes.reserve(victims.size());
  for (Server* victim : victims) {
    sizes.push_back(
        victim->disk.sizes.insert(victim->disk.UsedBytes() + strike.dice.Below(room_max)));
  }
  co_await strike.clock.Sleep(strike.lasts);
  for (size_t index = 0; index < victims.size(); ++index) {
    victims[index]->disk.sizes.erase(sizes[index]);
  }
  co_await strike.clock.Sleep(1s);  // Until heartbeats tell the new sizes.
}

Task<> SlowWorker(Strike& strike) {
  Servers victims = AWorker(strike);
  return Raise(strike, std::move(victims), strike.dice.Magnitude(10, 1000),
               [](Server& one) -> auto& { return one.process.slowness; });
}

Task<> SlowDisks(Strike& strike) {
  Servers victims = strike.dice.Percent(70) ? AMachine(strike) : EveryWorker(strike);
  return Raise(strike, std::move(victims), strike.dice.Magnitude(1000, 100'000),
               [](Server& one) -> auto& { return one.disk.microseconds_per_call; });
}

Task<> HangDisks(Strike& strike) {
  return Raise(strike, AMachine(strike), 1, [](Server& one) -> auto& { return one.disk.hangs; });
}

// As a controller's reset does, or that of a store which many machines share.
Task<> FailReads(Strike& strike) {
  Servers victims = strike.dice.Percent(70) ? AMachine(strike) : EveryWorker(strike);
  return Raise(strike, std::move(victims), 1,
               [](Server& one) -> auto& { return one.disk.read_failures; });
}

Task<> BanWrites(Strike& strike) {
  return Raise(strike, AMachine(strike), 1,
               [](Server& one) -> auto& { return one.disk.write_bans; });
}

Task<> SlowLink(Strike& strike) {
  Servers victims = AServer(strike);
  return Raise(strike, std::move(victims), strike.dice.Magnitude(10, 300),
               [](Server& one) -> auto& { return one.process.network().slowness; });
}

Task<> FlipOnWire(Strike& strike) {
  Servers victims = AServer(strike);
  return Raise(strike, std::move(victims), strike.dice.Magnitude(2, 60),
               [](Server& one) -> auto& { return one.process.network().flip_percent; });
}

// To be called just before one more clock goes wrong.
void NoteSkew(Cluster& cluster) {
  const auto is_wrong = [](const Server* one) { return one->process.clock_skew_seconds != 0; };
  if (cluster.MachinesInUse() < 3 || std::ranges::any_of(cluster.Servers(), is_wrong)) {
    cluster.world.time_was_in_doubt = true;
  }
}

Task<> SkewClock(Strike& strike) {
  NoteSkew(strike.cluster);
  Servers victims = strike.dice.Percent(40) ? AWorker(strike) : ACoordinator(strike);
  const int64_t sign = strike.dice.OneOf({-1, 1});
  return Raise(strike, std::move(victims), sign * strike.dice.Magnitude(10, kSkewSecondsMax),
               [](Server& one) -> auto& { return one.process.clock_skew_seconds; });
}

Task<> StayDown(Strike& strike, Servers victims, bool power_lost) {
  Announce(strike, victims);
  for (Server* victim : victims) victim->Halt(power_lost);
  co_await strike.clock.Sleep(strike.lasts);
  for (Server* victim : victims) victim->Resume(power_lost);
}

template <Servers (*Aim)(Strike&), bool kPowerLost>
Task<> Stop(Strike& strike) {
  return StayDown(strike, Aim(strike), kPowerLost);
}

// Always the same coordinator, since only one clock may be wrong by more than an epoch's life.
Task<> SkewClockOfLoneCoordinator(Strike& strike) {
  Servers others;
  for (Server& coordinator : strike.cluster.coordinators) others.push_back(&coordinator);
  int64_t& skew = others.front()->process.clock_skew_seconds;
  others.erase(others.begin());
  const int64_t amount = strike.dice.OneOf({-4, 4}) * kEpochLifeSeconds;
  NoteSkew(strike.cluster);
  skew += amount;
  co_await StayDown(strike, std::move(others), false);
  skew -= amount;
}

Task<> CrashWhileWriting(Strike& strike) {
  const Servers victim = AWorker(strike);
  co_await Race(strike.clock, victim.front()->CatchChanging(strike.dice.Below(12)),
                strike.clock.Sleep(2s));
  co_await StayDown(strike, victim, strike.dice.Percent(60));
}

Task<> BootAfter(Host& clock, Duration delay, Server& server) {
  co_await clock.Sleep(delay);
  server.Resume(true);
}

// The machines come back one by one.
Task<> Blackout(Strike& strike) {
  Announce(strike, "all");
  TaskGroup boots(strike.clock);
  for (Server* server : strike.cluster.Servers()) {
    server->Halt(true);
    boots.Spawn(BootAfter(strike.clock, strike.dice.UpTo(strike.lasts), *server));
  }
  ++strike.cluster.etcd.quorum_losses;
  co_await strike.clock.Sleep(strike.dice.UpTo(strike.lasts));
  --strike.cluster.etcd.quorum_losses;
  co_await boots.Join();
}

Task<> SwapDisks(Strike& strike, Machine& machine, std::vector<Inode> images) {
  if (!strike.losses.Spend(machine)) co_return;
  Announce(strike, WorkersOf(machine));
  const bool power_lost = strike.dice.Percent(50);
  for (size_t index = 0; index < images.size(); ++index) {
    machine.workers[index].Halt(power_lost);
    machine.workers[index].disk.Replace(std::move(images[index]));
  }
  co_await strike.clock.Sleep(strike.lasts);
  for (Server& worker : machine.workers) worker.Resume(power_lost);
}

Task<> Wipe(Strike& strike) {
  Machine& machine = AnyMachine(strike);
  return SwapDisks(strike, machine, std::vector<Inode>(machine.workers.size()));
}

Task<> OldDisk(Strike& strike) {
  Machine& machine = AnyMachine(strike);
  std::vector<Inode> images;
  images.reserve(machine.workers.size());
  for (const Server& worker : machine.workers) images.push_back(worker.disk.Image());
  co_await strike.clock.Sleep(strike.dice.Magnitude(1ms, 5s));
  co_await SwapDisks(strike, machine, std::move(images));
}

Task<> FlipOnDisk(Strike& strike) {
  Machine& machine = AnyMachine(strike);
  if (!strike.losses.Spend(machine)) co_return;
  strike.losses.damage_may_be_hidden = true;
  Announce(strike, WorkersOf(machine));
  for (uint64_t left = strike.dice.Magnitude(1, 30); left > 0; --left) {
    if (AnyOf(strike, machine.workers).disk.FlipBit()) {
      strike.cluster.world.Count("hit_disk_bit_flipped");
    }
    co_await strike.clock.Sleep(strike.dice.UpTo(strike.cluster.plan.compute.offload));
  }
}

Task<> SpoilSectors(Strike& strike) {
  Machine& machine = AnyMachine(strike);
  if (!strike.losses.Spend(machine)) co_return;
  strike.losses.damage_may_be_hidden = true;
  Announce(strike, WorkersOf(machine));
  for (uint64_t left = strike.dice.Magnitude(1, 10); left > 0; --left) {
    FakeDisk& disk = AnyOf(strike, machine.workers).disk;
    if (const auto paths = disk.BlobPaths(); !paths.empty()) disk.SpoilSector(AnyOf(strike, paths));
    co_await strike.clock.Sleep(strike.dice.UpTo(strike.cluster.plan.compute.offload));
  }
}

// A worker gets sound blobs under the names of others, which only their true holders have. They
// are of what is committed, as a rebuild that came out differently would leave them.
Task<> PlantWrongBlobs(Strike& strike) {
  const Servers victim = AWorker(strike);
  Announce(strike, victim);
  FakeDisk& disk = victim.front()->disk;
  const std::vector<std::string> own = disk.BlobPaths();
  for (const std::string& document : own) {
    const std::string folder = document.substr(0, document.rfind('/') + 1);
    if (!document.starts_with(folder + "d-")) continue;
    const uint64_t owner = StoredId(document.substr(0, document.rfind('/')));
    if (co_await strike.cluster.etcd.store.Get(keys::Of(keys::kActive, owner))) continue;
    const Inode other_bytes = *disk.Durable(AnyOf(strike, own));
    const FakeDisk& holder = AWorker(strike).front()->disk;
    for (const std::string& path : holder.BlobPaths()) {
      if (!path.starts_with(folder) || disk.Has(path) || !strike.dice.Percent(50)) continue;
      if (holder.Durable(path)->bytes == other_bytes.bytes) continue;  // As empty segments are.
      disk.PlantImpostor(path, other_bytes);
      strike.cluster.world.Count("hit_wrong_blob_planted");
    }
  }
}

// Null if none can be spared. Most must stay, or the cluster rightly refuses to store anything.
Machine* GiveUpAMachine(Strike& strike) {
  Machine& machine = AnyMachine(strike);
  const Cluster& cluster = strike.cluster;
  if (2 * (cluster.MachinesInUse() - 1) <= cluster.plan.machines) return nullptr;
  if (!strike.losses.Spend(machine)) return nullptr;
  Announce(strike, WorkersOf(machine));
  machine.present = false;
  return &machine;
}

Task<> DestroyMachine(Strike& strike) {
  if (Machine* machine = GiveUpAMachine(strike)) Destroy(*machine);
  co_return;
}

// As many as the promise covers, all in one instant.
template <bool kInBlackout>
Task<> DestroyMachines(Strike& strike) {
  for (uint32_t left = strike.cluster.plan.copies; left > 0; --left)
    co_await DestroyMachine(strike);
  if (kInBlackout) co_await Blackout(strike);
}

// The ailments that never pass. All work must go on without the victim.
void StayPaused(Strike& /*strike*/, Server& victim) { ++victim.process.pauses; }
void StaySlow(Strike& /*strike*/, Server& victim) {
  victim.process.slowness += 20;
  victim.process.network().slowness += 10;
}
void StayHung(Strike& /*strike*/, Server& victim) { ++victim.disk.hangs; }
void StayFull(Strike& /*strike*/, Server& victim) { ++victim.disk.fillers; }
void StaySmall(Strike& strike, Server& victim) {
  victim.disk.sizes.insert(victim.disk.UsedBytes() + strike.dice.Magnitude(kKiB, 300 * kKiB));
}
void StayNoisy(Strike& /*strike*/, Server& victim) { victim.process.network().flip_percent += 50; }
void StayWithoutEtcd(Strike& strike, Server& victim) {
  victim.process.network().CutBothWays(strike.cluster.etcd.process.network());
}

template <int kPercent>
void StayCutFromWorkers(Strike& strike, Server& victim) {
  for (Machine& machine : strike.cluster.machines) {
    for (Server& worker : machine.workers) {
      if (&worker == &victim || !strike.dice.Percent(kPercent)) continue;
      victim.process.network().CutBothWays(worker.process.network());
    }
  }
}

template <void (*Ailment)(Strike&, Server&)>
Task<> AilMachine(Strike& strike) {
  // If it held a last copy, a job could neither do without it nor know that it must.
  if (strike.losses.reckless()) co_return;
  const Cluster& cluster = strike.cluster;
  if (cluster.plan.machines < cluster.DocumentCopies() + 2 || cluster.a_machine_ails) co_return;
  Machine* const machine = GiveUpAMachine(strike);
  if (machine == nullptr) co_return;
  strike.cluster.a_machine_ails = true;
  for (Server& worker : machine->workers) Ailment(strike, worker);
}

template <void (*Ailment)(Strike&, Server&)>
Task<> AilCoordinator(Strike& strike) {
  Cluster& cluster = strike.cluster;
  if (cluster.coordinators.size() < 2 || std::exchange(cluster.a_coordinator_ails, true)) co_return;
  const Servers victim = ACoordinator(strike);
  Announce(strike, victim);
  Ailment(strike, *victim.front());
}

Task<> JoinMachine(Strike& strike) {
  Machine& spare = strike.cluster.machines.back();
  if (std::exchange(strike.cluster.spare_has_joined, true)) co_return;
  Announce(strike, WorkersOf(spare));
  spare.present = true;
  for (Server& worker : spare.workers) worker.Resume(false);
}

std::vector<FakeNetwork*> Endpoints(Cluster& cluster) {
  std::vector<FakeNetwork*> all{&cluster.client.network(), &cluster.etcd.process.network()};
  for (Server* server : cluster.Servers()) all.push_back(&server->process.network());
  return all;
}

std::vector<Link> Split(Strike& strike) {
  std::array<std::vector<FakeNetwork*>, 2> sides;
  for (FakeNetwork* endpoint : Endpoints(strike.cluster)) AnyOf(strike, sides).push_back(endpoint);
  std::vector<Link> links;
  for (FakeNetwork* from : sides[0]) {
    for (FakeNetwork* to : sides[1]) links.emplace_back(from, to);
  }
  return links;
}

std::vector<Link> Isolation(Strike& strike) {
  FakeNetwork* const victim = &AServer(strike).front()->process.network();
  const bool outwards = strike.dice.Percent(50);
  std::vector<Link> links;
  for (FakeNetwork* other : Endpoints(strike.cluster)) {
    if (other != victim) links.push_back(outwards ? Link(victim, other) : Link(other, victim));
  }
  return links;
}

// Workers that reach all else, but not each other.
std::vector<Link> Feuds(Strike& strike) {
  std::vector<Link> links;
  for (uint64_t left = strike.dice.Magnitude(1, 6); left > 0; --left) {
    FakeNetwork* const from = &AWorker(strike).front()->process.network();
    FakeNetwork* const to = &AWorker(strike).front()->process.network();
    if (from != to) links.emplace_back(from, to);
  }
  return links;
}

std::vector<Link> AnyLinks(Strike& strike) {
  return strike.dice.OneOf({Split, Isolation, Feuds})(strike);
}

enum class Way : uint8_t { kBoth, kOne, kFlapping };

template <std::vector<Link> (*Aim)(Strike&), Way kWay>
Task<> Partition(Strike& strike) {
  std::vector<Link> links = Aim(strike);
  std::vector<std::string> names;
  for (const auto [from, to] : std::vector(links)) {
    names.push_back(from->name() + ">" + to->name());
    if (kWay != Way::kOne) links.emplace_back(to, from);
  }
  Announce(strike, fmt::to_string(fmt::join(names, " ")));
  const Duration period = strike.dice.Magnitude(20ms, 4s);
  for (const Instant end = strike.clock.Now() + strike.lasts; strike.clock.Now() < end;) {
    for (const auto [from, to] : links) from->Cut(*to);
    co_await strike.clock.Sleep(kWay == Way::kFlapping ? strike.dice.UpTo(period) : strike.lasts);
    for (const auto [from, to] : links) from->Mend(*to);
    if (kWay == Way::kFlapping) co_await strike.clock.Sleep(strike.dice.UpTo(period / 2));
  }
}

Task<> Trouble(Strike& strike, int& setting, int amount) {
  Announce(strike, "etcd");
  setting += amount;
  co_await strike.clock.Sleep(strike.lasts);
  setting -= amount;
}

Task<> NoQuorum(Strike& strike) { return Trouble(strike, strike.cluster.etcd.quorum_losses, 1); }

Task<> DoubtfulWrites(Strike& strike) {
  return Trouble(strike, strike.cluster.etcd.doubt_percent, strike.dice.Between(20, 90));
}

Task<> StaleReads(Strike& strike) {
  Announce(strike, "etcd");
  FakeEtcd& etcd = strike.cluster.etcd;
  etcd.deposed = co_await etcd.store.List("", 0);
  co_await strike.clock.Sleep(strike.lasts);
  etcd.deposed.reset();
}

constexpr auto kKinds = std::to_array<FaultKind>({
    {"worker_killed", 4, Stop<AWorker, false>},
    {"worker_paused", 4, Pause<AWorker>},
    {"worker_slow", 2, SlowWorker},
    {"crash_while_writing", 3, CrashWhileWriting},
    {"machine_power_lost", 3, Stop<AMachine, true>},
    {"machine_wiped", 5, Wipe},
    {"machine_old_disk", 4, OldDisk},
    {"machine_destroyed", 4, DestroyMachine},
    {"machines_destroyed", 2, DestroyMachines<false>},
    {"machines_destroyed_in_blackout", 2, DestroyMachines<true>},
    {"machine_joined", 1, JoinMachine},
    {"machine_drained", 1, DrainMachine},
    {"machine_drained_and_stopped", 4, DrainAndStopMachine},
    {"machine_drained_twice_and_stopped", 3, DrainTwiceAndStopMachine},
    {"machine_drained_beside_a_reboot", 3, DrainBesideAReboot},
    {"machine_rebooted_with_notice", 3, RebootWithNotice},
    {"machine_rebooted_in_maintenance", 2, RebootInMaintenance},
    {"users_paused", 4, PauseUsers},
    {"machines_restarted_in_turn", 2, RestartMachinesInTurn},
    {"cluster_power_lost", 4, Blackout},
    {"coordinator_killed", 4, Stop<ACoordinator, false>},
    {"coordinator_power_lost", 2, Stop<ACoordinator, true>},
    {"coordinator_paused", 4, Pause<ACoordinator>},
    {"partition_split", 3, Partition<Split, Way::kBoth>},
    {"partition_of_one", 3, Partition<Isolation, Way::kBoth>},
    {"partition_between_workers", 3, Partition<Feuds, Way::kBoth>},
    {"partition_one_way", 3, Partition<AnyLinks, Way::kOne>},
    {"partition_flapping", 3, Partition<AnyLinks, Way::kFlapping>},
    {"link_slow", 2, SlowLink},
    {"disk_slow", 2, SlowDisks},
    {"disk_hung", 3, HangDisks},
    {"disk_full", 3, FillDisks<AMachine>},
    {"all_disks_full", 1, FillDisks<EveryWorker>},
    {"disks_cramped", 4, CrampDisks},
    {"bits_flipped_on_disk", 4, FlipOnDisk},
    {"sectors_unreadable", 3, SpoilSectors},
    {"reads_failing", 3, FailReads},
    {"disk_read_only", 3, BanWrites},
    {"wrong_blobs", 4, PlantWrongBlobs},
    {"bits_flipped_on_wire", 3, FlipOnWire},
    {"clock_skewed", 2, SkewClock},
    {"clock_weeks_wrong_and_alone", 2, SkewClockOfLoneCoordinator},
    {"etcd_without_quorum", 2, NoQuorum},
    {"etcd_writes_in_doubt", 3, DoubtfulWrites},
    {"etcd_member_stale", 3, StaleReads},
    {"machine_paused_for_good", 1, AilMachine<StayPaused>},
    {"machine_slow_for_good", 1, AilMachine<StaySlow>},
    {"machine_hung_for_good", 1, AilMachine<StayHung>},
    {"machine_full_for_good", 1, AilMachine<StayFull>},
    {"machine_small_for_good", 1, AilMachine<StaySmall>},
    {"machine_noisy_for_good", 1, AilMachine<StayNoisy>},
    {"machine_feuding_for_good", 2, AilMachine<StayCutFromWorkers<50>>},
    {"coordinator_paused_for_good", 1, AilCoordinator<StayPaused>},
    {"coordinator_without_etcd_for_good", 1, AilCoordinator<StayWithoutEtcd>},
    {"coordinator_without_workers_for_good", 1, AilCoordinator<StayCutFromWorkers<100>>},
});

}  // namespace

// Healing and a job's document settle for one copy on each machine that answers, so long as half of
// them do.
int LossBudget::CopiesOwed(uint32_t wanted) const {
  const uint64_t machines =
      cluster_->plan.machines - std::ranges::count_if(cluster_->machines, &Machine::drained);
  const uint64_t written = std::min<uint64_t>(wanted, DivideUp(machines, 2));
  return static_cast<int>(written) - static_cast<int>(lost_.size());
}

int LossBudget::CopiesOwedInFull() const {
  const uint64_t machines =
      cluster_->plan.machines - std::ranges::count_if(cluster_->machines, &Machine::drained);
  return static_cast<int>(std::min<uint64_t>(cluster_->DocumentCopies(), machines) - lost_.size());
}

bool LossBudget::Spend(const Machine& machine) {
  const bool covered = CopiesOwed(std::min(cluster_->DocumentCopies(), 3U)) > 1;
  if (!lost_.contains(&machine) && !covered && !reckless_) return false;
  lost_.insert(&machine);
  return true;
}

void Destroy(Machine& machine) {
  machine.present = false;
  for (Server& worker : machine.workers) worker.Halt(true);
}

std::span<const FaultKind> FaultKinds() { return kKinds; }

size_t KindNamed(std::string_view name) {
  const size_t kind =
      std::ranges::find(FaultKinds(), name, &FaultKind::name) - FaultKinds().begin();
  CHECK(kind < FaultKinds().size());
  return kind;
}

}  // namespace eshuf::sim
