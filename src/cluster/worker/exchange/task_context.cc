#include "cluster/worker/exchange/task_context.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

Task<MemoryPool::Grant> TakeMemory(TaskContext& task, pb::TaskId::Kind kind, uint64_t bytes,
                                   uint64_t bytes_min) {
  const pb::ExchangeJob& job = task.state.job;
  if (kind == pb::TaskId::PARTITION) {
    return task.memory.TakeToScan(job.team(), bytes, task.awaited, bytes_min);
  }
  if (!job.has_waves()) return task.memory.Take(job.team(), bytes, bytes_min);
  return task.worker.work.TakeLasting(
      bytes, std::min(job.waves().order_bytes_each_max(), LargeTaskBytesMax(task.worker.memory)));
}

}  // namespace

Task<MemoryPool::Grant> TaskContext::Begin(pb::TaskId::Kind kind, uint64_t bytes,
                                           uint64_t bytes_min) {
  MemoryPool::Grant grant = co_await TakeMemory(*this, kind, bytes, bytes_min);
  started = worker.host.Now();
  granted_bytes = grant.bytes().size();
  co_return grant;
}

void TaskContext::Narrow(uint32_t end) {
  if (commits || end <= places.begin || end >= places.end) return;
  const CellRange kept{.begin = places.begin, .end = end};
  if (!std::ranges::includes(SegmentsOf(state.job, places), SegmentsOf(state.job, kept))) return;
  worker.host.Log("range_narrowed", "job {:016x}: cells {} to {} end at {}", state.job.id(),
                  places.begin, places.end, end);
  places = kept;
  state.news.NotifyAll();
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
