// Which folders a coordinator lets into its cluster, and which id a cluster without one takes.
//
// The id in the metadata decides. Empty metadata may be a new cluster's or have been lost, so it
// has none until it is used or restored. Meanwhile it admits any folder that last ran with its
// secret.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// What a coordinator knows of its own cluster.
struct OwnCluster {
  enum class Metadata : uint8_t { kUnread, kEmpty, kInUse };  // kEmpty also during a restore.

  Metadata metadata = Metadata::kUnread;
  uint64_t id = 0;            // In the metadata, or 0.
  uint64_t id_of_folder = 0;  // In the coordinator's folder, or 0.
  pb::ClusterMarks marks;
};

enum class FolderVerdict : uint8_t { kAdmit, kWait, kRefuse };

FolderVerdict JudgeFolder(const OwnCluster& own, const pb::FolderClaim& claim);

// The id for restored metadata that had the id `former`. Unless some folder shows that the cluster
// ran on these hosts, it may still run elsewhere, and must refuse any folder that has been here.
uint64_t IdAfterRestore(const OwnCluster& own, std::span<const pb::FolderClaim> claims,
                        uint64_t former);

// The id for metadata that is in use and has none, given the claims that are not refused. It is 0
// if a new one must be drawn, and has no value while the folders disagree.
std::optional<uint64_t> IdToTake(const OwnCluster& own, std::span<const pb::FolderClaim> claims);

// Why a restore would mix two clusters, or else empty. `of_backup` is the id in the backup, or 0 if
// it has none. It has no value for a restore afresh.
std::string ObjectionToRestore(const OwnCluster& own, std::span<const pb::FolderClaim> claims,
                               std::optional<uint64_t> of_backup);

// Such as "00c0ffee00c0ffee (worker-1, worker-2)", for each cluster that is claimed.
std::string DescribeClaims(std::span<const pb::FolderClaim> claims);

class FolderCheck {
 public:
  explicit FolderCheck(Host& host) : host_(&host) {}

  OwnCluster& own() { return own_; }
  [[nodiscard]] const OwnCluster& own() const { return own_; }

  // Notes the claim. Throws kConflict if it is refused, and kUnavailable if it must wait.
  void Require(const pb::FolderClaim& claim);
  Task<pb::ClusterId> Answer(const pb::FolderClaim& claim);

  // The latest claim of each process that still runs: of those that are refused, or of the rest.
  [[nodiscard]] std::vector<pb::FolderClaim> Refused() const { return Recent(true); }
  [[nodiscard]] std::vector<pb::FolderClaim> Claims() const { return Recent(false); }

  // Whether a claim that is not refused names a cluster, which shows that this one has been used.
  [[nodiscard]] bool AnyClaim() const;

  void DropSilent();

 private:
  struct Heard {
    pb::FolderClaim claim;
    Instant when;
    bool refused = false;
  };

  [[nodiscard]] std::vector<pb::FolderClaim> Recent(bool refused) const;

  Host* host_;
  OwnCluster own_;
  std::map<std::string, Heard> heard_;  // By process.
};

}  // namespace eshuf
