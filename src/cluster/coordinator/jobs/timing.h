// The waits by which coordinators notice that one of them is gone, and share out the jobs.
#pragma once

#include "cluster/protocol/timing.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr Duration kLeaseRenewalPeriod = kCoordinatorLease / 10;

// A coordinator's jobs go to the others before its lease ends if it fails this many probes in a
// row. The first failure may be that of an old connection, or of a pause of the prober's own.
inline constexpr int kFailuresOfTheDead = 2;
inline constexpr Duration kProbePeriod = kCoordinatorLease / 16;

// A coordinator that has just come onto the board takes no job over for this long. If all were away
// together, the others are about to come back too.
inline constexpr Duration kNewcomerWait = 3 * kLeaseRenewalPeriod;

// How often a coordinator reads the board of unfinished jobs.
inline constexpr Duration kBoardPeriod = kSlowPoll / 4;

// A coordinator that cannot read the board does not learn that its jobs were removed or taken over,
// and would keep their runs on the disks. So it stops them, and takes up again those that are left.
inline constexpr Duration kBlindDrivingMax = 3 * kRestartMax / 4;

// Several lost renewals do not cost a lease, and probes find the dead before their leases end.
static_assert(kCoordinatorLease >= 4 * kLeaseRenewalPeriod);
static_assert(kFailuresOfTheDead * (kPingTimeout + kProbePeriod) < kCoordinatorLease);

// A job is taken over before its workers drop its tasks, and before its old driver stops.
static_assert(kCoordinatorLease + kBoardPeriod < kTaskIdleMax);
static_assert(kCoordinatorLease + kBoardPeriod < kBlindDrivingMax);

}  // namespace eshuf
