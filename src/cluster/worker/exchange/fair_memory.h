// Shares the work pool between teams by the bytes that their tasks take (start-time fair queuing).
// Large tasks leave the top of the pool to small ones, so neither kind waits for the other.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/protocol/limits.h"
#include "runtime/base/memory.h"

namespace eshuf {

class FairMemory {
 public:
  FairMemory(MemoryPool& work, WorkerMemory memory)
      : work_(&work), scan_(memory.ScanBytes()), memory_(memory) {}

  // See MemoryPool::Take for `bytes_min`.
  Task<MemoryPool::Grant> Take(std::string team, uint64_t bytes, uint64_t bytes_min = UINT64_MAX);

  // For a partition task: from the pool that only those use, if it is large enough.
  Task<MemoryPool::Grant> TakeToScan(std::string team, uint64_t bytes, bool awaited,
                                     uint64_t bytes_min = UINT64_MAX);

  // Whether a partition task whose run is `awaited` by order tasks waits for the work pool. Those
  // that stand still must then let go of it, or two jobs could wait for each other for ever.
  [[nodiscard]] bool IsNeededForRun() const { return awaited_scans_ > 0; }

 private:
  MemoryPool* work_;
  MemoryPool scan_;
  WorkerMemory memory_;
  int awaited_scans_ = 0;
  uint64_t served_rank_ = 1;
  std::map<std::string, uint64_t> next_ranks_;
};

}  // namespace eshuf
