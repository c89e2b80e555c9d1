// The migration of what 0.2.0 and earlier stored about workers: only the number of machines, and
// each drain under a worker's name.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/membership.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// A worker named unheard-N for each machine that was counted. The count may or may not include
// drained machines, so those take such a place too, and none is left over that does not exist. But
// the places of a dataset's holders are kept for those very workers, so that a drained machine
// cannot hide the absence of one that owes copies.
Task<pb::Registry> RegistryOfOldRelease(MetaStore& meta);

// Moves each drain by name to the id of the worker that had that name, once that is heard. A
// replacement would otherwise inherit it. An old backup brings such drains back, so this never
// ends.
Task<> KeepBindingOldDrains(CoordinatorContext& coordinator);

}  // namespace eshuf
