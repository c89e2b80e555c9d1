// Which folders a coordinator lets into its cluster, and which id a cluster without one takes.
//
// The id in the metadata decides. Empty metadata may be a new cluster's or have been lost, so it
// has none until it is used or restored. Meanwhile it admits any folder that last ran with its
// secret. Only processes with the same metadata hosts get so far: see FolderIdentity.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// A cluster's id, and those of the clusters whose folders it has taken over by restores.
struct Lineage {
  uint64_t id = 0;  // 0 for none.
  std::set<uint64_t> earlier;

  [[nodiscard]] bool Has(uint64_t cluster) const;
  bool operator==(const Lineage&) const = default;
};

// What a coordinator knows of its own cluster.
struct OwnCluster {
  enum class Metadata : uint8_t { kUnread, kEmpty, kInUse };  // kEmpty also during a restore.

  Metadata metadata = Metadata::kUnread;
  uint64_t id = 0;            // In the metadata, or 0.
  uint64_t id_of_folder = 0;  // In the coordinator's folder, or 0.
  pb::ClusterMarks marks;
  std::set<uint64_t> earlier;  // As in Lineage.
  bool is_restored = false;    // From a backup. It is known only while there is no id.

  [[nodiscard]] Lineage lineage() const { return {id, earlier}; }
};

enum class FolderVerdict : uint8_t { kAdmit, kWait, kRefuse };

FolderVerdict JudgeFolder(const OwnCluster& own, const pb::FolderClaim& claim);

// The lineage for restored metadata that had `former`. Unless some folder shows that the cluster
// ran on these hosts, it may still run elsewhere, or be restored there too. Those must refuse any
// folder that has been here, so `random` then makes a new id.
Lineage LineageAfterRestore(const OwnCluster& own, std::span<const pb::FolderClaim> claims,
                            Lineage former, uint64_t random);

// The lineage for metadata that is in use and has none, given the claims that are not refused. Its
// id is 0 if a first one must be drawn. There is no value while the folders disagree.
std::optional<Lineage> LineageToTake(const OwnCluster& own, std::span<const pb::FolderClaim> claims,
                                     uint64_t random);

// Why a restore would mix two clusters, or else empty. `of_backup` is the backup's lineage, whose
// id may be 0. It has no value for a restore afresh.
std::string ObjectionToRestore(const OwnCluster& own, std::span<const pb::FolderClaim> claims,
                               const std::optional<Lineage>& of_backup);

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

  // Tells whether a folder that names no cluster can be this one's, by its worker and its data.
  using DataCheck = std::function<Task<bool>(const pb::FolderClaim&)>;
  void set_data_check(DataCheck check) { may_be_own_ = std::move(check); }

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
    bool has_foreign_data = false;
  };

  [[nodiscard]] std::vector<pb::FolderClaim> Recent(bool refused) const;

  Host* host_;
  OwnCluster own_;
  DataCheck may_be_own_;
  std::map<std::string, Heard> heard_;  // By process.
};

}  // namespace eshuf
