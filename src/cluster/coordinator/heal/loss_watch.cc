#include "cluster/coordinator/heal/loss_watch.h"

#include <algorithm>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/heal/see.h"

namespace eshuf {
namespace {

constexpr Duration kStockLasts = 20s;

}  // namespace

Task<size_t> LossWatch::CountForgotten(CoordinatorContext& coordinator) {
  Catalog& catalog = coordinator.catalog;
  if ((co_await catalog.meta.Glimpse(keys::Of(keys::kRestored))).count > 0) co_return 0;
  co_await coordinator.fleet.roster.Settled();
  const uint64_t workers = HashOfWorkers(coordinator.fleet.roster);
  if (!asked_ || coordinator.host.Now() - *asked_ > kStockLasts || workers != workers_) {
    const Stock stock = co_await Stock::Take(coordinator.fleet);
    held_.clear();
    for (const auto& [id, owner] : stock.owners()) held_.push_back(id);
    workers_ = workers;
    asked_ = coordinator.host.Now();
  }
  // Without a restore, each live owner is below its issuer's watermark, so those need no listing.
  const Census census(co_await catalog.meta.List(keys::Of(keys::kIssuers), 0));
  co_return std::ranges::count_if(held_, [&](OwnerId id) { return census.IsOrphan(id); });
}

}  // namespace eshuf
