#include "cluster/coordinator/api/lost_metadata.h"

#include <utility>

#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/coordinator/restore/witness_list.h"

namespace eshuf {
namespace {

Task<> NoteNewCluster(MetaStore& meta) {
  MetaTransaction note{.puts = {{keys::Of(keys::kNoBackup), ""}}};
  for (const std::string_view key :
       {keys::kNoBackup, keys::kBackedUpWorkers, keys::kRestoring, keys::kLastRestore}) {
    note.conditions.push_back({keys::Of(key), 0});
  }
  (void)co_await Try(meta.Commit(std::move(note)));  // etcd may be full.
}

}  // namespace

Task<bool> IsMetadataLost(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  if (co_await IsInUse(meta)) co_return false;
  LossWatch watch;  // For the disks of 0.4.0 and earlier, which have no list.
  if (!co_await AnyDiskHasList(coordinator) && !coordinator.fleet.roster.folders().AnyClaim() &&
      co_await watch.CountForgotten(coordinator) == 0) {
    co_return false;
  }
  co_return !co_await IsInUse(meta);  // Its first use may have begun meanwhile.
}

Task<> RequireMetadata(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  if (co_await IsInUse(meta)) co_return;
  if (!co_await IsMetadataLost(coordinator)) co_return co_await NoteNewCluster(meta);
  throw Error(ErrorKind::kUnavailable,
              "the cluster has lost its metadata; run `eshuf restore FILE`, or `eshuf restore "
              "--afresh` to go on without its teams, datasets and epochs");
}

Task<> BeginAfresh(CoordinatorContext& coordinator, Actor by) {
  Catalog& catalog = coordinator.catalog;
  if (co_await catalog.meta.Get(keys::Of(keys::kRestoring))) {
    throw Error(ErrorKind::kConflict, "a restore is unfinished; repeat that, or empty etcd again");
  }
  const std::string key = keys::Of(keys::kWitnesses);
  MetaTransaction begin{.conditions = {{key, 0}},
                        .puts = {{key, ""}, {keys::Of(keys::kLastRestore), "afresh"}},
                        .deletes = {keys::Of(keys::kNoBackup)}};
  const Event event = ClusterEvent(std::move(by), "restored", "afresh");
  co_await catalog.meta.Commit(catalog.events.Note(event, std::move(begin)));
  // New shares and roots must pass the sweeps of their namesakes. See grants.h.
  (void)co_await Try(ExchangeRevocations(coordinator));
  co_await coordinator.host.Sleep(kTrustFor);  // Until no coordinator remembers a refusal.
}

}  // namespace eshuf
