// A worker whose drain had ended before a backup holds nothing newer, unless it was undrained
// since. So after the restore its drain need not wait for it to answer. See heal/newer_data.h.
#pragma once

#include <set>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/membership.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

Task<> AddRetiredToBackup(CoordinatorContext& coordinator, MetaListing& catalog);

// For the transaction that ends a restore. It clears none unless each other worker of the backup is
// among those whose revocations were `heard`, since any of them may be the one that knows of an
// undrain.
Task<MetaTransaction::Put> ClearRetiredWorkers(MetaStore& meta, const pb::Registry& former,
                                               const std::set<WorkerId>& heard);

}  // namespace eshuf
