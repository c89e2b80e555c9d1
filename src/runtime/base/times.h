// The base times, from which all other waits are derived. None of them affects a result: they
// decide how soon a fault is noticed, and for how long it is borne. scripts/check_times.py refuses
// literal durations elsewhere.
#pragma once

#include <chrono>

namespace eshuf {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Duration = std::chrono::nanoseconds;

// Marks a time that follows from no base, and may therefore be a literal: a fact of the outside
// world, the measured cost of some work, or a figure that the manual promises.
using FixedDuration = Duration;

// Noticing faults.

// A worker reports this often. Whatever waits for news of workers counts in heartbeats.
inline constexpr Duration kHeartbeatInterval = 500ms;

// Covers one lost packet, and a busy machine's scheduler. Late work is also tried elsewhere.
inline constexpr Duration kLateMargin = 250ms;

// A worker that has been silent for this long is taken for dead. Jobs then go on without it, and
// the healer's grace is a multiple.
inline constexpr Duration kDeadAfter = 2500ms;

// A coordinator's jobs go to the others this long after it last renewed its lease. Workers keep
// their tasks through that.
inline constexpr Duration kCoordinatorLease = 4s;

// A disk stalls once its test has taken this long. Calls that need a disk count in this.
inline constexpr std::chrono::seconds kDiskTestMax = 10s;

// Giving up a call.

// For a question that a process answers from its memory.
inline constexpr Duration kPingTimeout = 1s;

// For a call to etcd. It outlasts an election.
inline constexpr Duration kEtcdCallTimeout = 4s;

// For an ordinary call, whose server may need its disk or etcd.
inline constexpr Duration kCallTimeout = 5s;

// Bearing faults.

// A link, holder or source that has failed is avoided for about this long.
inline constexpr Duration kFaultMemory = 30s;

// A silent process may only be restarting for this long, so what it alone has is waited for.
inline constexpr Duration kRestartMax = 60s;

// Work outlasts a fault of this length, and so do the uploads and documents that it needs.
inline constexpr Duration kOutageTolerated = 120s;

// A load, read or export fails after this long without progress. It is kOutageTolerated, unless a
// test scales it down by setting ESHUF_TEST_OUTAGE_PERCENT.
Duration OutageTolerated();

// Looking again.

// For a change that a job or a user is waiting for.
inline constexpr Duration kFastPoll = 100ms;

// For a change that is less urgent, or costs calls to look for.
inline constexpr Duration kSlowPoll = 1s;

// For housekeeping that nobody waits for, and the life of what it caches.
inline constexpr Duration kUpkeepPeriod = 5s;

// Times that many subjects share.

// For a small read that another server could answer, or that the caller can do without.
inline constexpr Duration kLookupTimeout = 2 * kPingTimeout;

// For a large request, or a transfer in which no byte moves.
inline constexpr Duration kTransferTimeout = 3 * kCallTimeout;

// The wait before trying again what has failed.
inline constexpr Duration kPauseBeforeRetry = 2 * kFastPoll;

// A command says what it is waiting for after this long.
inline constexpr FixedDuration kDelayWorthTelling = 3s;

// Between two checks of all that a disk holds, much of which nothing else reads.
inline constexpr FixedDuration kScrubPeriod = 6h;

// A worker is late long before it is dead, and several lost heartbeats do not kill it.
static_assert(kLateMargin < kHeartbeatInterval && 4 * kHeartbeatInterval < kDeadAfter);

// A caller outwaits the calls that its server makes.
static_assert(kLookupTimeout < kEtcdCallTimeout && kEtcdCallTimeout < kCallTimeout);

// A transfer outlasts a disk that does not yet count as stalled.
static_assert(kDiskTestMax < kTransferTimeout);

// A fault is remembered for longer than it takes to find.
static_assert(kDeadAfter < kFaultMemory && kTransferTimeout < kFaultMemory);

// A user's work outlasts a restart, and a change of coordinator after it.
static_assert(kRestartMax + kCoordinatorLease + kTransferTimeout < kOutageTolerated);

static_assert(kFastPoll < kLateMargin && kFastPoll < kSlowPoll && kSlowPoll < kUpkeepPeriod);

}  // namespace eshuf
