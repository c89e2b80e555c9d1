#include "cluster/coordinator/restore/witness_list.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/protocol/revocations.pb.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 128;
constexpr Duration kPatience = 2s;

// Its revision is 0 if it is missing.
template <typename Message>
Task<Stored<Message>> Read(MetaStore& meta, std::string_view key) {
  const MetaEntry entry = (co_await meta.Get(keys::Of(key))).value_or(MetaEntry());
  Stored<Message> stored{.revision = entry.revision};
  if (!stored.record.ParseFromString(entry.value)) {
    throw Error(ErrorKind::kCorrupt, "{} in the metadata is damaged", key);
  }
  co_return stored;
}

template <typename Message>
Task<Message> Change(MetaStore& meta, std::string_view key, std::function<void(Message&)> change) {
  while (true) {
    Stored<Message> stored = co_await Read<Message>(meta, key);
    const std::string before = stored->SerializeAsString();
    change(stored.record);
    MetaTransaction update{.conditions = {{keys::Of(key), stored.revision}},
                           .puts = {{keys::Of(key), stored->SerializeAsString()}}};
    if (update.puts.front().value == before) co_return stored.record;
    if (co_await meta.Commit(std::move(update))) co_return stored.record;
  }
}

Task<pb::Register> Present(Roster& roster) {
  co_await roster.Settled();
  co_await roster.DrainsKnown();
  if (roster.Machines() == kEverSoMany) {
    throw Error(ErrorKind::kUnavailable, "the register of workers has not been read yet");
  }
  pb::Register present;
  for (const auto& [name, member] : roster.ByName()) {
    if (member->duty == Duty::kDrained) continue;
    pb::Register::Worker& worker = *present.add_workers();
    worker.set_id(member->id());
    worker.set_name(name);
    worker.set_machine(member->machine());
  }
  co_return present;
}

bool AreSame(const pb::Register& one, const pb::Register& other) {
  return one.SerializeAsString() == other.SerializeAsString();
}

FormerCluster ClusterOf(const pb::Register& workers) {
  return {.machines = MachinesOf(Listed(workers)).size(), .workers = workers};
}

// A live process that keeps the list.
struct Keeper {
  uint64_t incarnation = 0;
  pb::Peer peer;
  std::string name;  // Of a worker, as is the next.
  std::string machine;
  std::optional<pb::KeptWitnesses> answer;

  [[nodiscard]] WorkerId worker() const { return WorkerId(peer.id()); }
  [[nodiscard]] bool is_coordinator() const { return peer.id() == 0; }
};

Task<std::vector<Keeper>> LiveKeepers(CoordinatorContext& coordinator) {
  // A coordinator that has just restarted is listed twice, or not yet.
  std::map<std::string, uint64_t> runs{{coordinator.options.address, 0}};
  for (const auto& listed : co_await ListRecords<pb::CoordinatorRecord>(
           coordinator.catalog.meta, keys::Of(keys::kCoordinators))) {
    if (listed->incarnation() != 0) runs[listed->address()] += listed->incarnation();
  }
  std::vector<Keeper> keepers;
  for (const auto& [address, run] : runs) {
    keepers.emplace_back().peer.set_address(address);
    keepers.back().incarnation = run;
  }
  for (const auto& [id, member] : coordinator.fleet.roster.members()) {
    if (!member.live) continue;
    keepers.push_back({.incarnation = member.heartbeat.incarnation(),
                       .peer = member.peer(),
                       .name = member.name(),
                       .machine = member.machine()});
  }
  co_return keepers;
}

Task<> Ask(RpcClient& rpc, const pb::KeptWitnesses& request, Keeper& keeper) {
  auto answer = co_await Try(rpc.Ask<pb::KeptWitnesses>(keeper.peer, request, kPatience));
  if (answer.ok()) keeper.answer = std::move(answer.value());
}

