// Empty metadata may be new or lost. To tell which, every worker and coordinator notes on its disk
// once the metadata is in use.
#pragma once

#include <cstdint>
#include <set>

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// Whether the metadata has ever had a team or a dataset, or has been restored.
Task<bool> IsInUse(MetaStore& meta);

// Of the live workers and coordinators.
Task<bool> AnyDiskShowsUse(CoordinatorContext& coordinator);

// If the metadata is in use, marks the disks of the live processes that are not among the
// incarnations in `marked`, and adds them.
Task<> MarkDisks(CoordinatorContext& coordinator, std::set<uint64_t>& marked);

// Until cancelled.
Task<> KeepMarkingDisks(CoordinatorContext& coordinator);

}  // namespace eshuf
