// The codes of the problems that `health` reports. Users' programs compare these names, so a name
// never changes. The manual lists them.
#pragma once

#include <string_view>

namespace eshuf {

struct ProblemCode {
  std::string_view name;
};

namespace problems {

inline constexpr ProblemCode kEtcdNoQuorum{"etcd_no_quorum"};
inline constexpr ProblemCode kEtcdFull{"etcd_full"};
inline constexpr ProblemCode kEtcdMemberNotVoting{"etcd_member_not_voting"};
inline constexpr ProblemCode kMetadataLost{"metadata_lost"};
inline constexpr ProblemCode kRestoreUnfinished{"restore_unfinished"};
inline constexpr ProblemCode kOrphans{"orphans"};
inline constexpr ProblemCode kTeamClosed{"team_closed"};
inline constexpr ProblemCode kDatasetWithheld{"dataset_withheld"};
inline constexpr ProblemCode kCheckFailed{"check_failed"};

inline constexpr ProblemCode kCoordinatorDown{"coordinator_down"};
inline constexpr ProblemCode kCoordinatorNotReady{"coordinator_not_ready"};
inline constexpr ProblemCode kCoordinatorDiskFull{"coordinator_disk_full"};

inline constexpr ProblemCode kNoWorkers{"no_workers"};
inline constexpr ProblemCode kWorkerSilent{"worker_silent"};
inline constexpr ProblemCode kWorkerBlocked{"worker_blocked"};
inline constexpr ProblemCode kWorkerNameTaken{"worker_name_taken"};
inline constexpr ProblemCode kDiskFailing{"disk_failing"};
inline constexpr ProblemCode kFolderCopied{"folder_copied"};
inline constexpr ProblemCode kFolderForeign{"folder_foreign"};
inline constexpr ProblemCode kClusterIdMissing{"cluster_id_missing"};

inline constexpr ProblemCode kCertificateExpired{"certificate_expired"};
inline constexpr ProblemCode kCertificateEarly{"certificate_early"};
inline constexpr ProblemCode kCertificateMisnamed{"certificate_misnamed"};
inline constexpr ProblemCode kVersionsDiffer{"versions_differ"};
inline constexpr ProblemCode kWorkerOtherRelease{"worker_other_release"};

inline constexpr ProblemCode kCopiesUnchecked{"copies_unchecked"};
inline constexpr ProblemCode kCopiesAway{"copies_away"};
inline constexpr ProblemCode kCopiesMissing{"copies_missing"};
inline constexpr ProblemCode kBlobsLost{"blobs_lost"};
inline constexpr ProblemCode kHealingBlocked{"healing_blocked"};
inline constexpr ProblemCode kCopiesShareRack{"copies_share_rack"};
inline constexpr ProblemCode kMetadataSharesRack{"metadata_shares_rack"};
inline constexpr ProblemCode kMachinesShareHost{"machines_share_host"};

inline constexpr ProblemCode kCachesUnreadable{"caches_unreadable"};
inline constexpr ProblemCode kSourceGone{"source_gone"};
inline constexpr ProblemCode kSourceUnreadable{"source_unreadable"};

}  // namespace problems
}  // namespace eshuf
