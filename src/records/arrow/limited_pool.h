// Arrow's memory, up to a limit.
#pragma once

#include <arrow/memory_pool.h>

#include <algorithm>
#include <bit>
#include <cstdint>

#include "records/arrow/recycling_pool.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// For one thread. It must outlive all that it has allocated.
class LimitedPool final : public arrow::ProxyMemoryPool {
 public:
  explicit LimitedPool(uint64_t bytes_max)
      : ProxyMemoryPool(RecyclingPool()), bytes_max_(bytes_max) {}

  // What would have been in use after the allocation that was refused, or 0 if none was.
  [[nodiscard]] uint64_t bytes_wanted() const { return bytes_wanted_; }

  // Arrow copies a header's statistics twice outside the pool. Its own limit is the least.
  [[nodiscard]] uint32_t page_header_bytes_max() const {
    return std::bit_floor(std::clamp<uint64_t>(bytes_max_ / 4, 16 * kMiB, kGiB));
  }

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** out) override {
    ARROW_RETURN_NOT_OK(Admit(size));
    return ProxyMemoryPool::Allocate(size, alignment, out);
  }

  arrow::Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                           uint8_t** bytes) override {
    ARROW_RETURN_NOT_OK(Admit(new_size - old_size));
    return ProxyMemoryPool::Reallocate(old_size, new_size, alignment, bytes);
  }

 private:
  arrow::Status Admit(int64_t more) {
    const auto wanted = static_cast<uint64_t>(bytes_allocated() + more);
    if (wanted <= bytes_max_) return arrow::Status::OK();
    bytes_wanted_ = wanted;
    return arrow::Status::OutOfMemory("past the limit");
  }

  uint64_t bytes_max_;
  uint64_t bytes_wanted_ = 0;
};

}  // namespace eshuf
