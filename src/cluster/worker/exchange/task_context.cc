#include "cluster/worker/exchange/task_context.h"

#include <utility>

namespace eshuf {

Task<MemoryPool::Grant> TaskContext::Begin(pb::TaskId::Kind kind, uint64_t bytes) {
  MemoryPool::Grant grant =
      co_await (kind == pb::TaskId::PARTITION ? memory.TakeToScan(state.job.team(), bytes, awaited)
                                              : memory.Take(state.job.team(), bytes));
  started = worker.host.Now();
  granted_bytes = bytes;
  co_return grant;
}

void TaskContext::End() {
  if (!started || granted_bytes == 0) return;
  const auto bytes = static_cast<double>(std::exchange(granted_bytes, 0));
  const auto remembered = static_cast<double>(4 * worker.memory.WorkBytes());
  const double kept = remembered / (remembered + bytes);
  WorkerCounters& counters = worker.counters;
  counters.task_seconds = (kept * counters.task_seconds) + Seconds(worker.host.Now() - *started);
  counters.task_bytes =
      (kept * counters.task_bytes) + (bytes * (status.done() ? 1 : status.fraction()));
}

}  // namespace eshuf
