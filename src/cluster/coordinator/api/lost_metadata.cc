#include "cluster/coordinator/api/lost_metadata.h"

#include <utility>

#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/restore/use_marks.h"

namespace eshuf {

Task<bool> IsMetadataLost(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  if (co_await IsInUse(meta)) co_return false;
  LossWatch watch;  // For the disks of 0.4.0 and earlier, which have no mark.
  if (!co_await AnyDiskShowsUse(coordinator) && !coordinator.fleet.roster.folders().AnyClaim() &&
      co_await watch.CountForgotten(coordinator) == 0) {
    co_return false;
  }
  co_return !co_await IsInUse(meta);  // Its first use may have begun meanwhile.
}

Task<> RequireMetadata(CoordinatorContext& coordinator) {
  if (!co_await IsMetadataLost(coordinator)) co_return;
  throw Error(ErrorKind::kUnavailable,
              "the cluster has lost its metadata; run `eshuf restore FILE`, or `eshuf restore "
              "--afresh` to go on without its teams, datasets and epochs");
}

Task<> BeginAfresh(CoordinatorContext& coordinator, Actor by) {
  Catalog& catalog = coordinator.catalog;
  if (co_await catalog.meta.Get(keys::Of(keys::kRestoring))) {
    throw Error(ErrorKind::kConflict, "a restore is unfinished; repeat that, or empty etcd again");
  }
  const std::string key = keys::Of(keys::kInUse);
  MetaTransaction begin{.conditions = {{key, 0}},
                        .puts = {{key, ""}, {keys::Of(keys::kLastRestore), "afresh"}}};
  const Event event = ClusterEvent(std::move(by), "restored", "afresh");
  co_await catalog.meta.Commit(catalog.events.Note(event, std::move(begin)));
  co_await coordinator.host.Sleep(kTrustFor);  // Until no coordinator remembers a refusal.
}

}  // namespace eshuf