// Tells them the list, if there is one.
Task<> AskAll(CoordinatorContext& coordinator, std::vector<Keeper>& keepers,
              const pb::Witnesses* list) {
  const Fleet& fleet = coordinator.fleet;
  pb::KeptWitnesses request;
  if (list != nullptr && !keepers.empty()) {
    *request.mutable_witnesses() = *list;
    const auto backups = co_await coordinator.catalog.meta.Get(keys::Of(keys::kBackedUpWorkers));
    if (backups) request.mutable_witnesses()->set_backups(backups->value);
  }
  const auto ask = [&](size_t i) { return Ask(fleet.rpc, request, keepers[i]); };
  (void)co_await Try(Within(fleet.host, 2 * kPatience, "the disks",
                            ForEach(fleet.host, keepers.size(), kAskedAtOnce, ask)));
}

std::set<std::string> MachinesAmong(const MachineOfWorker& workers, const auto& ids) {
  std::set<std::string> machines;
  for (const auto& [id, machine] : workers) {
    if (ids.contains(id)) machines.insert(machine);
  }
  return machines;
}

// Applies the rule, and then stores `present` as the list that has been recorded.
Task<> Settle(MetaStore& meta, const pb::Register& last, const pb::Register& present,
              const std::set<WorkerId>& recorded, Ending ending) {
  const MachineOfWorker workers = Listed(present);
  const std::set<std::string> machines = MachinesAmong(workers, recorded);
  if (2 * machines.size() < MachinesOf(workers).size()) {
    throw Error(ErrorKind::kUnavailable,
                "a restore could bring it back until half of the machines have recorded that, and "
                "only {} have. The others do when they are back; drain any that are gone for good",
                machines.size());
  }
  // The machines of any backup lead a restore to the last list, so most of that stand in for them.
  if (ending == Ending::kWithdrawal ||
      2 * MachinesAmong(Listed(last), recorded).size() <= ClusterOf(last).machines) {
    const auto backups = co_await Read<pb::BackedUpWorkers>(meta, keys::kBackedUpWorkers);
    RequireWitnessOfEachBackup(backups.record, workers, machines);
  }
  if (AreSame(last, present)) co_return;
  RequireWitnessOfEachBackup(WithBackup({}, ClusterOf(last)), workers, machines);
  const auto replace = [&](pb::Witnesses& list) { *list.mutable_present() = present; };
  // If etcd is full, the last list only goes on counting.
  (void)co_await Try(Change<pb::Witnesses>(meta, keys::kWitnesses, replace));
}

