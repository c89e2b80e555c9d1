// The cache that all readers by position share. It lies in task memory, which it gives back when a
// task waits for that, or nobody has read for a while.
#pragma once

#include <memory>

#include "cluster/reader/segment_cache.h"
#include "cluster/worker/context.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class BorrowedCache {
 public:
  explicit BorrowedCache(WorkerContext& worker) : worker_(&worker), watching_(worker.host) {}

  // Null while there is no memory for it. Keep it only for one read, since tasks may be waiting.
  std::shared_ptr<SegmentCache> Get();

 private:
  struct Loan;

  Task<> GiveBackWhenDue();

  WorkerContext* worker_;
  std::shared_ptr<Loan> loan_;
  Instant due_;
  TaskGroup watching_;
};

}  // namespace eshuf
