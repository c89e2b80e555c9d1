// What the workers hold of the uploads that count against a quota, so that a client that reports
// too little cannot store without end.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class UploadMeter {
 public:
  explicit UploadMeter(CoordinatorContext& coordinator)
      : coordinator_(&coordinator), countings_(coordinator.host) {}

  // The larger of what the client has `reported` and the last count. This begins the next count if
  // one is due, and waits a moment for it. What earlier loads have left is the healer's to delete.
  Task<uint64_t> BytesToCharge(Load load, uint32_t parts, uint64_t reported);

 private:
  struct Tally {
    uint64_t bytes = 0;
    Instant wanted;
  };
  struct Reading {
    Instant next_due;  // Far off while the workers are being asked.
    std::map<std::pair<uint32_t, uint64_t>, Tally> loads;  // By part and incarnation.
  };

  Task<> Count(OwnerId upload, uint32_t parts);

  CoordinatorContext* coordinator_;
  std::map<OwnerId, Reading> readings_;
  Signal counted_;
  TaskGroup countings_;
};

}  // namespace eshuf
