#include "cluster/coordinator/heal/dependence.h"

#include <algorithm>
#include <vector>

#include "cluster/coordinator/membership/absence_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kSmallSurveysAtOnce = 32;
constexpr size_t kLargeSurveysAtOnce = 2;

Task<> AddSurveyed(Healer& healer, Holding holding, Dependence& dependence) {
  const Dependence found = co_await healer.FindDependence(holding);
  dependence.Add(found);
}

}  // namespace

Task<Dependence> DependenceOn(Healer& healer, std::set<WorkerId> draining) {
  const BlobSummary& blob_summary = healer.blob_summary;
  // Of a worker that has not said what it holds, any holding may have blobs there.
  std::set<WorkerId> unheard = draining;
  for (const WorkerId worker : blob_summary.answered()) unheard.erase(worker);

  Dependence dependence;
  std::vector<Holding> small;
  std::vector<Holding> large;
  for (const auto& [holding, finding] : healer.agenda.all()) {
    const std::vector<WorkerId>& holders = blob_summary.Of(holding.owner).workers;
    const Dependence& known = finding.left.needed;
    const auto is_open = [&](WorkerId worker) {
      return draining.contains(worker) && !known.workers.contains(worker);
    };
    // The last look still holds during a tidying, whose permits to delete a survey would revoke.
    if (finding.awaits_a_look() &&
        (std::ranges::any_of(holders, is_open) || std::ranges::any_of(unheard, is_open))) {
      (finding.listed.lane == HealingLane::kSmall ? small : large).push_back(holding);
      continue;
    }
    dependence.Add(known);
    if (finding.failing) {
      dependence.Add({.workers = {holders.begin(), holders.end()}, .on_all_silent = true});
    }
  }
  Host& host = healer.coordinator.host;
  co_await ForEach(host, small.size(), kSmallSurveysAtOnce,
                   [&](size_t index) { return AddSurveyed(healer, small[index], dependence); });
  co_await ForEach(host, large.size(), kLargeSurveysAtOnce,
                   [&](size_t index) { return AddSurveyed(healer, large[index], dependence); });
  co_return dependence;
}

// Missing spares do not count: a busy cluster always lacks some, and no silent worker has them. Nor
// do copies that are away while others are live, as they may be for a whole maintenance.
std::set<WorkerId> DispensableWorkers(Healer& healer, Instant listed_at) {
  Instant known_from = std::min(listed_at, healer.blob_summary.begun());
  std::set<WorkerId> needed;
  for (const auto& [holding, finding] : healer.agenda.all()) {
    // What has not been found may be on any silent worker.
    if (finding.failing || finding.left.needed.on_all_silent) return {};
    if (finding.is_busy() || finding.is_due()) known_from = std::min(known_from, finding.seen_from);
    if (holding.kind != Holding::kEpoch && finding.left.copies_missing > 0) {
      needed.insert(finding.left.needed.workers.begin(), finding.left.needed.workers.end());
    }
  }
  std::set<WorkerId> dispensable;
  for (const auto& [name, worker] : healer.coordinator.fleet.membership.ByName()) {
    if (!worker->live && worker->heard + kDeadAfter < known_from &&
        !needed.contains(worker->id())) {
      dispensable.insert(worker->id());
    }
  }
  return dispensable;
}

}  // namespace eshuf
