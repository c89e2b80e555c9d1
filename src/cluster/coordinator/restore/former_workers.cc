#include "cluster/coordinator/restore/former_workers.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/membership/worker_registry.h"
#include "cluster/coordinator/restore/backup_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kDrainsAtOnce = 32;

// A name that a new worker has taken stays with that one, as it does without a restore.
void AddMissing(const pb::Registry& former, pb::Registry& listed) {
  std::set<uint64_t> ids;
  std::set<std::string> names;
  for (const pb::Registry::Worker& worker : listed.workers()) {
    ids.insert(worker.id());
    names.insert(worker.name());
  }
  for (const pb::Registry::Worker& worker : former.workers()) {
    if (!ids.contains(worker.id()) && !names.contains(worker.name()))
      *listed.add_workers() = worker;
  }
}

// With the workers that have only just been heard.
Task<pb::Registry> PresentWorkers(CoordinatorContext& coordinator) {
  const std::optional<MetaEntry> entry = co_await coordinator.catalog.meta.Get(kRegistryKey);
  pb::Registry stored;
  if (entry && !stored.ParseFromString(entry->value)) stored.Clear();
  WorkerList listed(stored);
  listed.Merge(coordinator.fleet.membership.members());
  co_return listed.Stored();
}

}  // namespace

Task<> AddWorkersToBackup(CoordinatorContext& coordinator, MetaListing& catalog) {
  // A restore by an eshuf that did not know this key has left it in the catalog.
  std::erase_if(catalog.entries, [](const auto& one) { return one.key == keys::kWorkersAtBackup; });
  const pb::Registry workers = co_await PresentWorkers(coordinator);
  if (workers.workers().empty()) co_return;
  catalog.entries.push_back({keys::Of(keys::kWorkersAtBackup), workers.SerializeAsString()});
}

Task<pb::Registry> ReadFormerWorkers(MetaStore& meta) {
  const std::optional<MetaEntry> entry = co_await meta.Get(keys::Of(keys::kWorkersAtBackup));
  pb::Registry workers;
  if (entry && !workers.ParseFromString(entry->value)) workers.Clear();
  co_return workers;
}

Task<> UpdateDrains(CoordinatorContext& coordinator, const pb::Registry& former) {
  co_await RenumberEarlyDrains(coordinator.catalog.unfenced);
  std::vector<DrainSubject> workers;
  const Membership& membership = coordinator.fleet.membership;
  for (const auto& [id, member] : membership.members()) {
    workers.push_back({IdText(id), member.heartbeat.name(), member.FirstName()});
  }
  for (const auto& worker : former.workers()) {
    if (membership.members().contains(WorkerId(worker.id()))) continue;
    workers.push_back({IdText(worker.id()), worker.name(), worker.name()});
  }
  co_await ForEach(coordinator.host, workers.size(), kDrainsAtOnce, [&](size_t i) {
    return FollowDrainMarks(coordinator.catalog.unfenced, workers[i]);
  });
}

Task<> RegisterAbsentWorkers(CoordinatorContext& coordinator, const pb::Registry& former) {
  MetaStore& meta = coordinator.catalog.unfenced;
  const Membership& membership = coordinator.fleet.membership;
  const auto is_back = [&](const pb::Registry::Worker& worker) {
    return membership.IsLive(WorkerId(worker.id()));
  };
  if (std::ranges::all_of(former.workers(), is_back)) co_return;
  for (bool done = false; !done;) {
    const MetaEntry stored = (co_await meta.Get(kRegistryKey)).value_or(MetaEntry());
    pb::Registry listed;
    if (!listed.ParseFromString(stored.value)) listed.Clear();
    AddMissing(former, listed);
    if (std::ranges::all_of(listed.workers(), is_back)) co_return;
    MetaTransaction update{.conditions = {{kRegistryKey, stored.revision}},
                           .puts = {{kRegistryKey, listed.SerializeAsString()}}};
    done = (co_await meta.Commit(std::move(update))).has_value();
  }
  co_await coordinator.host.Sleep(kRegistrySpread);
}

}  // namespace eshuf
