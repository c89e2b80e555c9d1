// Finds the workers whose heartbeats arrive, but which take no connections, as behind a wrong
// firewall rule. They count as silent until they can be reached again.
#pragma once

#include "cluster/coordinator/documents/fleet.h"
#include "runtime/base/task.h"

namespace eshuf {

// Calls each worker that the membership doubts, for as long as it does. Until cancelled.
Task<> KeepCallingDoubtedWorkers(Fleet fleet);

}  // namespace eshuf
