// Shards are slices of the segments, so nothing moves to make them. Only where one ends inside a
// segment must a holder be asked for the offset and the checksum there.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"

namespace eshuf {

using HolderFailed = std::function<void(const pb::Segment&, WorkerId holder)>;

struct CutPatience {
  Duration if_well;    // For so long a holder may get no further.
  Duration if_unwell;  // So long a call may take if its holder is silent, or has a failing disk.
};

// No value if some segment's holders all failed, or outlasted the patience. `failed` hears of each
// that did.
Task<std::optional<std::vector<pb::Shard>>> CutShards(Fleet fleet,
                                                      std::span<const pb::Segment> segments,
                                                      uint64_t shards, CutPatience patience,
                                                      HolderFailed failed);

}  // namespace eshuf
