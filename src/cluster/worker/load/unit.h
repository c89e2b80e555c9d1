// A worker reads a unit of input itself, from a shared folder or from object storage.
#pragma once

#include <functional>

#include "cluster/protocol/load_messages.pb.h"
#include "cluster/worker/context.h"
#include "cluster/worker/load/reading_turns.h"
#include "runtime/base/task.h"
#include "runtime/net/channel.h"

namespace eshuf {

using OnStored = std::function<void(const pb::Block&)>;

// Sends UnitSteps up to the last. The request's roots must have been checked to be genuine.
// Refuses a file that lies outside them once links are resolved.
Task<> LoadUnit(WorkerContext& worker, const pb::LoadUnit& request, ReadingTurns& turns,
                Channel& caller, const OnStored& on_stored);

}  // namespace eshuf
