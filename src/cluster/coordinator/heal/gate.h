// The one way in which a blob of a live owner is deleted: copies that healing has replaced or that
// are spoiled, old documents, segments that lost a race or whose job gave way, and blocks of loads
// that failed. Only a running load gives back its own surplus, through api/load/trim.h, and an
// operator gives up forgotten parts, through api/newer_parts.h.
//
// Nothing goes on the word of the metadata store alone, which may be old, or of a survey that this
// coordinator took before a pause. The workers first give permits
// (cluster/store/deletion_permits.h), and only then is the holding looked at. The gate is shut
// during a restore, and to a coordinator that is no longer the healer.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/plan.h"
#include "runtime/base/task.h"

namespace eshuf {

// Never throws. A worker that gave no permit refuses the deletion.
Task<> AskForPermit(Fleet fleet, WorkerId worker, OwnerId owner, uint64_t permit);
Task<> DeleteWithPermit(Fleet fleet, WorkerId worker, OwnerId owner, uint64_t permit,
                        std::span<const std::string> names);

// Deletes what `workers` have of the holding and need not have, and returns the fingerprint of what
// is left. Throws kUnavailable or kConflict if something had to be left for a later try.
Task<uint64_t> DeleteLeftovers(CoordinatorContext& coordinator, Holding holding,
                               std::vector<WorkerId> workers);

}  // namespace eshuf
