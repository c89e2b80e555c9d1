// Keeps a job that was removed from coming back with a backup. Every worker is told which owners
// are finished, and a job that is live although a worker knows better is removed again.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// Records the job's end as ConfirmRemovals does.
Task<> TellOfRemoval(CoordinatorContext& coordinator, JobId job);

// The same before an epoch is removed unasked, which must wait while this throws. If too few
// machines are live, none is told. Otherwise `job` may have been stored again, as expired.
Task<> AnnounceRemoval(CoordinatorContext& coordinator, StoredJob& job);

// For a restore that has put back all its entries. False if it has removed hundreds, and must be
// called again for the rest. Throws as HearWitnesses does.
Task<bool> RemoveRevivedJobs(CoordinatorContext& coordinator, const FormerCluster& former);

class RemovedJobs {
 public:
  // Asks and tells each worker that has started, or has missed the end of an owner.
  Task<> CatchUp(CoordinatorContext& coordinator);

 private:
  // For each worker, its incarnation and the revision of keys::kFreed that it knows.
  std::map<WorkerId, std::pair<uint64_t, int64_t>> told_;
};

}  // namespace eshuf
