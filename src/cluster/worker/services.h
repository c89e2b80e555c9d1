// A worker's services. Each registers its handlers before it first waits, and runs until cancelled.
#pragma once

#include "cluster/worker/context.h"
#include "runtime/base/task.h"
#include "runtime/io/network.h"

namespace eshuf {

Task<> ServeBlobs(WorkerContext& worker);
Task<> ServeDiskSpeed(WorkerContext& worker);
Task<> ServeSummary(WorkerContext& worker);
Task<> ServeExchange(WorkerContext& worker);
Task<> ServeLoads(WorkerContext& worker);
Task<> ServeReads(WorkerContext& worker, Listener& http_listener);
Task<> ServeRevocations(WorkerContext& worker);
Task<> ServeFinishedOwners(WorkerContext& worker);
Task<> CollectGarbage(WorkerContext& worker);
Task<> ScrubBlobs(WorkerContext& worker);
Task<> TestDisk(WorkerContext& worker);

}  // namespace eshuf
