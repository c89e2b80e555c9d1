#include "cluster/coordinator/restore/former_workers.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/membership/register.h"
#include "cluster/coordinator/restore/backup_timing.h"
#include "cluster/coordinator/restore/witness_list.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kDrainsAtOnce = 32;

// A name that a new worker has taken stays with that one, as it does without a restore.
void AddMissing(const pb::Register& former, pb::Register& listed) {
  std::set<uint64_t> ids;
  std::set<std::string> names;
  for (const pb::Register::Worker& worker : listed.workers()) {
    ids.insert(worker.id());
    names.insert(worker.name());
  }
  for (const pb::Register::Worker& worker : former.workers()) {
    if (!ids.contains(worker.id()) && !names.contains(worker.name()))
      *listed.add_workers() = worker;
  }
}

// The absent machines that the fewest disks list are taken to have left. One that is left out
// counts once it is heard.
Task<pb::Register> WithinCount(CoordinatorContext& coordinator, const FormerCluster& cluster) {
  if (!cluster.recounted) co_return cluster.workers;
  const MetaListing drains = co_await coordinator.catalog.meta.List(keys::Of(keys::kDraining), 0);
  const auto is_drained = [&](uint64_t id) {
    return std::ranges::count(drains.entries, keys::Of(keys::kDraining, id), &MetaEntry::key) > 0;
  };
  std::map<WorkerId, size_t> listings = co_await CountListings(coordinator);
  std::vector workers(cluster.workers.workers().begin(), cluster.workers.workers().end());
  std::ranges::sort(workers, std::greater(),
                    [&](const auto& worker) { return listings[WorkerId(worker.id())]; });
  std::set<std::string> machines;
  for (const auto& [name, member] : coordinator.fleet.roster.ByName()) {
    if (!is_drained(member->id())) machines.insert(member->site.machine);
  }
  pb::Register kept;
  for (const pb::Register::Worker& worker : workers) {
    if (machines.size() < cluster.machines && !is_drained(worker.id())) {
      machines.insert(worker.machine());
    }
    if (machines.contains(worker.machine())) *kept.add_workers() = worker;
  }
  co_return kept;
}

// With the workers that have only just been heard.
Task<pb::Register> PresentWorkers(CoordinatorContext& coordinator) {
  const std::optional<MetaEntry> entry = co_await coordinator.catalog.meta.Get(kRegisterKey);
  pb::Register stored;
  if (entry && !stored.ParseFromString(entry->value)) stored.Clear();
  WorkerList listed(stored);
  listed.Merge(coordinator.fleet.roster.members());
  co_return listed.Stored();
}

}  // namespace

Task<> AddWorkersToBackup(CoordinatorContext& coordinator, MetaListing& catalog) {
  // A restore by an eshuf that did not know this key has left it in the catalog.
  std::erase_if(catalog.entries, [](const auto& one) { return one.key == keys::kWorkersAtBackup; });
  const pb::Register workers = co_await PresentWorkers(coordinator);
  if (workers.workers().empty()) co_return;
  catalog.entries.push_back({keys::Of(keys::kWorkersAtBackup), workers.SerializeAsString()});
}

Task<> NoteWorkersOfBackup(CoordinatorContext& coordinator, uint32_t machines) {
  FormerCluster backup{.machines = machines};
  backup.workers = co_await PresentWorkers(coordinator);
  MetaStore& meta = coordinator.catalog.meta;
  const Result<> noted = co_await Try(NoteBackup(meta, backup));
  WitnessHerald herald;
  (void)co_await Try(herald.CatchUp(coordinator));
  if (noted.ok()) co_return;
  if (std::ranges::none_of(co_await meta.Members(), &MetaMember::full)) throw Error(noted.error());
}

Task<FormerCluster> ReadFormerCluster(MetaStore& meta, const BackupEntries& entries,
                                      FormerCluster former) {
  const auto entry = std::ranges::find(entries, keys::kWorkersAtBackup, &MetaTransaction::Put::key);
  std::string value = entry == entries.end() ? "" : entry->value;
  if (auto restored = co_await meta.Get(keys::Of(keys::kWorkersAtBackup))) value = restored->value;
  if (!former.workers.ParseFromString(value)) former.workers.Clear();
  co_return former;
}

Task<uint64_t> MachinesThatDatasetsShow(MetaStore& meta) {
  int most = 0;
  for (const auto& one : co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets))) {
    most = std::max(most, one->contents().document().holders_size());
  }
  co_return most;
}

Task<> UpdateDrains(CoordinatorContext& coordinator, const FormerCluster& former) {
  if (former.machines == 0) co_return;
  co_await RenumberEarlyDrains(coordinator.catalog.unfenced);
  std::vector<DrainSubject> workers;
  const Roster& roster = coordinator.fleet.roster;
  for (const auto& [id, member] : roster.members()) {
    workers.push_back({IdText(id), member.heartbeat.name(), member.FirstName()});
  }
  for (const auto& worker : former.workers.workers()) {
    if (roster.members().contains(WorkerId(worker.id()))) continue;
    workers.push_back({IdText(worker.id()), worker.name(), worker.name()});
  }
  co_await ForEach(coordinator.host, workers.size(), kDrainsAtOnce, [&](size_t i) {
    return FollowDrainMarks(coordinator.catalog.unfenced, workers[i]);
  });
}

Task<> RegisterAbsentWorkers(CoordinatorContext& coordinator, const FormerCluster& cluster) {
  MetaStore& meta = coordinator.catalog.unfenced;
  const Roster& roster = coordinator.fleet.roster;
  const pb::Register former = co_await WithinCount(coordinator, cluster);
  const auto is_back = [&](const pb::Register::Worker& worker) {
    return roster.IsLive(WorkerId(worker.id()));
  };
  if (std::ranges::all_of(former.workers(), is_back)) co_return;
  for (bool done = false; !done;) {
    const MetaEntry stored = (co_await meta.Get(kRegisterKey)).value_or(MetaEntry());
    pb::Register listed;
    if (!listed.ParseFromString(stored.value)) listed.Clear();
    AddMissing(former, listed);
    if (std::ranges::all_of(listed.workers(), is_back)) co_return;
    MetaTransaction update{.conditions = {{kRegisterKey, stored.revision}},
                           .puts = {{kRegisterKey, listed.SerializeAsString()}}};
    done = (co_await meta.Commit(std::move(update))).has_value();
  }
  co_await coordinator.host.Sleep(kRegisterSpread);
}

}  // namespace eshuf
