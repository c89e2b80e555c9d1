#include "cluster/store/folder_identity.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <optional>
#include <utility>

#include "cluster/store/milestone.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kPrefix = "cluster-";

std::optional<pb::FolderClaim> ClaimIn(const std::string& name) {
  std::vector<std::string> parts;
  boost::split(parts, name, [](char letter) { return letter == '-'; });
  if (!name.starts_with(kPrefix) || parts.size() != 4) return std::nullopt;
  pb::FolderClaim claim;
  claim.set_cluster(ParseWholeNumber(parts[1], 16).value_or(0));
  claim.mutable_marks()->set_secret(ParseWholeNumber<uint32_t>(parts[2], 16).value_or(0));
  claim.mutable_marks()->set_hosts(ParseWholeNumber<uint32_t>(parts[3], 16).value_or(0));
  return claim.cluster() == 0 ? std::nullopt : std::optional(claim);
}

}  // namespace

pb::ClusterMarks MarksOf(std::string_view secret, std::vector<std::string> coordinators) {
  std::ranges::sort(coordinators);
  pb::ClusterMarks marks;
  marks.set_secret(LoadAs<uint32_t>(HmacSha256(secret, "eshuf-folder-mark-1").data()));
  marks.set_hosts(Crc32(fmt::to_string(fmt::join(coordinators, ","))));
  return marks;
}

Error ForeignFolder(const pb::FolderClaim& claim, std::string_view instead) {
  return {ErrorKind::kConflict,
          "the folder of {} belongs to another cluster, {:016x}, {}. Start it in that cluster, or "
          "give it an empty folder",
          claim.process(), claim.cluster(), instead};
}

pb::ClusterName ClusterNameOf(const pb::ClusterMarks& marks, uint64_t cluster) {
  pb::ClusterName name;
  name.set_hosts(marks.hosts());
  name.set_id(cluster);
  return name;
}

pb::Pass MakePassForHosts(std::string_view secret, std::vector<std::string> coordinators) {
  return MakeClusterPass(secret, ClusterNameOf(MarksOf(secret, std::move(coordinators)), 0));
}

pb::FolderClaim ClaimOf(Disk& disk) {
  pb::FolderClaim latest;
  pb::Milestone reached;
  for (const std::string& name : disk.List("")) {
    auto claim = ClaimIn(name);
    if (claim && RestoresOf(claim->cluster()) >= RestoresOf(latest.cluster())) {
      latest = *std::move(claim);
    }
    const std::optional<pb::Milestone> milestone = MilestoneIn(name);
    if (milestone && Supersedes(*milestone, reached)) reached = *milestone;
  }
  *latest.mutable_milestone() = reached;
  return latest;
}

FolderIdentity::FolderIdentity(Host& host, Disk& disk, std::string process, pb::ClusterMarks marks)
    : host_(&host),
      disk_(&disk),
      marks_(std::move(marks)),
      claim_(ClaimOf(disk)),
      stored_names_(FileNames()) {
  claim_.set_process(std::move(process));
}

std::set<std::string> FolderIdentity::FileNames() const {
  std::set<std::string> names;
  if (claim_.cluster() != 0) {
    names.insert(fmt::format("{}{:016x}-{:08x}-{:08x}", kPrefix, claim_.cluster(),
                             claim_.marks().secret(), claim_.marks().hosts()));
  }
  if (claim_.milestone().cluster() != 0) names.insert(TextOf(claim_.milestone()));
  return names;
}

void FolderIdentity::KeepToOwnCluster(RpcClient& rpc, RpcServer& server, std::string secret) {
  rpc_ = &rpc;
  secret_ = std::move(secret);
  RenewPass();
  server.set_cluster_check(std::bind_front(&FolderIdentity::RequireOwnCluster, this));
}

void FolderIdentity::RenewPass() {
  if (rpc_ == nullptr) return;
  rpc_->set_pass(MakeClusterPass(secret_, ClusterNameOf(marks_, claim_.cluster())));
}

// A folder that was brought to these hosts gets its verdict, which ends its process.
void FolderIdentity::RequireOwnCluster(const pb::ClusterName& caller, uint32_t request) const {
  if (caller.hosts() != marks_.hosts()) {
    throw Error(ErrorKind::kUnavailable,
                "{} belongs to another cluster, since it has another --coordinators",
                claim_.process());
  }
  const uint64_t own = claim_.cluster();
  if (own == 0 || caller.id() == 0) return;
  if (MayContinue(own, caller.id()) || MayContinue(caller.id(), own)) return;
  if (request == TypeIdOf(pb::Heartbeat()) || request == TypeIdOf(pb::FolderClaim())) return;
  throw Error(ErrorKind::kUnavailable, "{} belongs to another cluster, {:016x}", claim_.process(),
              own);
}

void FolderIdentity::Learn(uint64_t cluster) {
  if (cluster == 0) return;
  if (claim_.cluster() != 0 && !MayContinue(cluster, claim_.cluster())) {
    throw ForeignFolder(claim_, fmt::format("and this is {:016x}", cluster));
  }
  const bool is_new = cluster != claim_.cluster();
  claim_.set_cluster(cluster);
  *claim_.mutable_marks() = marks_;
  if (is_new) RenewPass();
  if (FileNames() != stored_names_) learned_.NotifyAll();
}

void FolderIdentity::Learn(const pb::Milestone& milestone) {
  if (!Supersedes(milestone, claim_.milestone())) return;
  *claim_.mutable_milestone() = milestone;
  learned_.NotifyAll();
}

Task<pb::Empty> FolderIdentity::Adopt(const pb::ClusterId& cluster) {
  Learn(cluster.id());
  Learn(cluster.milestone());
  // A write that is under way may be of earlier names.
  const Instant deadline = host_->Now() + kPingTimeout;
  for (int writes = 0; writes < 2 && FileNames() != stored_names_; ++writes) {
    if (host_->Now() < deadline) co_await WaitAtMost(*host_, stored_, deadline - host_->Now());
  }
  co_return pb::Empty();
}

Task<> FolderIdentity::KeepStored() {
  while (true) {
    while (FileNames() == stored_names_) co_await learned_.Wait();
    const std::set<std::string> names = FileNames();
    const Result<> done = co_await Try(host_->Offload([&] { Store(names); }));
    if (done.ok()) stored_names_ = names;
    stored_.NotifyAll();
    if (!done.ok()) co_await host_->Sleep(kPingTimeout);
  }
}

// A new name is safe before the old one goes. Of two, the later counts. Milestones come often, so
// their file is only renamed.
void FolderIdentity::Store(const std::set<std::string>& names) {
  std::vector<std::string> old = disk_->List("");
  std::set<std::string> missing = names;
  std::erase_if(old, [&](const std::string& name) {
    return missing.erase(name) > 0 || (!ClaimIn(name) && !MilestoneIn(name));
  });
  for (const std::string& name : missing) {
    if (MilestoneIn(name) && !old.empty() && MilestoneIn(old.back())) {
      disk_->Rename(old.back(), name);
      old.pop_back();
    } else {
      disk_->Create(name)->Sync();
    }
  }
  disk_->SyncFolder("");
  for (const std::string& name : old) disk_->Remove(name);
}

}  // namespace eshuf
