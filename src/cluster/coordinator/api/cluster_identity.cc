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

std::string TextOf(const Lineage& lineage) {
  std::string text;
  for (const uint64_t earlier : lineage.earlier) text += IdText(earlier) + '/';
  return text + IdText(lineage.id);
}

Lineage LineageIn(const std::string& text) {
  Lineage lineage{.id = StoredId(text)};
  for (size_t end = text.find('/'); end != std::string::npos; end = text.find('/', end + 1)) {
    lineage.earlier.insert(StoredId(text.substr(0, end)));
  }
  return lineage;
}

Task<Lineage> ReadLineage(MetaStore& meta) {
  const std::optional<MetaEntry> entry = co_await meta.Get(keys::Of(keys::kCluster));
  co_return entry ? LineageIn(entry->value) : Lineage();
}

// Empty metadata knows nothing, and must hear its folders to tell that it was lost.
Task<bool> MayBeOwnFolder(CoordinatorContext& coordinator, const pb::FolderClaim& claim) {
  MetaStore& meta = coordinator.catalog.meta;
  if (!coordinator.fleet.membership.IsGone(WorkerId(claim.worker())) &&
      coordinator.fleet.membership.Machines() != kMachinesUnknown) {
    co_return true;
  }
  if (!co_await IsInUse(meta) || co_await meta.Get(keys::Of(keys::kRestoring))) co_return true;
  const Census census = co_await coordinator.catalog.owners.TakeCensus();
  const auto is_orphan = [&](uint64_t owner) { return census.IsOrphan(OwnerId(owner)); };
  if (!std::ranges::all_of(claim.owners(), is_orphan)) co_return true;
  if (coordinator.fleet.membership.IsGone(WorkerId(claim.worker()))) co_return false;
  throw Error(ErrorKind::kUnavailable, "this coordinator does not know its workers yet");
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

ClusterIdentity::ClusterIdentity(CoordinatorContext& coordinator, FolderIdentity& folder)
    : coordinator_(&coordinator),
      folders_(&coordinator.fleet.membership.folders()),
      folder_(&folder) {
  folders_->set_data_check(std::bind_front(MayBeOwnFolder, std::ref(coordinator)));
  folders_->own().marks = MarksOf(coordinator.options.secret, coordinator.options.all_addresses);
  folders_->own().id_of_folder = folder_->claim().cluster();
  coordinator.server.Handle(*folders_, &FolderCheck::Answer);
}

Task<> ClusterIdentity::Run() { return Race(coordinator_->host, folder_->KeepStored(), Follow()); }

Task<> ClusterIdentity::Follow() {
  OwnCluster& own = folders_->own();
  TaskGroup settling(coordinator_->host);
  for (;; co_await coordinator_->host.Sleep(kReadPeriod)) {
    folders_->DropSilent();
    if (own.id == 0) Announce();
    if (!(co_await Try(Read())).ok()) continue;
    const pb::FolderClaim& claim = folder_->claim();
    if (own.id == 0 && claim.cluster() != 0 && claim.marks().secret() != own.marks.secret()) {
      throw ForeignFolder(claim, "with another secret");
    }
    if (own.id != 0 && JudgeFolder(own, claim) == FolderVerdict::kRefuse) {
      throw ForeignFolder(claim, "and this is " + IdText(own.id));
    }
    folder_->Learn(own.id);
    own.id_of_folder = claim.cluster();
    if (own.id == 0 && own.metadata == OwnCluster::Metadata::kInUse && settling.running() == 0) {
      settling.Spawn(AfterChange());
    }
  }
}

Task<> ClusterIdentity::Read() {
  const Semaphore::Permit turn = co_await reading_.Acquire();
  MetaStore& meta = coordinator_->catalog.meta;
  Lineage lineage = co_await ReadLineage(meta);
  bool in_use = lineage.id != 0;
  std::optional<MetaEntry> restore;
  if (!in_use && co_await IsInUse(meta)) {
    in_use = !co_await meta.Get(keys::Of(keys::kRestoring));
    restore = co_await meta.Get(keys::Of(keys::kRestoreTime));
  }
  OwnCluster& own = folders_->own();
  own.id = lineage.id;
  own.earlier = std::move(lineage.earlier);
  own.is_restored = restore.has_value();
  own.metadata = in_use ? OwnCluster::Metadata::kInUse : OwnCluster::Metadata::kEmpty;
}

// The coordinators' folders may be all that is left of the cluster.
void ClusterIdentity::Announce() {
  if (folder_->claim().cluster() == 0) return;
  for (const std::string& address : coordinator_->options.all_addresses) {
    pb::Peer peer;
    peer.set_address(address);
    coordinator_->fleet.rpc.Tell(std::move(peer), folder_->claim(), kPingTimeout);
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
    std::optional<Lineage> taken =
        LineageToTake(own, folders_->Claims(), coordinator_->host.Random());
    if (!taken || (taken->id == 0 && waits)) co_return;
    if (taken->id == 0) taken->id = own.id_of_folder;
    while (OriginOf(taken->id) == 0) taken->id = FirstClusterId(coordinator_->host.Random());
    const std::string key = keys::Of(keys::kCluster);
    MetaTransaction naming{.conditions = {{key, 0}}, .puts = {{key, TextOf(*taken)}}};
    if (co_await coordinator_->catalog.meta.Commit(std::move(naming))) {
      coordinator_->host.Log("cluster_named", "its id is {}", IdText(taken->id));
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
    const bool is_own =
        JudgeFolder(folders_->own(), member.heartbeat.claim()) == FolderVerdict::kAdmit;
    if (member.live && is_own) calls.Spawn(Tell(coordinator_->fleet.rpc, member.peer(), cluster));
  }
  co_await calls.Join();
}

bool MayBeFirstUse(const HttpRequest& request) {
  const std::string& path = request.path;
  return request.method == "POST" &&
         (path == "/v1/uploads" || path == "/v1/teams" || path == "/v1/restore");
}

Task<> RequireOneCluster(CoordinatorContext& coordinator, BackupEntries* first) {
  std::optional<Lineage> of_backup;
  BackupEntries::iterator entry;
  if (first != nullptr) {
    entry = std::ranges::find(*first, keys::kCluster, &MetaTransaction::Put::key);
    of_backup = entry == first->end() ? Lineage() : LineageIn(entry->value);
  }
  co_await coordinator.fleet.membership.Settled();
  const FolderCheck& folders = coordinator.fleet.membership.folders();
  const Lineage stored = co_await ReadLineage(coordinator.catalog.meta);
  OwnCluster own = folders.own();
  own.id = stored.id;
  own.earlier = stored.earlier;
  const std::string objection = ObjectionToRestore(own, folders.Claims(), of_backup);
  if (!objection.empty()) throw Error(ErrorKind::kConflict, "nothing is restored: {}", objection);
  if (of_backup && of_backup->id != 0) {
    entry->value =
        TextOf(LineageAfterRestore(own, folders.Claims(), *of_backup, coordinator.host.Random()));
  }
}

}  // namespace eshuf
