// Where everything is kept in the metadata store. This is part of the stored format: see
// docs/internals/stored-formats.md for how it may change.
//
// Each comment gives the rest of the key in capitals, and then the value. Ids, and numbers under
// catalog/, are written as by IdText. A "...Record" is a message of catalog.proto.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/coordinator/catalog/records.h"

namespace eshuf::keys {

inline constexpr std::string_view kAll = "catalog/";
// From format 7: the cluster's id, written once the metadata has been used or restored. Before it
// stand the ids of the clusters that it has taken over from, each followed by `/`.
inline constexpr std::string_view kCluster = "catalog/cluster";

// All that a Census needs is under this prefix, so that one listing shows it at one moment.
inline constexpr std::string_view kOwners = "catalog/owner/";
// ID: empty. This owner's blobs are needed.
inline constexpr std::string_view kLive = "catalog/owner/live/";
// FIRST: the next id to give out, of the 2^24 that begin at FIRST.
inline constexpr std::string_view kIssuers = "catalog/owner/issuer/";
// FIRST: the same from a backup, a rollback or `eshuf orphans --remove`. No more are given out.
inline constexpr std::string_view kRestored = "catalog/owner/restored/";
// Empty, and written whenever an owner is finished.
inline constexpr std::string_view kFreed = "catalog/freed";

// ID: a DatasetRecord, which points to the document once it is ready. Until then its `tally` sums
// up the parts, and is ignored unless it counts as many as there are. From format 3 it also has the
// fingerprint, the cluster's --copies at the load, and whether it has a source or is a cache. Its
// version is 3 with `header_apart`, and 5 if it is `withheld`.
inline constexpr std::string_view kDatasets = "catalog/dataset/";
// ID: from format 3, the header of the dataset's format, if that has more than 8 KiB. The record
// then has `header_apart` instead.
inline constexpr std::string_view kHeaders = "catalog/header/";
// TEAM/NAME: that dataset's id.
inline constexpr std::string_view kNames = "catalog/name/";
// ID/INDEX: a PartRecord. Its `fingerprint` is a PartSummary: the format, the digest, and whether
// the part is in place or a cache.
inline constexpr std::string_view kParts = "catalog/part/";
// ID: the id of the latest run of a load in one part, or zeros. A load that has no whole part yet
// writes it again and again.
inline constexpr std::string_view kUploads = "catalog/upload/";
// ID/INDEX/RUN: the bytes that a running load has sent, or under a quota reserved. RUN is all `f`
// for a load that has stopped and may be resumed.
inline constexpr std::string_view kLoads = "catalog/load/";
// ID: the dictionary that the parts of an upload share, until it is ready.
inline constexpr std::string_view kDictionaries = "catalog/dictionary/";
// DATASET/JOB: empty. The job keeps the dataset's blobs.
inline constexpr std::string_view kUses = "catalog/use/";
// DATASET: empty. The dataset was removed, and is deleted with the last job that uses it.
inline constexpr std::string_view kRemoved = "catalog/removed/";

// TEAM/ID: a JobRecord. A job is committed by the write that points this to its Epoch. Its version
// is 2 with a mixture, 3 with starts or a holdout by content, 5 with exclusions or stops, and 7
// with a holdout by a column. `token_bytes` is 0 unless its records are token documents. With
// --after it has a hash of its request, and the ids of the jobs before it. It notes the recoding
// with which it began, and once committed, whether a dataset of it has a source. It may have the
// hint `for_export`, which a reader can ignore.
inline constexpr std::string_view kJobs = "catalog/job/";
// ID: the job's team.
inline constexpr std::string_view kJobTeams = "catalog/job-team/";
// HASH: the id of the job for that team, datasets, mixture, seed, epoch, shards, retention and
// choice of spares.
inline constexpr std::string_view kRequests = "catalog/request/";
// HASH/ID: the `series_rank` of a job with --keep-last, which is its order of submission among
// those of that team and run. From format 7 a job's record has its `run`, by default "auto:" and a
// hash from jobs/run_name.cc. For an earlier job, HASH is of the team, datasets, mixture and seed.
// Before format 3 it left out the mixture and the seed, and a coordinator moves those keys.
inline constexpr std::string_view kSeries = "catalog/series/";
// ID: when the job is removed, in Unix seconds, or 2^63 - 1 until that is set.
inline constexpr std::string_view kExpiries = "catalog/expiry/";
// TEAM/PIECE: from format 5, up to 256 KiB of a job's long lists of excluded records, or a part
// that a client has sent ahead. PIECE is the first 16 bytes of its SHA-256, in hex. A job's
// `list_pieces`, end to end, are a PackedSets of records/order/mixture.proto, by the lists' hashes.
// A set has, for each group of eight numbers with a member, a LEB128 of the empty groups before it
// and a byte of bits, the lowest first.
inline constexpr std::string_view kLists = "catalog/list/";
// TEAM/PIECE: the bytes that the piece counts for. A piece is deleted once no job has it, and this
// key has not been written for five minutes.
inline constexpr std::string_view kListMarks = "catalog/list-mark/";

// All that scheduling needs is under this prefix, which does not grow with the jobs that have
// ended.
inline constexpr std::string_view kBoard = "catalog/board/";
// ID: a queued or running job's JobRecord, in brief.
inline constexpr std::string_view kActive = "catalog/board/job/";
// RUN: a CoordinatorRecord, on a lease. Its version 3 keeps coordinators up to 0.5.0 from reading
// the board. An empty one for the run 0 has no lease, so that this lasts.
inline constexpr std::string_view kCoordinators = "catalog/board/coordinator/";
// WORKER: the name that the worker had when it was drained. Before format 3 the key ended with that
// name and the value was empty. A coordinator converts those once it hears the worker.
inline constexpr std::string_view kDraining = "catalog/board/draining/";
// WORKER: the Unix time at which its maintenance ends, in 16 hex digits.
inline constexpr std::string_view kMaintenance = "catalog/board/maintenance/";
// TEAM: from format 7, empty. The team awaits `team confirm`. Its tokens, shares and roots stay in
// their records, and do not count. See closed_teams.h.
inline constexpr std::string_view kClosed = "catalog/board/closed/";
// Written whenever jobs start that must not start beside another coordinator's. Its value is an id
// that means nothing.
inline constexpr std::string_view kAdmission = "catalog/board/admission";

// NAME: a TeamRecord.
inline constexpr std::string_view kTeams = "catalog/team/";
// HASH: a TokenRecord, by the token's SHA-256. A record without a team is that of a revoked token
// or an ended grant. A token is also void if its `maker` is the hash of one that is revoked, or has
// no record.
inline constexpr std::string_view kTokens = "catalog/token/";
// TEAM: written whenever a team is changed, or one with a quota grows. It is empty, or holds the
// last Unix second for which its count is good, and its bytes and jobs, in decimal with spaces.
inline constexpr std::string_view kQuotas = "catalog/quota/";
// The checksum of a backup that is partly restored, or empty while the restore begins. It shuts the
// catalog.
inline constexpr std::string_view kRestoring = "catalog/restoring";

// Only in backups, and during a restore: the pb::Registry of the cluster's workers.
inline constexpr std::string_view kWorkersAtBackup = "catalog/workers";
// Likewise: see retired_workers.h.
inline constexpr std::string_view kRetiredAtBackup = "catalog/retired";

// The keys from here on are outside the catalog, and so not in backups.

// The checksum of the backup that was last restored, or "afresh".
inline constexpr std::string_view kLastRestore = "restore/last";
// When that restore ended, in decimal Unix seconds.
inline constexpr std::string_view kRestoreTime = "restore/time";
// Empty. The unfinished restore has all its entries and takes no more, since it goes on to remove
// the jobs that had ended.
inline constexpr std::string_view kRestoredWhole = "restore/whole";
// A JSON list of the ids of workers that hold nothing newer than the restored backup, or whose
// newer data was given up. See heal/newer_data.h.
inline constexpr std::string_view kCleared = "restore/cleared";
// KEY/INDEX: during a restore, a piece of a value that is too wide for one request, until that
// value is stored.
inline constexpr std::string_view kPieces = "restore/piece/";
// WORKER: "drain", or empty for a drain's end. It is the last that was given since any restore,
// and is numbered again once the workers' marks have come. See drain_marks.h.
inline constexpr std::string_view kEarlyDrains = "restore/drain/";
// ID: from format 7, empty. The forced start or rollback with this id has closed the teams.
inline constexpr std::string_view kLosses = "restore/forced/";
// A pb::History of restore/history.proto. Without it, the generation is 0 and has no milestone.
inline constexpr std::string_view kHistory = "restore/history";
// RANDOM: empty, on a lease. A long backup needs etcd's history.
inline constexpr std::string_view kBackups = "backup/";
// SLOT: the key of the job or dataset whose record was last deleted in that one of 1,024 slots. It
// is only a hint for the coordinators' copies.
inline constexpr std::string_view kDeleted = "deleted/";
// JOB: from format 7, the prefix of that committed job's series keys, until --keep-last has been
// applied to them.
inline constexpr std::string_view kDueSeries = "due-series/";
// TEAM/REQUEST: the number of the latest attempt of a repeated request, or the answer in JSON of
// one that must not act again. In place of a new token it has a random seed, from which the token
// follows only with the secret.
inline constexpr std::string_view kAttempts = "attempt/";
// Empty, and written whenever a team's roots are set.
inline constexpr std::string_view kRootsSet = "roots-set";
// TEAM/NAME: who has that lease, or empty. See leases.h.
inline constexpr std::string_view kLeaseHolders = "lease/holder/";
// TEAM/NAME: "brief" or empty, and written at each renewal.
inline constexpr std::string_view kLeaseSigns = "lease/sign/";

// These keys are defined beside the code that uses them:
// - catalog/slot/TEAM/NUMBER: from format 3, the id of the job that last took this one of the 1,000
//   slots of a team without --max-jobs. The slot is free unless that job is queued or running. A
//   job that took one has `holds_slot`.
// - event/TEAM/KIND/ORDER: an EventRecord of the audit trail. ORDER sorts the newest first: the
//   inverted Unix time, an inverted counter and a random id.
// - trail/TEAM/KIND: empty, and written with each of those events.
// - fleet/workers-3: a pb::Registry. It has the id, name, machine, rack, and marks of the host,
//   kernel and network of each worker, the silent ones that it may replace, and from format 7
//   whether it had notice when it was last heard; and the latest 1,024 ids that were struck off.
//   After an upgrade from 0.2.0 it has an entry "unheard-N" for each counted machine that has not
//   been heard.
// - fleet/machines-1: before format 3, the number of machines. It is read only while there is no
//   registry.
// - fleet/witnesses, fleet/backed-up, fleet/no-backup: only 0.5.0 used them.
// - healing/healer: empty, on the lease of the coordinator that heals.
// - healing/gate: empty, and written to check that a deletion may go ahead.
// - healing/offer: while the healer misses some machines, how many it hears, in decimal. A
//   coordinator that hears more deletes this to take over.
// - healing/rebuild/KIND/ID, healing/source/ID: empty, on the lease of whoever rebuilds that epoch
//   or reads that dataset's source.
// - healing/room: a pb::RoomAccount. Without it, all epochs count as if their holders were unknown.
// - healing/report: the JSON of GET /v1/healing, as version 2. In place of `drained` and
//   `draining`, `drains` has for each worker's id the `revision` of its key and what it
//   `waits_for`. In place of `current`, the report and each drain have the `situation` in which
//   they were found: a hash of the healer's claim, the restores and the live workers, or null. For
//   a drain, only its own worker counts. `copies` and `racks` are what datasets were owed then.
//   `dispensable` has the ids of silent workers that no data needs, and holds while `term`, a hash
//   of the claim and the restores, is the same.
// - One zero byte: the outcome of the latest transaction, for a majority of etcd's members to
//   confirm. The value is a random id, and "+" if it was applied or "-" if not.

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
