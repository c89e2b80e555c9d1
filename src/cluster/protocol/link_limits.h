// What the healer and the workers must agree on to share links. See cluster/worker/link_share.h.
#pragma once

#include <cstddef>

#include "runtime/io/host.h"

namespace eshuf {

// So many last copies on one link make it their bottleneck. Fewer come from a slower one.
inline constexpr size_t kRescuesThatFillALink = 3;

// The healer repeats a pb::LinkNews this often, so that it soon lapses if the healer is gone.
inline constexpr Duration kLinkNewsPeriod = 2 * kHeartbeatInterval;
inline constexpr Duration kLinkNewsLasts = kLinkNewsPeriod + (2 * kPingTimeout);

}  // namespace eshuf
