// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and workers may. Nothing waits for a number of
// workers: their lists only spare the administrator from giving back what was withdrawn.
//
// A grant is a share or a root. A record's `grants` give each a random id, and one that is not
// listed has the id 0. A team's `grants` also keep the earlier roots that its present ones hold,
// since those have not ended. When a restore ends a root, the earlier roots under it that have not
// ended become the team's again.
//
// The lists hold the hashes of revoked tokens, and the SHA-256 of a text for each of these events.
// The texts are part of the stored format.
// - A grant ends: `share:ID:GRANT_ID:TEAM` or `root:TEAM:GRANT_ID:ROOT`.
// - A token is kept past its maker: `maker-of:HASH`, and `limit-of:HASH` if it thereby gets all
//   the time that was asked for.
// - A token is revoked with `--keep-made` or by `team confirm`, so that its jobs go on:
//   `jobs-of:TOKEN_ID`.
// - A failed or cancelled job is removed: `end-of:ID`.
// - A committed job loses its token or a share, so that a restore lets it run again:
//   `commit-of:ID`.
// - A withdrawal fails a job from a backup: `denial-of:ID`.
// - A further token submits an unfinished job: `submitters-of:ID`. Its first 16 digits are dropped,
//   and the token's id is appended.
// - The upgrade gives a root of 0.2.0 its real path: `resolved:TEAM:ROOT:REAL_PATH`.
// - A team is removed: `team-end:TEAM:ID`, where ID is that of its record.
// - A drain begins or ends: `drain:WORKER_ID:N`, with N counting from 0 in decimal. A restore
//   drains the workers that have an odd number of those, and undrains the others that have any.
// - A dataset is removed: `removal:ID:N`, where N is its record's `times_kept`. A record whose hash
//   is revoked becomes `withheld`. Keeping or removing it then first raises N to the next number
//   that is not revoked.
#pragma once

#include <set>

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// Exchanges the lists with the live workers, for a few seconds at most. It never throws.
Task<> ShareRevocations(CoordinatorContext& coordinator);

// Exchanges them however long it takes. Then the catalog has applied, and its TokenTable has, all
// that the returned workers know.
Task<std::set<WorkerId>> GatherRevocations(CoordinatorContext& coordinator);

// Exchanges the lists with each worker that starts, or has missed one, until cancelled.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
