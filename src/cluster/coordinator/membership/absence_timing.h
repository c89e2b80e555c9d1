// For how long a silent worker or healer is waited for, and the waits of jobs that depend on that.
#pragma once

#include "cluster/protocol/timing.h"
#include "runtime/io/host.h"

namespace eshuf {

// A silent worker's copies are made again elsewhere after this long. While jobs run, it is given
// longer for blobs that have copies to spare.
inline constexpr Duration kHealingGrace = 15s;
inline constexpr Duration kHealingGraceBesideJobs = 60s;

// A disk that stalls is given as long, or this long while most disks stall.
inline constexpr Duration kCommonDiskStallMax = 5min;

// A silent worker may only be restarting for this long.
inline constexpr Duration kRestartMax = 60s;

// After this long, a worker's silence is no longer a sign that the coordinator may be cut off. Its
// machine still counts for the copies that are owed.
inline constexpr Duration kAbsenceMax = 10min;

// A document is given up once its holders have been silent for this long. Another in its place may
// cut the epoch differently, which fails the reads that are under way.
inline constexpr Duration kDocumentGrace = 75s;

// One coordinator heals at a time. Its claim ends this long after it last renewed it, and the
// others try to take it over this often.
inline constexpr Duration kClaimLife = 6s;
inline constexpr Duration kClaimPause = 3s;

// A job fails once a document has been out of reach for the first of these, or once all workers
// have said for the second that they have none.
inline constexpr Duration kJobDocumentPatience = 120s;
inline constexpr Duration kJobSearchPatience = 30s;

// A job that gets nowhere for want of disk space gives way after this long at the latest.
inline constexpr Duration kRoomPatience = 20s;

// A worker has so long for each step of saying what it holds, unless a job waits for the answer.
inline constexpr Duration kSurveyStepPatience = 5s;

// A worker is missed, then replaced as a holder, and only then no longer expected.
static_assert(kDeadAfter < kHealingGrace && kHealingGrace <= kHealingGraceBesideJobs);
static_assert(kHealingGraceBesideJobs < kAbsenceMax && kRestartMax < kAbsenceMax);

// A document outwaits a restart, and a job outwaits that and a new coordinator's first grace.
static_assert(kRestartMax < kDocumentGrace && kDocumentGrace < kJobDocumentPatience);
static_assert(kJobSearchPatience > kHealingGrace);

}  // namespace eshuf
