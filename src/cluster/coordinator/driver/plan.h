// What a driver works out before its first task, for a shuffle and for a rebuild alike.
#pragma once

#include <span>

#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_coding.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/exchange.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

struct WorkerSurvey {
  const Member* worker;
  pb::JobSurvey found;
};

struct Plan {
  JobBlocks slots;
  JobCoding coding;
  Sizing sizing;
  pb::ExchangeJob job;  // What the workers are told.
  Rereader reread;
  DocumentFinder find_document;
  CacheSources caches;
  bool for_export = false;  // As in ShuffleSpec.
};

// The format that holds the records of all the job's datasets. Throws as JoinFormats does.
pb::Format JoinedFormat(const ShuffleSpec& spec);

// Waits for a live worker. The plan refers to `spec`'s datasets.
Task<Plan> MakePlan(Fleet fleet, const ShuffleSpec& spec, ShuffleProgress& progress);

// Has the job go in several waves, if that is worth it. It goes on as an earlier driver has begun
// it, if the workers still have some of that work. The surveys lose what is of no use then.
void PlanWaves(Fleet fleet, std::span<WorkerSurvey> surveys, Plan& plan);

}  // namespace eshuf
