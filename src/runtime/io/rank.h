// The scale of TaskTraits::rank.
#pragma once

#include <cstdint>

#include "runtime/io/host.h"

namespace eshuf {

// The rank of a task that stands in line as if it had come at that moment.
inline uint64_t RankAt(Instant arrival) { return arrival.time_since_epoch().count(); }

}  // namespace eshuf
