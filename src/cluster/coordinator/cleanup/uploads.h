// Giving up on an upload without trusting the metadata store alone.
#pragma once

#include <cstdint>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// Frees an upload's name and space, unless a part of it may have been confirmed. A store that was
// rolled back has forgotten such a part, but the part's document was on the workers before it was
// recorded. An upload with a document stays until it is completed or removed.
// Throws kUnavailable while so many machines are silent that they could hide a document.
// For `incarnation`, see Datasets::Abandon.
Task<> AbandonUpload(CoordinatorContext& coordinator, OwnerId upload, uint64_t incarnation = 0);

}  // namespace eshuf