// False if nothing was confirmed without one of these workers, for the sake of some backup.
bool OthersCouldConfirm(const pb::Witnesses& list, const MachineOfWorker& heard) {
  pb::BackedUpWorkers backups;
  if (!backups.ParseFromString(list.backups())) return true;
  const MachineOfWorker present = Listed(list.present());
  std::set<std::string> others = MachinesOf(present);
  for (const auto& [id, machine] : present) {
    if (heard.contains(id)) others.erase(machine);
  }
  if (2 * others.size() > MachinesOf(present).size()) return true;
  try {
    RequireWitnessOfEachBackup(backups, present, others);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void RequireMostOfList(const pb::Witnesses& list, const MachineOfWorker& heard,
                       const MachineOfWorker& staying, FormerCluster former) {
  if (!OthersCouldConfirm(list, heard)) return;
  const pb::Register& listed = list.present();
  former.workers = listed;
  MachineOfWorker counted = staying;
  for (const auto& [id, machine] : Listed(listed)) {
    if (heard.contains(id)) counted[id] = machine;
  }
  const uint64_t all = ClusterOf(listed).machines;
  if (!former.recounted) former.machines = all;
  // Those that the operator's count leaves out may have been all but one of those that knew.
  former.needs_all = 2 * MachinesAmong(Listed(listed), heard).size() <= all;
  RequireMostMachines(counted, former);
}

// Any one worker may have recorded for its machine. Its disk counts as lost only if a new worker
// there has taken its name. One that has a list may as well be on an earlier disk.
pb::Register Absentees(const pb::Register& list, const MachineOfWorker& heard,
                       const std::vector<Keeper>& keepers) {
  const MachineOfWorker listed = Listed(list);
  std::map<std::pair<std::string, std::string>, bool> is_new;
  for (const Keeper& keeper : keepers) {
    if (!keeper.answer || !heard.contains(keeper.worker())) continue;
    if (listed.contains(keeper.worker())) continue;
    is_new[{keeper.machine, keeper.name}] |= keeper.answer->witnesses().present().workers().empty();
  }
  pb::Register absent;
  for (pb::Register::Worker worker : list.workers()) {
    if (heard.contains(WorkerId(worker.id()))) continue;
    if (const auto other = is_new.find({worker.machine(), worker.name()}); other != is_new.end()) {
      if (other->second) continue;
      worker.set_name(worker.name() + " on its other disk");
    }
    *absent.add_workers() = std::move(worker);
  }
  return absent;
}

// A machine does not know that it was given up while it was cut off, or that its disk is an old
// one. The operator's count stands in for the absent, unless it shows that some who answer have
// left.
void RequireWholeList(const pb::Witnesses& list, const pb::Register& absent,
                      const MachineOfWorker& staying, const FormerCluster& former) {
  const MachineOfWorker listed = Listed(list.present());
  if (absent.workers().empty()) return;
  if (!former.recounted) {
    throw Error(ErrorKind::kUnavailable,
                "{} more worker(s) of {}, such as {}, must answer, since they alone may know what "
                "ended after the backup. If you cannot start them, stop all machines that were "
                "drained or forgotten, and give the number of the rest, on or off, with --machines",
                absent.workers_size(), listed.size(), absent.workers(0).name());
  }
  const size_t members = MachinesAmong(listed, staying).size();
  if (members <= former.machines) return;
  throw Error(ErrorKind::kUnavailable,
              "{} more worker(s), such as {}, must answer, since {} machines take themselves for "
              "members, and --machines counts only {}. Or stop those that have left",
              absent.workers_size(), absent.workers(0).name(), members, former.machines);
}

}  // namespace

Task<bool> IsInUse(MetaStore& meta) {
  for (const std::string_view prefix :
       {keys::kWitnesses, keys::kOwners, keys::kTeams, keys::kLastRestore}) {
    if (!(co_await meta.ListFirst(keys::Of(prefix), 1)).empty()) co_return true;
  }
  co_return false;
}

Task<bool> AnyDiskHasList(CoordinatorContext& coordinator) {
  co_await coordinator.fleet.roster.Settled();
  std::vector<Keeper> keepers = co_await LiveKeepers(coordinator);
  co_await AskAll(coordinator, keepers, nullptr);
  co_return std::ranges::any_of(keepers, [](const Keeper& keeper) {
    return keeper.answer && keeper.answer->has_witnesses();
  });
}

Task<> NoteBackup(MetaStore& meta, const FormerCluster& backup) {
  const auto add = [&](pb::BackedUpWorkers& backups) { backups = WithBackup(backups, backup); };
  co_await Change<pb::BackedUpWorkers>(meta, keys::kBackedUpWorkers, add);
}

Task<> RequireWitnesses(CoordinatorContext& coordinator, std::set<WorkerId> recorded,
                        Ending ending) {
  MetaStore& meta = coordinator.catalog.meta;
  const pb::Register present = co_await Present(coordinator.fleet.roster);
  pb::Witnesses list = (co_await Read<pb::Witnesses>(meta, keys::kWitnesses)).record;
  pb::Register last = std::exchange(*list.mutable_present(), present);
  // Metadata that was lost must not replace the lists that its restore needs.
  if (!AreSame(last, present) && !co_await IsInUse(meta)) last = present;
  if (!AreSame(last, present)) {
    co_await RequireNoRestore(meta);  // It still needs the earlier lists.
    std::vector<Keeper> keepers = co_await LiveKeepers(coordinator);
    std::erase_if(keepers, [&](const Keeper& keeper) {
      return !keeper.is_coordinator() && !recorded.contains(keeper.worker());
    });
    co_await AskAll(coordinator, keepers, &list);
    for (const Keeper& keeper : keepers) {
      if (!keeper.answer) recorded.erase(keeper.worker());
    }
  }
  co_await Settle(meta, last, present, recorded, ending);
  if (recorded.empty() && !coordinator.fleet.roster.ByName().empty()) {
    throw Error(ErrorKind::kUnavailable,
                "a restore could bring it back until a worker has recorded that, and none answers");
  }
}

Task<> HearWitnesses(CoordinatorContext& coordinator, const std::set<WorkerId>& answered,
                     FormerCluster former) {
  std::vector<Keeper> keepers = co_await LiveKeepers(coordinator);
  co_await AskAll(coordinator, keepers, nullptr);
  MachineOfWorker heard;
  MachineOfWorker staying;  // Without those that know themselves to be drained.
  std::map<std::string, pb::Witnesses> lists;
  for (const Keeper& keeper : keepers) {
    const pb::KeptWitnesses kept = keeper.answer.value_or(pb::KeptWitnesses());
    const pb::Register& listed = kept.witnesses().present();
    if (!listed.workers().empty())
      lists.emplace(kept.witnesses().SerializeAsString(), kept.witnesses());
    if (!keeper.answer || !answered.contains(keeper.worker())) continue;
    heard.emplace(keeper.worker(), keeper.machine);
    if (listed.workers().empty() || Listed(listed).contains(keeper.worker())) {
      staying.emplace(keeper.worker(), keeper.machine);
    }
  }
  FormerCluster backup = former;
  if (backup.workers.workers().empty()) {
    backup.machines = std::max<uint64_t>(backup.machines, coordinator.fleet.roster.Machines());
  } else if (former.recounted) {
    for (const auto& [bytes, list] : lists) backup.workers.MergeFrom(list.present());
  }
  RequireMostMachines(heard, backup);
  if (former.provisional) co_return;
  for (const auto& [bytes, list] : lists) RequireMostOfList(list, heard, staying, former);
  for (const auto& [bytes, list] : lists) {
    RequireWholeList(list, Absentees(list.present(), heard, keepers), staying, former);
  }
}

Task<std::map<WorkerId, size_t>> CountListings(CoordinatorContext& coordinator) {
  std::vector<Keeper> keepers = co_await LiveKeepers(coordinator);
  co_await AskAll(coordinator, keepers, nullptr);
  std::map<WorkerId, size_t> listings;
  for (const Keeper& keeper : keepers) {
    if (!keeper.answer) continue;
    for (const auto& [id, machine] : Listed(keeper.answer->witnesses().present())) ++listings[id];
  }
  co_return listings;
}

Task<> WitnessHerald::CatchUp(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  Stored<pb::Witnesses> list = co_await Read<pb::Witnesses>(meta, keys::kWitnesses);
  if (list.revision == 0) {
    if (!co_await IsInUse(meta) || co_await meta.Get(keys::Of(keys::kRestoring))) co_return;
  }
  std::vector<Keeper> keepers = co_await LiveKeepers(coordinator);
  const pb::Register present = co_await Present(coordinator.fleet.roster);
  const pb::Register last = std::exchange(*list.record.mutable_present(), present);
  if (const std::string bytes = list->SerializeAsString(); std::exchange(list_, bytes) != bytes) {
    told_.clear();
  }
  std::vector<Keeper> behind = keepers;
  std::erase_if(behind, [&](const Keeper& keeper) { return told_.contains(keeper.incarnation); });
  co_await AskAll(coordinator, behind, &list.record);
  for (const Keeper& keeper : behind) {
    if (keeper.answer) told_.insert(keeper.incarnation);
  }
  if (AreSame(last, present)) co_return;
  std::set<WorkerId> recorded;
  for (const Keeper& keeper : keepers) {
    if (told_.contains(keeper.incarnation)) recorded.insert(keeper.worker());
  }
  (void)co_await Try(Settle(meta, last, present, recorded, Ending::kRemoval));
}

}  // namespace eshuf
