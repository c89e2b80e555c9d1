// A worker makes a dataset's lost blocks again from its source.
#pragma once

#include "cluster/protocol/source.pb.h"
#include "cluster/worker/context.h"
#include "cluster/worker/load/reading_turns.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class SourceReads {
 public:
  // Reads of sources share the turns with loads.
  SourceReads(WorkerContext& worker, ReadingTurns& turns) : worker_(&worker), turns_(&turns) {}

  Task<> Reread(const pb::RereadUnit& request, Caller caller);

  Task<pb::Empty> Check(const pb::CheckFiles& request);

 private:
  WorkerContext* worker_;
  ReadingTurns* turns_;
  // Each check holds a thread while it waits for a store.
  Semaphore routine_checks_{2};
  Semaphore awaited_checks_{2};
};

}  // namespace eshuf
