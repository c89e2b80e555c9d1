// Audits the loads that count against a quota, so that a client that reports too little cannot
// store without end. The workers say which blocks each load has had stored.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/block_sample.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class UploadMeter {
 public:
  explicit UploadMeter(CoordinatorContext& coordinator)
      : coordinator_(&coordinator), countings_(coordinator.host) {}

  // No more than the load has sent, as of the last count. This begins the next count if one is due,
  // and waits a moment for it.
  Task<uint64_t> BytesAtLeast(Load load, uint32_t parts);

 private:
  struct Tally {
    BlockSample sample;
    bool wanted = false;  // Since the last count began.
    Instant renewed;
  };
  struct Reading {
    Instant next_due;                 // Far off while the workers are being asked.
    std::map<uint64_t, Tally> loads;  // By incarnation.
  };

  Task<> Count(OwnerId upload, size_t blocks_max);
  Task<> AddWorker(pb::Peer worker, const pb::CountLoaded& request, size_t blocks_max);

  CoordinatorContext* coordinator_;
  std::map<OwnerId, Reading> readings_;
  Signal counted_;
  TaskGroup countings_;
};

}  // namespace eshuf
