#include "worker/task_context.h"

#include <algorithm>
#include <utility>

#include "protocol/task_memory.h"

namespace eshuf {

Task<MemoryPool::Grant> FairMemory::Take(std::string team, uint64_t bytes) {
  if (IsSmallTask(worker_->memory, bytes)) co_return co_await worker_->work.TakeFromTop(bytes);
  std::erase_if(next_ranks_, [&](const auto& next) { return next.second <= served_rank_; });
  uint64_t& next_rank = next_ranks_.try_emplace(std::move(team), served_rank_).first->second;
  const uint64_t rank = std::exchange(next_rank, next_rank + bytes);
  MemoryPool::Grant grant =
      co_await worker_->work.Take(bytes, rank, LargeTaskBytesMax(worker_->memory));
  served_rank_ = std::max(served_rank_, rank);
  co_return grant;
}

Task<MemoryPool::Grant> TaskContext::Begin(uint64_t bytes) {
  MemoryPool::Grant grant = co_await memory.Take(state.job.team(), bytes);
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
