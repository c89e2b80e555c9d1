// The waits of a node that is about to stop, and keeps telling the coordinators so.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr Duration kNoticePatience = 3s;

// A coordinator follows the drain for this long after a notice.
inline constexpr Duration kNoticeRepeatedWithin = 10s;

// The node stops if no coordinator has answered for longer than one takes to restart.
inline constexpr Duration kNoticeSilenceMax = 15s;

// Neither side gives up for one lost notice.
static_assert(2 * (kNoticePatience + kHeartbeatInterval) < kNoticeRepeatedWithin);
static_assert(kNoticeRepeatedWithin < kNoticeSilenceMax);

}  // namespace eshuf
