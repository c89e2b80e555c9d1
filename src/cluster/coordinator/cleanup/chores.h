// Work that is repeated for as long as a coordinator runs.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/coordinator/jobs/presence.h"
#include "runtime/base/task.h"

namespace eshuf {

// Tells the workers that ask which owners are finished.
Task<> ServeGarbage(CoordinatorContext& coordinator);

// Removes what has expired, been abandoned or is no longer needed, and compacts the store.
Task<> RunJanitor(CoordinatorContext& coordinator, const Board& board, const Presence& presence);

}  // namespace eshuf
