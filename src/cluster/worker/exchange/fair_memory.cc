#include "cluster/worker/exchange/fair_memory.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/protocol/task_memory.h"

namespace eshuf {

Task<MemoryPool::Grant> FairMemory::Take(std::string team, uint64_t bytes, uint64_t bytes_min) {
  if (IsSmallTask(memory_, bytes)) co_return co_await work_->TakeFromTop(bytes);
  std::erase_if(next_ranks_, [&](const auto& next) { return next.second <= served_rank_; });
  uint64_t& next_rank = next_ranks_.try_emplace(std::move(team), served_rank_).first->second;
  const uint64_t rank = std::exchange(next_rank, next_rank + bytes);
  // A lower class lets later tasks pass: batch a few pools' worth of them, and background more.
  const uint64_t behind =
      PlacesBehind((co_await OwnTraits()).priority) * (memory_.WorkBytes() / 16);
  MemoryPool::Grant grant =
      co_await work_->Take(bytes, rank + behind, LargeTaskBytesMax(memory_), bytes_min);
  served_rank_ = std::max(served_rank_, rank);
  co_return grant;
}

Task<MemoryPool::Grant> FairMemory::TakeToScan(std::string team, uint64_t bytes, bool awaited,
                                               uint64_t bytes_min) {
  if (bytes <= scan_.capacity()) {
    co_return co_await (bytes <= scan_.capacity() / 16 ? scan_.TakeFromTop(bytes)
                                                       : scan_.Take(bytes));
  }
  if (!awaited) co_return co_await Take(std::move(team), bytes, bytes_min);
  // Runs are borrowed from the top, and a task among them would leave gaps.
  if (IsSmallTask(memory_, bytes) && !work_->contended()) {
    if (std::optional<MemoryPool::Grant> low = work_->TryTake(bytes)) co_return std::move(*low);
  }
  const auto served = [](int* scans) { --*scans; };
  const std::unique_ptr<int, decltype(served)> waiting(&++awaited_scans_);
  co_return co_await (IsSmallTask(memory_, bytes) ? work_->TakeFromTop(bytes)
                                                  : work_->Take(bytes, 0, SIZE_MAX, bytes_min));
}

}  // namespace eshuf
