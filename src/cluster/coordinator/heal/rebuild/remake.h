// Makes parts of a committed epoch again from its datasets, and lists their new holders.
#pragma once

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/heal/rebuild/lost_segments.h"
#include "runtime/base/task.h"

namespace eshuf {

// Has what the datasets lack read from their sources first. Throws kUnavailable if a part is still
// out of reach, so that no rebuild begins that cannot end, or else as RereadForShuffle does.
Task<ShuffleSpec> SpecForRemaking(CoordinatorContext& coordinator, const pb::JobRecord& job);

// These two return early if the job is removed, and throw as Shuffle does.

// Makes the segments in the order given. Readers can have each as soon as it exists.
Task<> RemakeSegments(CoordinatorContext& coordinator, ShuffleSpec spec, SegmentList lost);

// For an epoch whose document is `lost`. What it makes is dropped if that is back by then, or if
// the job points to another.
Task<> RemakeEpoch(CoordinatorContext& coordinator, ShuffleSpec spec, pb::Blob lost);

}  // namespace eshuf
