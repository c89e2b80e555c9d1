// How many copies of an epoch must be synced before it may be committed.
//
// With `--copies N`, an epoch survives the loss of any N machines from its commit on. That rests on
// the N + 1 copies of its datasets, from which a lost segment is made again, or on a cache's
// source. So one copy of the epoch is enough. The others, its spares, only save readers a wait, and
// the healer makes them afterwards.
#pragma once

#include <vector>

#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "runtime/base/task.h"

namespace eshuf {

// How many a new job's epoch keeps. It does without spares only if its datasets can stand in for
// them, which files that were left in place cannot, nor a cache whose root is withdrawn.
Task<uint32_t> CopiesOfEpoch(CoordinatorContext& coordinator, const pb::JobRecord& job,
                             const std::vector<StoredDataset>& datasets);

// One, unless the datasets cannot stand in for the epoch. Files that were left in place may change,
// so their epochs need all their copies, as do those of a cache whose root is withdrawn. A stored
// dataset may be short of copies, and those on silent machines do not count, nor those that share a
// rack needlessly. It is then given them at once if that is cheaper; otherwise the epoch gets as
// many as the dataset should have. If too few machines take data for that, each gets a copy, and
// the dataset's copies on the silent ones must make up the rest. Failing that, the goal is beyond
// reach, and the job has to wait.
//
// A job that was to do without spares gets them after all if a root is withdrawn. Store its
// `copies` and `disk_bytes` with its next change.
//
// An epoch of one small segment gets its spares at once if it can, since that costs less than
// storing its document a second time.
//
// `known` are the job's datasets, or none. They save reading them again, and will do only if no
// worker has come or gone since they were read: healing may have moved copies to one that is lost.
// Throws kUnavailable.
Task<CopyGoal> CopiesBeforeCommit(CoordinatorContext& coordinator, pb::JobRecord& job,
                                  const std::vector<StoredDataset>& known, size_t segments);

// What that would need if the job were to commit now, and its datasets were given no copies.
Task<uint32_t> CopiesNeededNow(CoordinatorContext& coordinator, const pb::JobRecord& job);

// Run beside a job's exchange. While a machine is silent, the datasets get their copies, so that
// the commit does not wait for them. It ends only by being cancelled.
Task<> PrepareForCommit(CoordinatorContext& coordinator, const pb::JobRecord& job);

}  // namespace eshuf
