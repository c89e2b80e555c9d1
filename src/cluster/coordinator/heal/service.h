// Keeps stored data whole, even and free of surplus. One coordinator at a time watches the datasets
// and epochs, and any of them answers GET /v1/healing with what that one found last.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/rebuild/rebuilder.h"
#include "cluster/coordinator/jobs/board.h"
#include "runtime/base/task.h"

namespace eshuf {

// Runs until cancelled.
Task<> ServeHealing(CoordinatorContext& coordinator, const Board& board, Rebuilder& rebuilder);

}  // namespace eshuf
