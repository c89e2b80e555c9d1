// How long etcd is waited for.
#pragma once

#include "runtime/io/host.h"

namespace eshuf {

// An election starts within twice this of the leader's silence.
inline constexpr Duration kEtcdElectionTimeout = 1300ms;

// For a call to the store. It outlasts an election.
inline constexpr Duration kEtcdCallPatience = 4s;
static_assert(kEtcdCallPatience > 3 * kEtcdElectionTimeout);

// Before a read is also sent to members other than the usual ones, at the least.
inline constexpr Duration kEtcdHeadStart = 300ms;

// Before a member that has failed a call is asked again.
inline constexpr Duration kEtcdRetryPause = 50ms;

// For a question to one member about itself, which may well be down.
inline constexpr Duration kEtcdProbePatience = 1500ms;

}  // namespace eshuf
