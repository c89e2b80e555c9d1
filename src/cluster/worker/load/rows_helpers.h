// Starting a process that reads Parquet takes longer than reading a small unit does. So a helper
// goes on from one unit to the next, and keeps its share of the worker's memory meanwhile.
#pragma once

#include <list>
#include <memory>
#include <utility>

#include "cluster/worker/context.h"
#include "cluster/worker/load/rows_helper.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class RowsHelpers {
 public:
  struct Lease {
    Lease(MemoryPool::Grant grant, const ReadLimits& limits, Instant now)
        : room(std::move(grant)), helper(limits, room.bytes()), granted(now) {}

    MemoryPool::Grant room;
    RowsHelper helper;
    Instant granted;
    Instant given_back;
  };

  explicit RowsHelpers(WorkerContext& worker) : worker_(&worker), retiring_(worker.host) {}

  // Waits for an idle helper with these limits, or for the memory of a new one.
  Task<std::unique_ptr<Lease>> Take(ReadLimits limits);

  // Ends the helper, unless it can take another unit. One that has failed never can.
  Task<> GiveBack(std::unique_ptr<Lease> lease);

 private:
  Task<> TakeIdle(const ReadLimits& limits, std::unique_ptr<Lease>& taken);
  Task<> TakeNew(const ReadLimits& limits, std::unique_ptr<Lease>& taken);
  Task<> RetireIdle();
  Task<> Retire(std::unique_ptr<Lease> lease);

  WorkerContext* worker_;
  std::list<std::unique_ptr<Lease>> idle_;  // In the order of their return.
  Signal returned_;
  TaskGroup retiring_;
};

}  // namespace eshuf
