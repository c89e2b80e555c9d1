// What the workers hold of the uploads that count against a quota, so that a client that reports
// too little cannot store without end.
#pragma once

#include <cstdint>
#include <map>

#include "cluster/coordinator/core/context.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class UploadMeter {
 public:
  explicit UploadMeter(CoordinatorContext& coordinator)
      : coordinator_(&coordinator), countings_(coordinator.host) {}

  // The bytes of records that the upload had at least, at its last count. It begins the next if one
  // is due, and waits a moment for that. Blocks that faults have left twice are allowed for.
  Task<uint64_t> BytesAtLeast(OwnerId upload);

 private:
  struct Reading {
    uint64_t bytes = 0;
    Instant next_due;  // Far off while the workers are being asked.
  };

  Task<> Count(OwnerId upload);

  CoordinatorContext* coordinator_;
  std::map<OwnerId, Reading> readings_;
  Signal counted_;
  TaskGroup countings_;
};

}  // namespace eshuf
