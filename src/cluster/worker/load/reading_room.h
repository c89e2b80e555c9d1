// The memory with which a worker reads a unit of input.
//
// A record may take an eighth of a worker's memory, but few come near that. Room for one in every
// unit would leave most cores idle, and would not be had beside a job. So a unit is first read with
// little memory, and again with room for such a record, or for its zstd window, if that fails.
#pragma once

#include <functional>
#include <memory>

#include "cluster/worker/context.h"
#include "cluster/worker/load/rows_helpers.h"
#include "records/input/input.h"
#include "runtime/base/task.h"

namespace eshuf {

// Opens the unit, or returns the reader that it has opened before. The call blocks.
using UnitOpener = std::function<UnitReader&(const pb::InputUnit&)>;

Task<MemoryPool::Grant> TakeRoomToRead(MemoryPool& pool, size_t bytes);

// Calls `read`, and again if the input was refused and more memory may help. The batches are the
// same each time, and are blocks for workers of the `smallest` memory unless those pass
// `batch_bytes_max`.
Task<> WithRoomToRead(WorkerContext& worker, RowsHelpers& helpers, const pb::Format& format,
                      WorkerMemory smallest, std::function<Task<>(UnitOpener)> read,
                      size_t batch_bytes_max = SIZE_MAX);

}  // namespace eshuf
