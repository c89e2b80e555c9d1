// The waits of a node that is about to stop, and keeps telling the coordinators so.
#pragma once

#include "cluster/protocol/limits.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr Duration kNoticePatience = 3s;

// A coordinator then answers without the metadata, since other hosts may have stopped already.
inline constexpr Duration kNoticeMetadataPatience = 1s;

// A notice lapses after this long, since it may arrive after its node has restarted.
inline constexpr Duration kNoticeRepeatedWithin = 10s;

// From a question until the next has been answered or has failed, unless the node is paused.
inline constexpr Duration kWordAgeMax = 2 * (kNoticePatience + kHeartbeatInterval);

// Nodes that are stopped within this time are stopped at once. A metadata host stays for so long,
// unless all have been told to stop.
inline constexpr Duration kStopSpread = 5s;

// It waits this long for its coordinator, which is restarted if it got the signal too.
inline constexpr Duration kOwnCoordinatorPatience = 15s;

// Metadata hosts that were not stopped at once with a node may only be restarting for this long.
inline constexpr Duration kHostRestartMax = 60s;

// A worker or host that has not said that it stops stays, until it has been silent for this long.
inline constexpr Duration kStayerSilenceMax = 30s;

// A host that does not drain stays at most this long for a coordinator that lacks the register.
inline constexpr Duration kFarewellMax = kStayerSilenceMax + (2 * kStopSpread);

// A node that reaches a coordinator has its news within this time.
inline constexpr Duration kNodesHearWithin = 2 * kHeartbeatInterval;

// Neither side gives up for one lost notice, and no word outlasts the notice that it answers.
static_assert(kWordAgeMax < kNoticeRepeatedWithin);

static_assert(kNoticeMetadataPatience < kNoticePatience);

// A node that keeps asking is not left without a farewell.
static_assert(kNoticePatience + kHeartbeatInterval < kStopSpread);

}  // namespace eshuf
