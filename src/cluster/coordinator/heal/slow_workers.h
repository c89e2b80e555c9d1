// Finds the workers that are too slow to be given data which is safe where it is.
#pragma once

#include <set>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// Times a few calls to each usable worker, since nothing else measures one that is idle. Returns
// those whose calls are mostly late beside those of the median worker.
Task<std::set<WorkerId>> FindSlowWorkers(Fleet fleet);

}  // namespace eshuf
