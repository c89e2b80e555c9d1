// Keeps the id, name and site of every worker in the metadata store. A coordinator that has just
// started hears only the workers that are up and within reach, and would take those for the whole
// cluster: after a power loss it would confirm data with one copy, on the first machine to come
// back. A worker is struck off only when another takes its name.
#pragma once

#include "cluster/coordinator/fleet/roster.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Runs until cancelled.
Task<> KeepRegister(Host& host, MetaStore& meta, Roster& roster);

}  // namespace eshuf
