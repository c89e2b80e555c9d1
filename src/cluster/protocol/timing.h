// What "late" means, and the waits between coordinators and workers that depend on each other.
// None of them affects a result: they only decide how soon work is tried elsewhere.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

// The one rule for heartbeats, pulls and tasks. `usual` is what their like take just now, so a
// cluster that is busy all over has nothing late.
constexpr Duration LateAfter(Duration usual) { return (usual * 3 / 2) + kLateMargin; }

// A worker's silence is compared with that of the others, but with no less than this.
inline constexpr Duration kUsualSilenceMin = 7 * kHeartbeatInterval / 10;

// A worker holds a driver's question about its tasks for this long, unless it has news.
inline constexpr Duration kStatusWait = 4 * kHeartbeatInterval / 5;

// Even while it gathers its news, it answers once a task has got more waves than this.
inline constexpr size_t kWavesUnreportedMax = 1;

// How often a puller notes its late pulls, and a driver looks for what is late.
inline constexpr Duration kReviewInterval = kFastPoll;

// A worker measures its free space this often, so a heartbeat's figure is no older.
inline constexpr Duration kDiskSpacePeriod = kHeartbeatInterval / 2;

// A source holds a pull of runs that are not made yet for this long.
inline constexpr Duration kRunWait = 2 * kDeadAfter / 5;

// A source says this often that a job's pull or copy still waits for the healer's copies.
inline constexpr Duration kYieldNoticePeriod = kHeartbeatInterval;

// Each end of a pull gives it up once no byte has moved for this long.
inline constexpr Duration kPullTimeout = kTransferTimeout;

// A driver gives up a call to a worker after this long, and asks at least this often.
inline constexpr Duration kTaskCallTimeout = 3 * kPingTimeout;
inline constexpr Duration kTaskPauseMax = kSlowPoll;

// A job keeps off a worker for this long after a task has failed there.
inline constexpr Duration kRestAfterFailure = kDeadAfter + kHeartbeatInterval;

// A worker drops a task, or a job's runs, when it has not heard of them for this long.
inline constexpr Duration kTaskIdleMax = 5 * kCoordinatorLease / 2;
inline constexpr Duration kJobIdleMax = 2 * kTaskIdleMax;
inline constexpr Duration kKeepAliveInterval = kJobIdleMax / 5;

// A worker that is well is never late with its heartbeat or its answer.
static_assert(LateAfter(kUsualSilenceMin) >= kHeartbeatInterval + kLateMargin);
static_assert(kStatusWait < kHeartbeatInterval && kReviewInterval < kLateMargin);

// A source that holds a pull does not seem cut off.
static_assert(LateAfter(kRunWait) < kDeadAfter);

// A dead worker is not tried again before it is missed.
static_assert(kRestAfterFailure > kDeadAfter);

// A task outlasts a pause and two lost calls, and a job its tasks and three lost reminders.
static_assert(kTaskIdleMax > kTaskPauseMax + (2 * kTaskCallTimeout));
static_assert(kJobIdleMax > kTaskIdleMax && kJobIdleMax > 4 * kKeepAliveInterval);

}  // namespace eshuf
