#include "cluster/coordinator/restore/generations.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/store/milestone.h"

namespace eshuf {
namespace {

MetaTransaction::Put BeginningOf(uint64_t generation) {
  pb::History history;
  history.set_generation(generation);
  return {keys::Of(keys::kHistory), history.SerializeAsString()};
}

// As a backup does. Whatever was under way may have been finished in the lost time, and its id then
// says so: see Owners::IsRestored.
Task<bool> CloseIssuers(MetaStore& meta, MetaTransaction::Condition condition) {
  std::vector<MetaEntry> open = (co_await meta.List(keys::Of(keys::kIssuers), 0)).entries;
  while (!open.empty()) {
    MetaTransaction batch{.conditions = {condition}};
    for (; !open.empty() && batch.puts.size() < kBatchEntries; open.pop_back()) {
      const MetaEntry& issuer = open.back();
      batch.conditions.push_back({issuer.key, issuer.revision});
      batch.puts.push_back({keys::Of(keys::kRestored, StoredId(issuer.key)), issuer.value});
      batch.deletes.push_back(issuer.key);
    }
    if (!co_await meta.Commit(std::move(batch))) co_return false;
  }
  co_return true;
}

}  // namespace

Task<Stored<pb::History>> ReadHistory(MetaStore& meta) {
  const MetaEntry entry = (co_await meta.Get(keys::Of(keys::kHistory))).value_or(MetaEntry());
  Stored<pb::History> history{.revision = entry.revision};
  if (!history.record.ParseFromString(entry.value)) {
    throw Error(ErrorKind::kCorrupt, "metadata {} is damaged", entry.key);
  }
  co_return history;
}

Task<int64_t> WentBackAt(MetaStore& meta) {
  int64_t last = (co_await meta.Get(keys::Of(keys::kLastRestore))).value_or(MetaEntry()).revision;
  for (const MetaEntry& loss : (co_await meta.List(keys::Of(keys::kLosses), 0)).entries)
    last = std::max(last, loss.revision);
  co_return last;
}

Task<bool> HasGoneBack(MetaStore& meta) { co_return co_await WentBackAt(meta) != 0; }

MetaTransaction::Put RestoredHistory(Host& host) { return BeginningOf(NewGeneration(host)); }

// A maintenance may have been ended since, and would keep its worker from draining at a notice.
Task<bool> EndGeneration(Catalog& catalog, Stored<pb::History> history, uint64_t generation,
                         uint64_t loss, std::string why) {
  MetaStore& meta = catalog.unfenced;
  const MetaTransaction::Condition unchanged{keys::Of(keys::kHistory), history.revision};
  if (!co_await CloseAllTeams(meta, unchanged)) co_return false;
  if (!co_await CloseIssuers(meta, unchanged)) co_return false;
  MetaListing maintenances = co_await meta.List(keys::Of(keys::kMaintenance), 0);
  co_await DeleteEntries(meta, std::move(maintenances.entries));
  MetaTransaction end{.conditions = {unchanged},
                      .puts = {BeginningOf(generation), {keys::Of(keys::kLosses, loss), ""}}};
  const Event event = ClusterEvent(Actor(), "teams_closed", std::move(why));
  co_return (co_await meta.Commit(catalog.events.Note(event, std::move(end)))).has_value();
}

Task<> EndGenerationOnce(CoordinatorContext& coordinator, uint64_t forced_start) {
  Catalog& catalog = coordinator.catalog;
  while (true) {
    const Stored<pb::History> history = co_await ReadHistory(catalog.unfenced);
    if (co_await catalog.unfenced.Get(keys::Of(keys::kLosses, forced_start))) co_return;
    const uint64_t generation = NewGeneration(coordinator.host, history->generation());
    co_await EndGeneration(catalog, history, generation, forced_start, "etcd was forced to start");
  }
}

}  // namespace eshuf
