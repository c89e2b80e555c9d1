// The waits between `eshuf node` and the coordinators. See notice.proto.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

// A node waits this long for a coordinator's reply.
inline constexpr Duration kNodeCallTimeout = 3 * kPingTimeout;

// A node that neither leaves nor has heard of a stop calls this seldom. At the rate of heartbeats,
// these calls would be half of all that an idle coordinator gets.
inline constexpr Duration kQuietNodeInterval = 4 * kHeartbeatInterval;

// A coordinator replies without the metadata after this long.
inline constexpr Duration kNoticeMetadataTimeout = kNodeCallTimeout / 3;

// Two rounds of a node's calls. An older reply no longer counts, and `eshuf cluster stop` waits
// this long for a node.
inline constexpr Duration kNodeRoundsMax = 2 * (kNodeCallTimeout + kHeartbeatInterval);

// A notice lapses after this long, since it may arrive after its node has restarted.
inline constexpr Duration kNoticeRepeatedWithin = kNodeRoundsMax + kNodeCallTimeout;

// A leaving metadata host waits this long for notices that were sent together with its own, and
// for a node to hear that its drain has ended.
inline constexpr Duration kNoticeSpread = kNodeCallTimeout + kQuietNodeInterval;

// A leaving metadata host stays for a silent node until the silence has lasted this long.
inline constexpr Duration kNodeSilenceMax = kRestartMax / 2;

// SIGTERM is a plain stop for this long after `eshuf cluster stop`.
inline constexpr FixedDuration kPlainStopWithin = 10min;

// One lost call ends no notice, and no reply outlasts the notice that it answers.
static_assert(kNodeRoundsMax < kNoticeRepeatedWithin);

// A quiet node confirms a stop in time, although one call is lost.
static_assert(kQuietNodeInterval + kNodeCallTimeout + (2 * kHeartbeatInterval) < kNodeRoundsMax);

static_assert(kNoticeMetadataTimeout < kNodeCallTimeout);
static_assert(kNodeCallTimeout + kHeartbeatInterval < kNoticeSpread);

}  // namespace eshuf
