// Shards are slices of the segments, so nothing moves to make them. Only where one ends inside a
// segment must a holder be asked for the offset and the checksum there.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "shuffle/cells.h"

namespace eshuf {

using HolderFailed = std::function<void(const pb::Segment&, WorkerId holder)>;

struct CutTimeouts {
  Duration if_well;    // For so long a holder may get no further.
  Duration if_unwell;  // So long a call may take if its holder is silent, or has a failing disk.
};

// The places in one segment where shards end, short of its own end.
struct CutsInSegment {
  CellRange cells;
  std::vector<uint64_t> records;
  pb::SegmentCuts found;

  [[nodiscard]] std::span<const uint64_t> left() const {
    return std::span(records).subspan(found.offsets_size());
  }
};

// For one epoch. It keeps the cuts that it has found, also if it is cancelled, so that after a loss
// it asks only about the segments that are new.
class ShardCutter {
 public:
  explicit ShardCutter(Fleet fleet) : fleet_(fleet) {}

  // No value if some segment's holders all failed, or outlasted the timeout. `failed` hears of
  // each that did.
  Task<std::optional<std::vector<pb::Shard>>> Cut(std::span<const pb::Segment> segments,
                                                  uint64_t shards, CutTimeouts timeouts,
                                                  HolderFailed failed);

  // Frees what it keeps, which for a large epoch takes too long for the event loop.
  Task<> Forget();

 private:
  Fleet fleet_;
  std::vector<CutsInSegment> cuts_;  // For each segment of the last call.
};

}  // namespace eshuf
