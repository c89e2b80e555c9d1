#include "cluster/coordinator/membership/folder_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/protocol/timing.h"
#include "cluster/store/folder_identity.h"

namespace eshuf {
namespace {

using ClaimSpan = std::span<const pb::FolderClaim>;

// A refused process ends, and its node starts it again within 5 s.
constexpr Duration kRefusalShownFor = 8 * kSlowPoll;
constexpr size_t kNamesShownMax = 5;

std::map<uint64_t, std::vector<std::string>> ProcessesByCluster(ClaimSpan claims) {
  std::map<uint64_t, std::vector<std::string>> processes;
  for (const pb::FolderClaim& claim : claims) {
    if (claim.cluster() != 0) processes[claim.cluster()].push_back(claim.process());
  }
  return processes;
}

std::set<uint64_t> OriginsOf(ClaimSpan claims) {
  std::set<uint64_t> origins;
  for (const pb::FolderClaim& claim : claims) {
    if (claim.cluster() != 0) origins.insert(OriginOf(claim.cluster()));
  }
  return origins;
}

bool RanUnderTheseHosts(const OwnCluster& own, const pb::FolderClaim& claim) {
  return claim.cluster() != 0 && claim.marks().hosts() == own.marks.hosts();
}

// Whether the folders that name a cluster all come from other metadata hosts, and are fewer than
// the folders that name none. New ones count only `with_new`.
bool SeemLent(const OwnCluster& own, ClaimSpan claims, bool with_new) {
  size_t claiming = 0;
  size_t others = 0;
  for (const pb::FolderClaim& claim : claims) {
    if (RanUnderTheseHosts(own, claim)) return false;
    if (claim.cluster() != 0) {
      ++claiming;
    } else if (with_new || !claim.is_new()) {
      ++others;
    }
  }
  return claiming > 0 && claiming < others;
}

// A restore believes what its workers remember, so none may be there that it would then refuse.
std::string ObjectionToLaterFolders(ClaimSpan claims, uint64_t id) {
  std::vector<pb::FolderClaim> later;
  for (const pb::FolderClaim& claim : claims) {
    if (claim.cluster() > id && Continues(claim.cluster(), id)) later.push_back(claim);
  }
  if (later.empty()) return "";
  return fmt::format(
      "some folders here have since run in a copy of this cluster, with other metadata hosts: {}. "
      "Stop those. If the cluster had moved there, delete their files `cluster-*` and restart them",
      DescribeClaims(later));
}

}  // namespace

FolderVerdict JudgeFolder(const OwnCluster& own, const pb::FolderClaim& claim) {
  if (claim.cluster() == 0) return FolderVerdict::kAdmit;
  if (own.id != 0)
    return Continues(own.id, claim.cluster()) ? FolderVerdict::kAdmit : FolderVerdict::kRefuse;
  if (Continues(own.id_of_folder, claim.cluster())) return FolderVerdict::kAdmit;
  const bool same_secret = claim.marks().secret() == own.marks.secret();
  if (own.metadata == OwnCluster::Metadata::kUnread) {
    const bool fits = own.id_of_folder == 0 && same_secret && RanUnderTheseHosts(own, claim);
    return fits ? FolderVerdict::kAdmit : FolderVerdict::kWait;
  }
  if (!same_secret) return FolderVerdict::kRefuse;
  const bool fits = own.metadata == OwnCluster::Metadata::kEmpty || RanUnderTheseHosts(own, claim);
  return fits ? FolderVerdict::kAdmit : FolderVerdict::kWait;
}

uint64_t IdAfterRestore(const OwnCluster& own, ClaimSpan claims, uint64_t former) {
  uint64_t here = 0;
  uint64_t latest = former;
  for (const pb::FolderClaim& claim : claims) {
    if (OriginOf(claim.cluster()) != OriginOf(former)) continue;
    latest = std::max(latest, claim.cluster());
    if (RanUnderTheseHosts(own, claim)) here = std::max(here, claim.cluster());
  }
  return here != 0 ? std::max(here, former) : latest + 1;
}

std::optional<uint64_t> IdToTake(const OwnCluster& own, ClaimSpan claims) {
  const std::set<uint64_t> origins = OriginsOf(claims);
  if (origins.empty() || SeemLent(own, claims, false)) return 0;
  if (origins.size() > 1) return std::nullopt;
  return IdAfterRestore(own, claims, *origins.begin());
}

std::string ObjectionToRestore(const OwnCluster& own, ClaimSpan claims,
                               std::optional<uint64_t> of_backup) {
  const std::set<uint64_t> origins = OriginsOf(claims);
  if (const uint64_t id = of_backup.value_or(0); id != 0) {
    if (own.id != 0 && !Continues(own.id, id)) {
      return fmt::format("the backup is of the cluster {:016x}, and the metadata of {:016x}", id,
                         own.id);
    }
    if (origins.empty() || origins.contains(OriginOf(id))) {
      return ObjectionToLaterFolders(claims, IdAfterRestore(own, claims, id));
    }
    return fmt::format(
        "the backup is of the cluster {:016x}, and the folders here belong to {}. Restore a backup "
        "of that one, or start the backup's own workers",
        id, DescribeClaims(claims));
  }
  if (own.id != 0) return "";
  if (origins.size() > 1) {
    return fmt::format("the folders here belong to several clusters: {}. Stop all but one's",
                       DescribeClaims(claims));
  }
  if (!of_backup && SeemLent(own, claims, true)) {
    return fmt::format(
        "most folders here are new, but some belong to a cluster with other metadata hosts: {}. "
        "Stop those, or empty them",
        DescribeClaims(claims));
  }
  return ObjectionToLaterFolders(claims, IdToTake(own, claims).value_or(0));
}

std::string DescribeClaims(ClaimSpan claims) {
  std::vector<std::string> described;
  for (const auto& [cluster, names] : ProcessesByCluster(claims)) {
    described.push_back(fmt::format("{:016x} ({}{})", cluster,
                                    fmt::join(names | std::views::take(kNamesShownMax), ", "),
                                    names.size() > kNamesShownMax ? ", and more" : ""));
  }
  return fmt::to_string(fmt::join(described, " and "));
}

void FolderCheck::Require(const pb::FolderClaim& claim) {
  const FolderVerdict verdict = JudgeFolder(own_, claim);
  Heard& heard = heard_[claim.process()];
  const bool was_refused = std::exchange(heard.refused, verdict == FolderVerdict::kRefuse);
  heard.claim = claim;
  heard.when = host_->Now();
  if (verdict == FolderVerdict::kAdmit) return;
  if (verdict == FolderVerdict::kWait) {
    throw Error(ErrorKind::kUnavailable, "this coordinator does not know its cluster's id yet");
  }
  const Error refusal = ForeignFolder(
      claim, own_.id != 0 ? fmt::format("and this is {:016x}", own_.id) : "with another secret");
  if (!was_refused) host_->WriteLog("worker_refused", refusal.what());
  throw Error(refusal);
}

Task<pb::ClusterId> FolderCheck::Answer(const pb::FolderClaim& claim) {
  Require(claim);
  pb::ClusterId cluster;
  cluster.set_id(own_.id);
  co_return cluster;
}

std::vector<pb::FolderClaim> FolderCheck::Recent(bool refused) const {
  std::vector<pb::FolderClaim> claims;
  for (const auto& [process, heard] : heard_) {
    if ((JudgeFolder(own_, heard.claim) == FolderVerdict::kRefuse) == refused)
      claims.push_back(heard.claim);
  }
  return claims;
}

bool FolderCheck::AnyClaim() const { return !OriginsOf(Claims()).empty(); }

void FolderCheck::DropSilent() {
  std::erase_if(heard_, [now = host_->Now()](const auto& one) {
    return now - one.second.when > (one.second.refused ? kRefusalShownFor : kDeadAfter);
  });
}

}  // namespace eshuf
