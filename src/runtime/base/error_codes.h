// The causes that a program may act on. Any other error has the name of its kind as its code.
// Users' programs compare these names, so a name never changes. The manual lists them.
#pragma once

#include "runtime/base/error.h"

namespace eshuf::codes {

inline constexpr ErrorCode kRefusedInput{ErrorKind::kInvalid, "refused_input"};  // By a named rule.
inline constexpr ErrorCode kNeverFits{ErrorKind::kInvalid, "never_fits"};
inline constexpr ErrorCode kVersionsDiffer{ErrorKind::kInvalid, "versions_differ"};

inline constexpr ErrorCode kNoDataset{ErrorKind::kNotFound, "no_dataset"};
inline constexpr ErrorCode kNoJob{ErrorKind::kNotFound, "no_job"};

inline constexpr ErrorCode kNotCommitted{ErrorKind::kConflict, "not_committed"};
inline constexpr ErrorCode kJobFailed{ErrorKind::kConflict, "job_failed"};
inline constexpr ErrorCode kJobCancelled{ErrorKind::kConflict, "job_cancelled"};
inline constexpr ErrorCode kDatasetDiffers{ErrorKind::kConflict, "dataset_differs"};
inline constexpr ErrorCode kDatasetWithheld{ErrorKind::kConflict, "dataset_withheld"};
inline constexpr ErrorCode kOutputNotEmpty{ErrorKind::kConflict, "output_not_empty"};
inline constexpr ErrorCode kTeamClosed{ErrorKind::kConflict, "team_closed"};
inline constexpr ErrorCode kRestoreUnfinished{ErrorKind::kConflict, "restore_unfinished"};
inline constexpr ErrorCode kMetadataLost{ErrorKind::kConflict, "metadata_lost"};

inline constexpr ErrorCode kBadToken{ErrorKind::kDenied, "bad_token"};
inline constexpr ErrorCode kReadOnly{ErrorKind::kDenied, "read_only"};
inline constexpr ErrorCode kNeedsAdmin{ErrorKind::kDenied, "needs_admin"};
inline constexpr ErrorCode kOutsideRoots{ErrorKind::kDenied, "outside_roots"};
inline constexpr ErrorCode kAddressExpired{ErrorKind::kDenied, "address_expired"};

inline constexpr ErrorCode kQuota{ErrorKind::kExhausted, "quota"};
inline constexpr ErrorCode kRateLimit{ErrorKind::kExhausted, "rate_limit"};
inline constexpr ErrorCode kNoRoom{ErrorKind::kExhausted, "no_room"};  // On a disk.

}  // namespace eshuf::codes
