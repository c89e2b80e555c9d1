// Taking one job from its record to its end.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/jobs/presence.h"
#include "runtime/base/task.h"

namespace eshuf {

struct JobStart {
  std::vector<StoredDataset> inputs;  // If they were current a moment ago; otherwise none.
  bool crowded = false;               // As in ShuffleSpec.
};

// With the datasets' documents loaded. Throws as Documents does.
Task<ShuffleSpec> SpecOf(CoordinatorContext& coordinator, pb::JobRecord job, JobStart start);

// Gives the job its final state, and the time at which it is to be removed. While too few clocks
// are heard to trust them, that time is left for the janitor to set.
void MarkEnded(pb::JobRecord& job, pb::JobRecord::State state, const Presence& presence);

// Shuffles a job that this coordinator has claimed, and commits it, fails it, or puts it back in
// line for want of disk space or of its input. Returns then, or once it has another driver, with
// its record, or with no value if it has been removed.
Task<std::optional<StoredJob>> DriveJob(CoordinatorContext& coordinator, const Presence& presence,
                                        StoredJob job, JobStart start, ShuffleProgress& progress);

}  // namespace eshuf
