// Where everything is kept in the metadata store. Ids are written as by IdText.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/coordinator/catalog/records.h"

namespace eshuf::keys {

inline constexpr std::string_view kAll = "catalog/";
inline constexpr std::string_view kCluster = "catalog/cluster";  // Its id

// All that a Census needs is under one prefix, so that one listing shows it at one moment.
inline constexpr std::string_view kOwners = "catalog/owner/";
inline constexpr std::string_view kLive = "catalog/owner/live/";       // ID
inline constexpr std::string_view kIssuers = "catalog/owner/issuer/";  // FIRST ID: the next id
inline constexpr std::string_view kRestored =
    "catalog/owner/restored/";                               // As an issuer, but closed
inline constexpr std::string_view kFreed = "catalog/freed";  // Changes when an owner is finished

inline constexpr std::string_view kDatasets = "catalog/dataset/";  // ID: a DatasetRecord
inline constexpr std::string_view kHeaders = "catalog/header/";    // ID: see header_apart
inline constexpr std::string_view kNames = "catalog/name/";        // TEAM/NAME: a dataset's id
inline constexpr std::string_view kParts = "catalog/part/";        // ID/INDEX: a PartRecord
inline constexpr std::string_view kUploads = "catalog/upload/";    // ID, until a part is recorded
inline constexpr std::string_view kLoads = "catalog/load/";        // ID/INDEX/RUN: the bytes sent
inline constexpr std::string_view kDictionaries = "catalog/dictionary/";  // ID, until it is ready
inline constexpr std::string_view kUses = "catalog/use/";                 // DATASET/JOB
inline constexpr std::string_view kRemoved = "catalog/removed/";  // DATASET, until it is released

inline constexpr std::string_view kJobs = "catalog/job/";             // TEAM/ID: a JobRecord
inline constexpr std::string_view kJobTeams = "catalog/job-team/";    // ID: its team
inline constexpr std::string_view kRequests = "catalog/request/";     // HASH: a job's id
inline constexpr std::string_view kSeries = "catalog/series/";        // HASH/ID: its series_rank
inline constexpr std::string_view kExpiries = "catalog/expiry/";      // ID: its Unix time
inline constexpr std::string_view kLists = "catalog/list/";           // TEAM/PIECE: see lists.h
inline constexpr std::string_view kListMarks = "catalog/list-mark/";  // TEAM/PIECE: its size

// All that scheduling needs is under one prefix, which does not grow with the jobs that have ended.
inline constexpr std::string_view kBoard = "catalog/board/";
inline constexpr std::string_view kActive = "catalog/board/job/";  // ID: a JobRecord, in brief
inline constexpr std::string_view kCoordinators = "catalog/board/coordinator/";  // RUN, on a lease
inline constexpr std::string_view kDraining = "catalog/board/draining/";         // WORKER
inline constexpr std::string_view kMaintenance = "catalog/board/maintenance/";   // WORKER: its end
inline constexpr std::string_view kClosed = "catalog/board/closed/";  // TEAM: see closed_teams.h
inline constexpr std::string_view kAdmission = "catalog/board/admission";  // At each large start

inline constexpr std::string_view kTeams = "catalog/team/";          // NAME: a TeamRecord
inline constexpr std::string_view kTokens = "catalog/token/";        // SHA-256: a TokenRecord
inline constexpr std::string_view kQuotas = "catalog/quota/";        // TEAM, at each checked growth
inline constexpr std::string_view kRestoring = "catalog/restoring";  // The backup's checksum

// Only in backups, and during a restore: the pb::Register of the cluster's workers.
inline constexpr std::string_view kWorkersAtBackup = "catalog/workers";
inline constexpr std::string_view kRetiredAtBackup = "catalog/retired";  // See retired_workers.h

// These are outside the catalog, and so not in backups.
inline constexpr std::string_view kLastRestore = "restore/last";  // The checksum, once it has ended
inline constexpr std::string_view kRestoreTime = "restore/time";  // Of that end, in Unix seconds
inline constexpr std::string_view kRestoredWhole = "restore/whole";  // It takes no more entries
inline constexpr std::string_view kCleared = "restore/cleared";      // See heal/newer_data.h
inline constexpr std::string_view kPieces = "restore/piece/";  // KEY/INDEX: part of a wide value
inline constexpr std::string_view kBackups = "backup/";        // RANDOM, while a long one is taken
inline constexpr std::string_view kDeleted = "deleted/";       // SLOT: the key of a deleted record
inline constexpr std::string_view kDueSeries = "due-series/";  // JOB: see due_series.h
inline constexpr std::string_view kAttempts = "attempt/";      // TEAM/REQUEST: its latest attempt
inline constexpr std::string_view kEarlyDrains = "restore/drain/";    // WORKER: see drain_marks.h
inline constexpr std::string_view kForcedStarts = "restore/forced/";  // ID: it has closed the teams
inline constexpr std::string_view kRootsSet = "roots-set";  // Changes when a team's roots are set

inline std::string Of(std::string_view prefix, std::string_view name = "") {
  return std::string(prefix).append(name);
}
inline std::string Of(std::string_view prefix, uint64_t id) { return Of(prefix, IdText(id)); }

// The prefix of all keys in one group.
template <typename Group>
std::string Under(std::string_view prefix, const Group& group) {
  return Of(prefix, group) + '/';
}

template <typename Group, typename Name>
std::string Of(std::string_view prefix, const Group& group, const Name& name) {
  return Of(Under(prefix, group), name);
}

}  // namespace eshuf::keys
