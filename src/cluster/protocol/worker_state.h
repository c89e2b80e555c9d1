// What a worker has shown holds only for as long as it is in the same state.
#pragma once

#include <cstdint>

#include "cluster/protocol/membership.pb.h"

namespace eshuf {

// Changes whenever a worker may have lost a copy that it had: at a restart, and with damage.
constexpr uint64_t StateOf(uint64_t incarnation, uint64_t blobs_damaged) {
  return incarnation + blobs_damaged;
}

inline uint64_t StateOf(const pb::Heartbeat& heartbeat) {
  return StateOf(heartbeat.incarnation(), heartbeat.blobs_damaged());
}

}  // namespace eshuf
