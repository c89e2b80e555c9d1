// /v1/orphans: datasets, parts and epochs that the workers hold and the metadata has forgotten, as
// after a restore. They are never deleted unasked, since a later backup may still turn up.
#include <map>
#include <nlohmann/json.hpp>

#include "cluster/coordinator/api/newer_parts.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/newer_data.h"
#include "cluster/coordinator/heal/see.h"

namespace eshuf {
namespace {

struct Orphans {
  Census census;
  std::map<OwnerId, size_t> workers;  // How many have some of each.
  std::map<OwnerId, size_t> uploads;  // The same, of known uploads with forgotten parts.
};

// The workers are asked first. An id is live before it has a blob, so then none is too new.
Task<Orphans> FindOrphans(CoordinatorContext& coordinator, NewerPartWatch& parts) {
  co_await coordinator.fleet.membership.Settled();
  const BlobSummary blob_summary = co_await BlobSummary::Take(coordinator.fleet);
  Orphans orphans{.census = co_await coordinator.catalog.owners.TakeCensus()};
  if (co_await coordinator.catalog.meta.Get(keys::Of(keys::kRestoring))) {
    throw Error(ErrorKind::kConflict, "a restore is unfinished; run `eshuf restore` again");
  }
  for (const auto& [id, owner] : blob_summary.owners()) {
    if (orphans.census.IsOrphan(id)) orphans.workers[id] = owner.workers.size();
  }
  orphans.uploads = co_await parts.Find();
  co_return orphans;
}

HttpResponse Describe(const Orphans& orphans, bool removed) {
  nlohmann::json list = nlohmann::json::array();
  std::map<OwnerId, size_t> all = orphans.workers;
  all.insert(orphans.uploads.begin(), orphans.uploads.end());
  for (const auto [id, workers] : all) {
    list.push_back({{"id", IdText(id)}, {"workers", workers}});
  }
  return JsonResponse({{"orphans", list}, {"removed", removed}});
}

Task<HttpResponse> List(CoordinatorContext& coordinator, const ApiCall& /*call*/) {
  NewerPartWatch parts(coordinator);
  co_return Describe(co_await FindOrphans(coordinator, parts), false);
}

Task<HttpResponse> Remove(CoordinatorContext& coordinator, const ApiCall& call) {
  Catalog& catalog = coordinator.catalog;
  NewerPartWatch parts(coordinator);
  const Orphans orphans = co_await FindOrphans(coordinator, parts);
  const bool is_restored = (co_await catalog.meta.Get(keys::Of(keys::kLastRestore))).has_value();
  if (!orphans.workers.empty() && !orphans.census.knows_any() && !is_restored) {
    throw Error(ErrorKind::kConflict,
                "the metadata is empty, so this would delete all data; restore a backup first");
  }
  for (const auto [upload, workers] : orphans.uploads) {
    const Event event = ClusterEvent(call.actor(), "orphans_removed", "parts of " + IdText(upload));
    co_await parts.GiveUp(upload, catalog.events.Note(event));
  }
  for (auto next = orphans.workers.begin(); next != orphans.workers.end();) {
    const OwnerId id = (next++)->first;
    if (next != orphans.workers.end() && IssuerOf(next->first) == IssuerOf(id)) continue;
    const Event event = ClusterEvent(call.actor(), "orphans_removed", "up to " + IdText(id));
    if (!co_await catalog.meta.Commit(catalog.events.Note(event, orphans.census.GivingUp(id)))) {
      throw Error(ErrorKind::kUnavailable, "the metadata has changed meanwhile");
    }
  }
  co_await ClearAllWorkers(coordinator);
  co_return Describe(orphans, true);
}

}  // namespace

void AddOrphanRoutes(CoordinatorContext& coordinator) {
  coordinator.router.Add("GET", "/v1/orphans", Access::kAdmin, coordinator, List);
  coordinator.router.Add("DELETE", "/v1/orphans", Access::kAdmin, coordinator, Remove);
}

}  // namespace eshuf
