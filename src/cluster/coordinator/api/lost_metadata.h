// Tells metadata that was lost from that of a new cluster, so that nobody takes its answers as
// final.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// Whether the metadata has ever had a team or a dataset, or has been restored.
Task<bool> IsInUse(MetaStore& meta);

// Whether the metadata has never been used, while some disk shows that the cluster has.
Task<bool> IsMetadataLost(CoordinatorContext& coordinator);

// Throws kUnavailable while it is.
Task<> RequireMetadata(CoordinatorContext& coordinator);

// Accepts the loss.
Task<> BeginAfresh(CoordinatorContext& coordinator, Actor by);

}  // namespace eshuf
