// How long etcd is waited for.
#pragma once

#include "runtime/io/host.h"

namespace eshuf {

// An election starts within twice this of the leader's silence.
inline constexpr FixedDuration kEtcdElectionTimeout = 1300ms;
static_assert(kEtcdCallTimeout > 3 * kEtcdElectionTimeout);

// Before a read is also sent to members other than the usual ones, at the least.
inline constexpr Duration kEtcdHeadStart = 3 * kPingTimeout / 10;

// Before a member that has failed a call is asked again.
inline constexpr Duration kEtcdRetryPause = kPauseBeforeRetry / 4;

// For a question to one member about itself, which may well be down.
inline constexpr Duration kEtcdProbeTimeout = 3 * kPingTimeout / 2;

}  // namespace eshuf
