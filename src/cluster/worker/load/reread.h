// A worker makes a dataset's lost blocks again from its source.
#pragma once

#include "cluster/protocol/source.pb.h"
#include "cluster/worker/context.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class SourceReads {
 public:
  // It shares the turns with loads. See UnitsAtOnce.
  SourceReads(WorkerContext& worker, Semaphore& unit_turns)
      : worker_(&worker), unit_turns_(&unit_turns) {}

  Task<> Reread(const pb::RereadUnit& request, Caller caller);

  Task<pb::Empty> Check(const pb::CheckFiles& request);

 private:
  WorkerContext* worker_;
  Semaphore* unit_turns_;
  Semaphore checking_{4};
};

}  // namespace eshuf
