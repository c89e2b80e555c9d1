// An order task of a job in waves. It pulls until its memory is full, stores those records as one
// sorted part of each of its segments, and pulls on.
#pragma once

#include <span>
#include <vector>

#include "cluster/worker/exchange/task_context.h"

namespace eshuf {

// The ranges adjoin. Returns their synced segments, or none if it must start afresh.
Task<std::vector<pb::Segment>> WeaveSegments(TaskContext& task, std::span<const CellRange> ranges);

}  // namespace eshuf
