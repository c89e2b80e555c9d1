// The workers that a cluster had at its backup. A restore registers those that are not back yet, so
// that no load settles for fewer copies.
#pragma once

#include "cluster/coordinator/catalog/backup.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/membership.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

Task<> AddWorkersToBackup(CoordinatorContext& coordinator, MetaListing& catalog);

// From the entries that have been restored. A backup of 0.2.0 or earlier lists none.
Task<pb::Registry> ReadFormerWorkers(MetaStore& meta);

// Repeats the drains and undrains since the backup. A drained worker may be stopped at any time.
// The revocations must have been gathered.
Task<> UpdateDrains(CoordinatorContext& coordinator, const pb::Registry& former);

// Returns once every coordinator has had time to learn of them.
Task<> RegisterAbsentWorkers(CoordinatorContext& coordinator, const pb::Registry& former);

}  // namespace eshuf
