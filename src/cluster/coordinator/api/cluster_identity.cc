#include "cluster/coordinator/api/cluster_identity.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "cluster/coordinator/api/lost_metadata.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kReadPeriod = kSlowPoll / 2;

Task<uint64_t> ReadId(MetaStore& meta) {
  const std::optional<MetaEntry> entry = co_await meta.Get(keys::Of(keys::kCluster));
  co_return entry ? StoredId(entry->value) : 0;
}

// A restore may have heard only disks that are new, while all that know the id are off. So no new
// id is drawn until the cluster stores something, and has heard all the workers that it knows of.
Task<bool> AbsentFoldersMayKnow(CoordinatorContext& coordinator) {
  if (!co_await coordinator.catalog.meta.Get(keys::Of(keys::kLastRestore))) co_return false;
  const MetaGlimpse issuers = co_await coordinator.catalog.meta.Glimpse(keys::Of(keys::kIssuers));
  const Membership& membership = coordinator.fleet.membership;
  if (!std::ranges::all_of(membership.folders().Claims(), &pb::FolderClaim::is_new)) {
    co_return false;
  }
  const auto is_absent = [](const auto& one) { return !one.second->live && !one.second->drains(); };
  co_return issuers.count == 0 || membership.HasUnheard() ||
      std::ranges::any_of(membership.ByName(), is_absent);
}

Task<> Tell(RpcClient& rpc, pb::Peer worker, pb::ClusterId cluster) {
  std::ignore = co_await Try(rpc.Ask(std::move(worker), cluster, kPingTimeout));
}

}  // namespace

ClusterIdentity::ClusterIdentity(CoordinatorContext& coordinator)
    : coordinator_(&coordinator),
      folders_(&coordinator.fleet.membership.folders()),
      folder_(coordinator.host, coordinator.disk, coordinator.options.name,
              MarksOf(coordinator.options.secret, coordinator.options.all_addresses)) {
  folders_->own().marks = MarksOf(coordinator.options.secret, coordinator.options.all_addresses);
  folders_->own().id_of_folder = folder_.claim().cluster();
  coordinator.server.Handle(*folders_, &FolderCheck::Answer);
}

Task<> ClusterIdentity::Run() { return Race(coordinator_->host, folder_.KeepStored(), Follow()); }

Task<> ClusterIdentity::Follow() {
  OwnCluster& own = folders_->own();
  TaskGroup settling(coordinator_->host);
  for (;; co_await coordinator_->host.Sleep(kReadPeriod)) {
    folders_->DropSilent();
    if (own.id == 0) Announce();
    if (!(co_await Try(Read())).ok()) continue;
    const pb::FolderClaim& claim = folder_.claim();
    if (own.id == 0 && claim.cluster() != 0 && claim.marks().secret() != own.marks.secret()) {
      throw ForeignFolder(claim, "with another secret");
    }
    folder_.Learn(own.id);
    own.id_of_folder = claim.cluster();
    if (own.id == 0 && own.metadata == OwnCluster::Metadata::kInUse && settling.running() == 0) {
      settling.Spawn(AfterChange());
    }
  }
}

Task<> ClusterIdentity::Read() {
  const Semaphore::Permit turn = co_await reading_.Acquire();
  MetaStore& meta = coordinator_->catalog.meta;
  const uint64_t id = co_await ReadId(meta);
  bool in_use = id != 0;
  if (!in_use && co_await IsInUse(meta)) in_use = !co_await meta.Get(keys::Of(keys::kRestoring));
  OwnCluster& own = folders_->own();
  own.id = id;
  own.metadata = in_use ? OwnCluster::Metadata::kInUse : OwnCluster::Metadata::kEmpty;
}

// The coordinators' folders may be all that is left of the cluster.
void ClusterIdentity::Announce() {
  if (folder_.claim().cluster() == 0) return;
  for (const std::string& address : coordinator_->options.all_addresses) {
    pb::Peer peer;
    peer.set_address(address);
    coordinator_->fleet.rpc.Tell(std::move(peer), folder_.claim(), kPingTimeout);
  }
}

Task<> ClusterIdentity::AfterChange() {
  if (folders_->own().id == 0) std::ignore = co_await Try(Settle());  // Follow tries again.
}

Task<> ClusterIdentity::Settle() {
  const OwnCluster& own = folders_->own();
  co_await coordinator_->fleet.membership.Settled();
  co_await Read();
  if (own.id == 0 && own.metadata == OwnCluster::Metadata::kInUse) {
    const bool waits = co_await AbsentFoldersMayKnow(*coordinator_);
    std::optional<uint64_t> id = IdToTake(own, folders_->Claims());
    if (!id || (id == 0 && waits)) co_return;
    if (id == 0) id = own.id_of_folder;
    while (id == 0) id = OriginOf(coordinator_->host.Random());
    const std::string key = keys::Of(keys::kCluster);
    MetaTransaction naming{.conditions = {{key, 0}}, .puts = {{key, IdText(*id)}}};
    if (co_await coordinator_->catalog.meta.Commit(std::move(naming))) {
      coordinator_->host.Log("cluster_named", "its id is {}", IdText(*id));
    }
    co_await Read();
  }
  if (own.id != 0) co_await TellWorkers();
}

// One that is missed learns it with its next heartbeat.
Task<> ClusterIdentity::TellWorkers() {
  pb::ClusterId cluster;
  cluster.set_id(folders_->own().id);
  TaskGroup calls(coordinator_->host);
  for (const Member& member : coordinator_->fleet.membership.members() | std::views::values) {
    if (member.live) calls.Spawn(Tell(coordinator_->fleet.rpc, member.peer(), cluster));
  }
  co_await calls.Join();
}

bool MayBeFirstUse(const HttpRequest& request) {
  const std::string& path = request.path;
  return request.method == "POST" &&
         (path == "/v1/uploads" || path == "/v1/teams" || path == "/v1/restore");
}

Task<> RequireOneCluster(CoordinatorContext& coordinator, BackupEntries* first) {
  std::optional<uint64_t> of_backup;
  BackupEntries::iterator entry;
  if (first != nullptr) {
    entry = std::ranges::find(*first, keys::kCluster, &MetaTransaction::Put::key);
    of_backup = entry == first->end() ? 0 : StoredId(entry->value);
  }
  co_await coordinator.fleet.membership.Settled();
  const FolderCheck& folders = coordinator.fleet.membership.folders();
  const uint64_t id = co_await ReadId(coordinator.catalog.meta);
  OwnCluster own = folders.own();
  own.id = id;
  const std::string objection = ObjectionToRestore(own, folders.Claims(), of_backup);
  if (!objection.empty()) throw Error(ErrorKind::kConflict, "nothing is restored: {}", objection);
  if (of_backup.value_or(0) != 0) {
    entry->value = IdText(IdAfterRestore(own, folders.Claims(), *of_backup));
  }
}

}  // namespace eshuf
