// The memory of one writer's encoders.
#pragma once

#include <arrow/memory_pool.h>

#include <cstdint>
#include <mutex>
#include <vector>

namespace eshuf {

// Arrow takes and frees several buffers for each page. This keeps the last few for the next page,
// so that they stay in the core's cache and writers do not queue at the lock of RecyclingPool.
// Any thread may call it. It must outlive all that it has allocated.
class WriterPool final : public arrow::ProxyMemoryPool {
 public:
  WriterPool();
  ~WriterPool() override;

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** out) override;
  arrow::Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                           uint8_t** buffer) override;
  void Free(uint8_t* buffer, int64_t size, int64_t alignment) override;

 private:
  struct Block {
    uint8_t* start;
    int64_t bytes;
  };

  void KeepAtMost(int64_t bytes);

  std::mutex mutex_;
  std::vector<Block> kept_;  // Oldest first.
  int64_t kept_bytes_ = 0;
};

}  // namespace eshuf
