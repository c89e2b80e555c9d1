#include "cluster/coordinator/heal/loss_watch.h"

#include <string_view>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/heal/see.h"

namespace eshuf {

Task<size_t> LossWatch::CountForgotten(CoordinatorContext& coordinator) {
  if ((co_await coordinator.catalog.meta.Glimpse(keys::Of(keys::kRestored))).count > 0) co_return 0;
  co_return co_await CountOrphans(coordinator);
}

Task<size_t> LossWatch::CountOrphans(CoordinatorContext& coordinator) {
  co_await coordinator.fleet.membership.Settled();
  const uint64_t workers = HashOfWorkers(coordinator.fleet.membership);
  if (!asked_ || coordinator.host.Now() - *asked_ > kSummaryLasts || workers != workers_) {
    const BlobSummary blob_summary = co_await BlobSummary::Take(coordinator.fleet);
    held_.clear();
    for (const auto& [id, owner] : blob_summary.owners()) held_.push_back(id);
    workers_ = workers;
    asked_ = coordinator.host.Now();
  }
  // The watermarks mostly explain all ids, and are far fewer than the live owners.
  std::vector<OwnerId> orphans = held_;
  for (const std::string_view prefix : {keys::kIssuers, keys::kRestored, keys::kOwners}) {
    if (orphans.empty()) break;
    const Census census(co_await coordinator.catalog.meta.List(keys::Of(prefix), 0));
    std::erase_if(orphans, [&](OwnerId id) { return !census.IsOrphan(id); });
  }
  co_return orphans.size();
}

}  // namespace eshuf
