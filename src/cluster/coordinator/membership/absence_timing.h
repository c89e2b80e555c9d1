// For how long a silent worker or healer is waited for, and the waits of jobs that depend on that.
#pragma once

#include "cluster/protocol/timing.h"
#include "runtime/io/host.h"

namespace eshuf {

// A silent worker's copies are made again elsewhere after this long. While jobs run, it is given
// longer for blobs that have copies to spare.
inline constexpr Duration kHealingGrace = 6 * kDeadAfter;
inline constexpr Duration kHealingGraceBesideJobs = kRestartMax;

// A disk that stalls is given as long, or this long while most disks stall.
inline constexpr Duration kCommonDiskStallMax = 30 * kDiskTestMax;

// After this long, a worker's silence is no longer a sign that the coordinator may be cut off. Its
// machine still counts for the copies that are owed.
inline constexpr Duration kAbsenceMax = 10 * kRestartMax;

// A document is given up once its holders have been silent for this long. Another in its place may
// cut the epoch differently, which fails the reads that are under way.
inline constexpr Duration kDocumentGrace = kRestartMax + kHealingGrace;

// One coordinator heals at a time. Its claim ends this long after it last renewed it, and the
// others try to take it over this often.
inline constexpr Duration kClaimLife = 3 * kCoordinatorLease / 2;
inline constexpr Duration kClaimPause = kClaimLife / 2;

// A job fails once a document has been out of reach for the first of these, or once all workers
// have said for the second that they have none.
inline constexpr Duration kJobDocumentTimeout = kOutageTolerated;
inline constexpr Duration kJobSearchTimeout = 2 * kHealingGrace;

// A job that gets nowhere for want of disk space gives way after this long at the latest.
inline constexpr Duration kRoomTimeout = 4 * kUpkeepPeriod;

// A worker is missed, then replaced as a holder, and only then no longer expected.
static_assert(kDeadAfter < kHealingGrace && kHealingGrace <= kHealingGraceBesideJobs);
static_assert(kHealingGraceBesideJobs < kAbsenceMax && kRestartMax < kAbsenceMax);

// A document outwaits a restart, and a job outwaits that and a new coordinator's first grace.
static_assert(kRestartMax < kDocumentGrace && kDocumentGrace < kJobDocumentTimeout);
static_assert(kJobSearchTimeout > kHealingGrace);

}  // namespace eshuf
