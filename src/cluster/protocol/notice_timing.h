// The waits of a node that is about to stop, and keeps telling the coordinators so.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr Duration kNoticePatience = 3s;

// A coordinator follows the drain for this long after a notice.
inline constexpr Duration kNoticeRepeatedWithin = 10s;

// Coordinators and workers that have been silent for this long are taken to have been stopped. That
// outlasts a reboot, and the notice of a spot machine.
inline constexpr Duration kNoticeSilenceMax = 3min;

// So are coordinators whose hosts refuse all calls for longer than one takes to restart.
inline constexpr Duration kNoticeRefusalMax = 15s;

// Neither side gives up for one lost notice.
static_assert(2 * (kNoticePatience + kHeartbeatInterval) < kNoticeRepeatedWithin);
static_assert(kNoticeRepeatedWithin < kNoticeRefusalMax && kNoticeRefusalMax < kNoticeSilenceMax);

}  // namespace eshuf
