// A job whose input is out of reach stands aside from the line, and holds no turn, memory or disk.
// It goes back in line when there is nothing to wait for: the input is back, or it is lost for
// good. In the second case its driver then finds that out, and fails it.
#pragma once

#include <optional>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// A document of one of the job's datasets, or its keys, that only absent workers have.
Task<std::optional<pb::AwaitedInput>> FindAwaitedIndex(CoordinatorContext& coordinator,
                                                       const pb::JobRecord& job);

// One of the job's datasets that it can read only by a share or a root of a closed team. Throws
// kUnavailable if the job's own team is closed.
Task<std::optional<pb::AwaitedInput>> FindClosedInput(Catalog& catalog, const pb::JobRecord& job);

// The guard of CheckQuota. Throws kExhausted if the team has no room.
Task<MetaTransaction> RequireQuota(CoordinatorContext& coordinator, pb::AwaitedInput::Quota need);

// Whether it is out of reach and may come back. Throws kUnavailable if that cannot be told just
// now.
Task<bool> IsStillAway(CoordinatorContext& coordinator, const pb::AwaitedInput& awaited);

}  // namespace eshuf
