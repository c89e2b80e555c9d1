// The coordinator's side of a repair, in which a repeated load sends a part's lost blocks again.
#pragma once

#include "cluster/coordinator/api/services.h"

namespace eshuf {

// Whether some blob of the document that lists the part cannot be read just now. So a repeat never
// reports as safe what is lost. Throws if that is so of the document itself.
Task<bool> NeedsRepair(CoordinatorContext& coordinator, const StoredDataset& upload,
                       const pb::PartRecord& part);

// POST /v1/uploads/repair.
Task<HttpResponse> RepairPart(CoordinatorContext& coordinator, const ApiCall& call);

}  // namespace eshuf
