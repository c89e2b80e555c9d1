// The waits of a node that is about to stop, and keeps telling the coordinators so.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr Duration kNoticePatience = 3s;

// A coordinator follows the drain for this long after a notice.
inline constexpr Duration kNoticeRepeatedWithin = 10s;

// Nodes that are stopped within this time are stopped at once. A metadata host stays for so long,
// so that it can tell the others.
inline constexpr Duration kStopSpread = 5s;

// It waits this long for its coordinator, which is restarted if it got the signal too.
inline constexpr Duration kOwnCoordinatorPatience = 15s;

// A node asks this often whether its workers are in maintenance.
inline constexpr Duration kMaintenanceNewsPeriod = 2s;

// Neither side gives up for one lost notice.
static_assert(2 * (kNoticePatience + kHeartbeatInterval) < kNoticeRepeatedWithin);

// Nodes hear of a maintenance that began just before the metadata hosts were stopped.
static_assert(2 * kMaintenanceNewsPeriod < kStopSpread);

}  // namespace eshuf
