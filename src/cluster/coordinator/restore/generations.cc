#include "cluster/coordinator/restore/generations.h"

#include <optional>
#include <utility>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/store/milestone.h"

namespace eshuf {
namespace {

MetaTransaction::Put BeginningOf(uint64_t generation) {
  pb::History history;
  history.set_generation(generation);
  return {keys::Of(keys::kHistory), history.SerializeAsString()};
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

Task<bool> HasGoneBack(MetaStore& meta) {
  if (co_await meta.Get(keys::Of(keys::kLastRestore))) co_return true;
  co_return (co_await meta.Glimpse(keys::Of(keys::kLosses))).count > 0;
}

MetaTransaction::Put RestoredHistory(Host& host) { return BeginningOf(NewGeneration(host)); }

// A maintenance may have been ended since, and would keep its worker from draining at a notice.
Task<bool> EndGeneration(Catalog& catalog, Stored<pb::History> history, uint64_t generation,
                         uint64_t loss, std::string why) {
  MetaStore& meta = catalog.unfenced;
  const MetaTransaction::Condition unchanged{keys::Of(keys::kHistory), history.revision};
  if (!co_await CloseAllTeams(meta, unchanged)) co_return false;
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
