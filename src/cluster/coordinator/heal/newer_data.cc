#include "cluster/coordinator/heal/newer_data.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/restore/generations.h"

namespace eshuf {
namespace {

using Workers = std::set<std::string>;

struct Cleared {
  Workers workers;
  MetaTransaction if_unchanged;
};

Task<std::optional<Cleared>> ReadCleared(MetaStore& meta) {
  const int64_t went_back = co_await WentBackAt(meta);
  if (went_back == 0) co_return std::nullopt;
  const std::optional<MetaEntry> restore = co_await meta.Get(keys::Of(keys::kLastRestore));
  const std::optional<MetaEntry> stored = co_await meta.Get(keys::Of(keys::kCleared));
  Cleared cleared;
  if (stored) cleared.workers = nlohmann::json::parse(stored->value).get<Workers>();
  cleared.if_unchanged.conditions = {
      {keys::Of(keys::kLastRestore), restore ? restore->revision : 0},
      {keys::Of(keys::kCleared), stored ? stored->revision : 0}};
  if ((stored && stored->revision >= went_back) || (restore && restore->revision == went_back))
    co_return cleared;
  // After a rollback or a forced start, only a worker that took no data by then stays cleared.
  const Workers before = std::exchange(cleared.workers, {});
  for (const MetaEntry& drain : (co_await meta.List(keys::Of(keys::kDraining), 0)).entries) {
    const std::string id = drain.key.substr(keys::kDraining.size());
    if (drain.revision < went_back && (before.contains(id) || (!stored && !restore)))
      cleared.workers.insert(id);
  }
  co_return cleared;
}

Task<> Replace(MetaStore& meta, Cleared cleared, const Workers& workers) {
  if (workers == cleared.workers) co_return;
  cleared.if_unchanged.puts.push_back(ClearedEntry(workers));
  if (!co_await meta.Commit(std::move(cleared.if_unchanged))) {
    throw Error(ErrorKind::kUnavailable, "the metadata has changed meanwhile");
  }
}

// Those that have a drain, or can be given one.
Task<Workers> ListWorkers(CoordinatorContext& coordinator) {
  const Membership& membership = coordinator.fleet.membership;
  if (membership.Machines() == kMachinesUnknown) {
    throw Error(ErrorKind::kUnavailable, "the register of workers has not been read yet");
  }
  Workers all;
  for (const auto& [id, drain] : co_await ListDrains(coordinator.catalog.meta, membership))
    all.insert(id);
  for (const auto& [name, worker] : membership.ByName()) all.insert(IdText(worker->id()));
  co_return all;
}

}  // namespace

Task<bool> MayBeNewerThanItsRecord(Healer& healer, const Census& census, OwnerId owner) {
  if (census.IsOrphan(owner)) co_return true;
  if (census.IsFinished(owner) || healer.agenda.Find({Holding::kDataset, owner}) != nullptr ||
      healer.agenda.Find({Holding::kEpoch, owner}) != nullptr) {
    co_return false;
  }
  co_return co_await healer.coordinator.catalog.owners.IsRestored(owner);
}

MetaTransaction::Put ClearedEntry(const std::set<std::string>& workers) {
  return {keys::Of(keys::kCleared), nlohmann::json(workers).dump()};
}

Task<> ClearAllWorkers(CoordinatorContext& coordinator) {
  const std::optional<Cleared> cleared = co_await ReadCleared(coordinator.catalog.meta);
  if (!cleared) co_return;
  const Workers all = co_await ListWorkers(coordinator);
  co_await Replace(coordinator.catalog.meta, *cleared, all);
}

Task<Workers> NewerDataWatch::Update() {
  const Semaphore::Permit turn = co_await turns_.Acquire();
  CoordinatorContext& coordinator = healer_->coordinator;
  const std::optional<Cleared> before = co_await ReadCleared(coordinator.catalog.meta);
  Workers in_doubt;
  if (!before) co_return in_doubt;
  Workers cleared;
  for (const std::string& id : co_await ListWorkers(coordinator))
    (before->workers.contains(id) ? cleared : in_doubt).insert(id);
  const BlobSummary blob_summary = co_await BlobSummary::Take(coordinator.fleet);
  for (const WorkerId worker : blob_summary.answered()) {
    cleared.insert(IdText(worker));
    in_doubt.erase(IdText(worker));
  }
  const Census census = co_await coordinator.catalog.owners.TakeCensus();
  for (const auto& [owner, held] : blob_summary.owners()) {
    if (!co_await MayBeNewerThanItsRecord(*healer_, census, owner)) continue;
    for (const WorkerId worker : held.workers) cleared.erase(IdText(worker));
  }
  co_await Replace(coordinator.catalog.meta, *before, cleared);
  co_return in_doubt;
}

Task<> NewerDataWatch::Follow() {
  const std::optional<Cleared> cleared = co_await ReadCleared(healer_->coordinator.catalog.meta);
  const auto is_due = [&](const Member& worker) {
    return worker.live && cleared && !cleared->workers.contains(IdText(worker.id()));
  };
  const Members& workers = healer_->coordinator.fleet.membership.members();
  if (std::ranges::any_of(std::views::values(workers), is_due)) co_await Update();
}

}  // namespace eshuf
