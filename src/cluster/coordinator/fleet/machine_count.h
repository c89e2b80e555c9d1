// Keeps the names of the machines in the metadata store. A coordinator that has just started hears
// only the workers that are up and within reach, and would take those for the whole cluster: after
// a power loss it would confirm data with one copy, on the first machine to come back. Their
// workers are kept too, since a drain names those, and may be of a machine that is never heard.
#pragma once

#include "cluster/coordinator/fleet/roster.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Runs until cancelled.
Task<> RememberMachineCount(Host& host, MetaStore& meta, Roster& roster);

}  // namespace eshuf
