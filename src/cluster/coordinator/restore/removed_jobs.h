// Keeps a job that was removed from coming back with a backup. Every worker is told which owners
// are finished, and a job that is live although a worker knows better is removed again.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// Tells the live workers that the job has ended, for a few seconds at most. It never throws.
Task<> TellOfRemoval(CoordinatorContext& coordinator, JobId job);

// The jobs that the metadata has, although some live worker remembers that they were removed or
// cancelled. The revocations must have been gathered.
Task<std::set<JobId>> FindRevivedJobs(CoordinatorContext& coordinator);

// Removes those of one team, or of all if `team` is empty. False if it has removed hundreds, and
// must be called again for the rest.
Task<bool> RemoveRevivedJobs(CoordinatorContext& coordinator, MetaStore& meta, std::string team);

// For an unfinished job that is about to commit. Metadata that went back may have revived it, and
// the very workers that ran it may know better. Its commit could have --keep-last remove an epoch.
Task<> RemoveIfItHadEnded(CoordinatorContext& coordinator, JobId job);

class RemovedJobs {
 public:
  // Asks and tells each worker that has started, or has missed the end of an owner.
  Task<> CatchUp(CoordinatorContext& coordinator);

 private:
  // For each worker, its incarnation and the revision of keys::kFreed that it knows.
  std::map<WorkerId, std::pair<uint64_t, int64_t>> told_;
};

}  // namespace eshuf
