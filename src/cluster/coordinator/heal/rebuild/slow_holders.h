// Finds the segments whose only holder answers, but so slowly that readers gain by another copy.
//
// All ranks of a trainer ask the same holder at once, so each is slow for a moment in its turn, and
// a large job slows all alike. A holder therefore counts only if it takes many times as long as
// others do at the same moment, again and again, for several seconds.
#pragma once

#include <cstddef>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/coordinator/heal/rebuild/lost_segments.h"
#include "runtime/base/task.h"

namespace eshuf {

// Null unless just one of its holders is live.
const Member* SoleHolder(const Membership& membership, const pb::Segment& segment);

// Such segments among those from `begin` up to `end`. If rebuilding them costs a scan, it gives all
// of their holders' later ones too. Those holders become suspects, so that the copies go elsewhere.
Task<SegmentList> FindSlowlyHeld(Fleet fleet, const PackedEpoch& epoch, size_t begin, size_t end);

}  // namespace eshuf
