#include "cluster/coordinator/api/lost_metadata.h"

#include <utility>

#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/restore/generations.h"

namespace eshuf {

Task<bool> IsInUse(MetaStore& meta) {
  for (const std::string_view prefix :
       {keys::kCluster, keys::kOwners, keys::kTeams, keys::kLastRestore}) {
    if (!(co_await meta.ListFirst(keys::Of(prefix), 1)).empty()) co_return true;
  }
  co_return false;
}

Task<bool> IsMetadataLost(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  if (co_await IsInUse(meta)) co_return false;
  co_await coordinator.fleet.membership.Settled();
  const FolderCheck& folders = coordinator.fleet.membership.folders();
  const bool is_claimed = folders.own().id_of_folder != 0 || folders.AnyClaim();
  LossWatch watch;  // For the folders of 0.5.0 and earlier, which name no cluster.
  if (!is_claimed && co_await watch.CountForgotten(coordinator) == 0) co_return false;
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
  if (co_await IsInUse(catalog.meta)) co_return;
  const std::string key = keys::Of(keys::kLastRestore);
  MetaTransaction begin{.conditions = {{key, 0}},
                        .puts = {{key, "afresh"}, RestoredHistory(coordinator.host)}};
  const Event event = ClusterEvent(std::move(by), "restored", "afresh");
  co_await catalog.meta.Commit(catalog.events.Note(event, std::move(begin)));
  co_await coordinator.host.Sleep(kTrustFor);  // Until no coordinator remembers a refusal.
}

}  // namespace eshuf
