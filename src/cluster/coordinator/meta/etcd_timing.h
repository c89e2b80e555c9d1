// How long etcd is waited for.
#pragma once

#include "runtime/io/host.h"

namespace eshuf {

// For a call to the store. It outlasts an election.
inline constexpr Duration kEtcdCallPatience = 4s;

// Before a read is also sent to members other than the usual ones, at the least.
inline constexpr Duration kEtcdHeadStart = 300ms;

// Before a member that has failed a call is asked again.
inline constexpr Duration kEtcdRetryPause = 50ms;

// For a question to one member about itself, which may well be down.
inline constexpr Duration kEtcdProbePatience = 1500ms;

}  // namespace eshuf
