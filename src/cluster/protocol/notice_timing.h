// The waits between `eshuf node` and the coordinators. See notice.proto.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

// A node waits this long for a coordinator's reply.
inline constexpr Duration kNodeCallPatience = 3s;

// A coordinator replies without the metadata after this long.
inline constexpr Duration kNoticeMetadataPatience = 1s;

// Two rounds of a node's calls. An older reply no longer counts, and `eshuf cluster stop` waits
// this long for a node.
inline constexpr Duration kNodeRoundsMax = 2 * (kNodeCallPatience + kHeartbeatInterval);

// A notice lapses after this long, since it may arrive after its node has restarted.
inline constexpr Duration kNoticeRepeatedWithin = 10s;

// A leaving metadata host waits this long for notices that were sent together with its own, and
// for a node to hear that its drain has ended.
inline constexpr Duration kNoticeSpread = 5s;

// A leaving metadata host stays for a silent node until the silence has lasted this long.
inline constexpr Duration kNodeSilenceMax = 30s;

// SIGTERM is a plain stop for this long after `eshuf cluster stop`.
inline constexpr Duration kPlainStopWithin = 10min;

// One lost call ends no notice, and no reply outlasts the notice that it answers.
static_assert(kNodeRoundsMax < kNoticeRepeatedWithin);

static_assert(kNoticeMetadataPatience < kNodeCallPatience);
static_assert(kNodeCallPatience + kHeartbeatInterval < kNoticeSpread);

}  // namespace eshuf
