// What a driver works out before its first task, for a shuffle and for a rebuild alike.
#pragma once

#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_coding.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/exchange.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

struct Plan {
  JobBlocks slots;
  JobCoding coding;
  Sizing sizing;
  pb::ExchangeJob job;  // What the workers are told.
  Rereader reread;
};

// Waits for a live worker. The plan refers to `spec`'s datasets.
Task<Plan> MakePlan(Fleet fleet, const ShuffleSpec& spec, ShuffleProgress& progress);

}  // namespace eshuf
