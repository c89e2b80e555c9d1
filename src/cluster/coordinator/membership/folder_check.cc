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
std::string ObjectionToOtherCopies(ClaimSpan claims, const Lineage& restored) {
  std::vector<pb::FolderClaim> others;
  for (const pb::FolderClaim& claim : claims) {
    const bool is_kin = claim.cluster() != 0 && OriginOf(claim.cluster()) == OriginOf(restored.id);
    if (is_kin && !restored.Has(claim.cluster())) others.push_back(claim);
  }
  if (others.empty()) return "";
  return fmt::format(
      "some folders here have since run in a copy of this cluster, with other metadata hosts: {}. "
      "Stop those. If the cluster had moved there, delete their files `cluster-*` and restart them",
      DescribeClaims(others));
}

// Of the ids that can be `former` or have taken over from it, the one that most restores have made.
// It is 0 if there is none. With `only_here`, its folder must have run under these hosts.
uint64_t LatestClaimed(const OwnCluster& own, ClaimSpan claims, uint64_t former, bool only_here) {
  uint64_t latest = 0;
  for (const pb::FolderClaim& claim : claims) {
    if (!MayContinue(claim.cluster(), former) || (only_here && !RanUnderTheseHosts(own, claim))) {
      continue;
    }
    if (latest == 0 || RestoresOf(claim.cluster()) > RestoresOf(latest)) latest = claim.cluster();
  }
  return latest;
}

}  // namespace

bool Lineage::Has(uint64_t cluster) const {
  return Continues(id, cluster) ||
         std::ranges::any_of(earlier, [&](uint64_t one) { return Continues(one, cluster); });
}

FolderVerdict JudgeFolder(const OwnCluster& own, const pb::FolderClaim& claim) {
  if (claim.cluster() == 0) return FolderVerdict::kAdmit;
  if (own.id != 0) {
    return own.lineage().Has(claim.cluster()) ? FolderVerdict::kAdmit : FolderVerdict::kRefuse;
  }
  if (Continues(own.id_of_folder, claim.cluster())) return FolderVerdict::kAdmit;
  const bool same_secret = claim.marks().secret() == own.marks.secret();
  if (own.metadata == OwnCluster::Metadata::kUnread) {
    const bool fits = own.id_of_folder == 0 && same_secret && RanUnderTheseHosts(own, claim);
    return fits ? FolderVerdict::kAdmit : FolderVerdict::kWait;
  }
  // A backup of 0.5.0 or earlier has no id, and may have been restored under a new secret.
  if (own.is_restored && RanUnderTheseHosts(own, claim)) return FolderVerdict::kAdmit;
  if (!same_secret) return FolderVerdict::kRefuse;
  const bool fits = own.metadata == OwnCluster::Metadata::kEmpty || RanUnderTheseHosts(own, claim);
  return fits ? FolderVerdict::kAdmit : FolderVerdict::kWait;
}

Lineage LineageAfterRestore(const OwnCluster& own, ClaimSpan claims, Lineage former,
                            uint64_t random) {
  Lineage restored = former;
  restored.earlier.insert(former.id);
  restored.id = LatestClaimed(own, claims, former.id, true);
  if (restored.id == 0) {
    const uint64_t elsewhere = LatestClaimed(own, claims, former.id, false);
    if (elsewhere != 0) restored.earlier.insert(elsewhere);
    restored.id = ClusterIdAfter(elsewhere != 0 ? elsewhere : former.id, random);
  }
  restored.earlier.erase(restored.id);
  return restored;
}

std::optional<Lineage> LineageToTake(const OwnCluster& own, ClaimSpan claims, uint64_t random) {
  const std::set<uint64_t> origins = OriginsOf(claims);
  if (origins.empty() || SeemLent(own, claims, false)) return Lineage();
  if (origins.size() > 1) return std::nullopt;
  const auto earliest =
      std::ranges::min(ProcessesByCluster(claims) | std::views::keys, {}, RestoresOf);
  return LineageAfterRestore(own, claims, {.id = earliest}, random);
}

std::string ObjectionToRestore(const OwnCluster& own, ClaimSpan claims,
                               const std::optional<Lineage>& of_backup) {
  const std::set<uint64_t> origins = OriginsOf(claims);
  if (of_backup && of_backup->id != 0) {
    const uint64_t id = of_backup->id;
    if (own.id != 0 && !own.lineage().Has(id)) {
      return fmt::format("the backup is of the cluster {:016x}, and the metadata of {:016x}", id,
                         own.id);
    }
    if (own.id != 0) return "";
    if (origins.empty() || origins.contains(OriginOf(id))) {
      return ObjectionToOtherCopies(claims, LineageAfterRestore(own, claims, *of_backup, 0));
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
  return ObjectionToOtherCopies(claims, LineageToTake(own, claims, 0).value_or(Lineage()));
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
  heard.has_foreign_data = false;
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
  if (claim.owners_size() > 0 && may_be_own_ && !co_await may_be_own_(claim)) {
    const Error refusal(ErrorKind::kConflict,
                        "the folder of {} belongs to another cluster, since this one knows neither "
                        "its worker nor any of its data. Start it in its own, or empty it",
                        claim.process());
    const Heard heard{claim, host_->Now(), true, true};
    if (!std::exchange(heard_[claim.process()], heard).refused) {
      host_->WriteLog("worker_refused", refusal.what());
    }
    throw Error(refusal);
  }
  Require(claim);
  pb::ClusterId cluster;
  cluster.set_id(own_.id);
  co_return cluster;
}

std::vector<pb::FolderClaim> FolderCheck::Recent(bool refused) const {
  std::vector<pb::FolderClaim> claims;
  for (const auto& [process, heard] : heard_) {
    const bool is_foreign =
        heard.has_foreign_data || JudgeFolder(own_, heard.claim) == FolderVerdict::kRefuse;
    if (is_foreign == refused) claims.push_back(heard.claim);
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
