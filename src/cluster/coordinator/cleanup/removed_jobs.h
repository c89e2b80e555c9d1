// Keeps a job that was removed from coming back with a backup. Every worker is told which owners
// are finished, and a job that is live although a worker knows better is removed again.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cluster/coordinator/cleanup/revocations.h"
#include "cluster/coordinator/core/context.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// Records the job's end as ConfirmRemovals does.
Task<> TellOfRemoval(CoordinatorContext& coordinator, JobId job);

// The same before an epoch is removed unasked, where no caller could wait. If too few machines are
// live, it throws before it tells any. Otherwise the removal must follow, since some may know.
Task<> AnnounceRemoval(CoordinatorContext& coordinator, JobId job);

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
