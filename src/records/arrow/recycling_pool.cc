#include "records/arrow/recycling_pool.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Smaller buffers come from malloc.
constexpr int64_t kBlockStepBytes = 32 * kKiB;

using Blocks = std::multimap<uint64_t, uint8_t*>;  // By size.

void Unmap(const Blocks& blocks) {
  for (const auto& [bytes, start] : blocks) munmap(start, bytes);
}

class Pool final : public arrow::ProxyMemoryPool {
 public:
  // Or else malloc would return to the kernel, and fetch again, the small buffers of each row
  // group.
  Pool() : ProxyMemoryPool(arrow::system_memory_pool()) { mallopt(M_TRIM_THRESHOLD, 2 * kMiB); }

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** out) override {
    if (size < kBlockStepBytes) return ProxyMemoryPool::Allocate(size, alignment, out);
    Blocks unwanted;
    *out = Take(RoundUp(size, kBlockStepBytes), unwanted);
    Unmap(unwanted);
    if (*out == nullptr) return arrow::Status::OutOfMemory("no memory for ", size, " bytes");
    return arrow::Status::OK();
  }

  arrow::Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                           uint8_t** buffer) override {
    uint8_t* moved = nullptr;
    ARROW_RETURN_NOT_OK(Allocate(new_size, alignment, &moved));
    std::memcpy(moved, *buffer, std::min(old_size, new_size));
    Free(std::exchange(*buffer, moved), old_size, alignment);
    return arrow::Status::OK();
  }

  void Free(uint8_t* buffer, int64_t size, int64_t alignment) override {
    if (size < kBlockStepBytes) return ProxyMemoryPool::Free(buffer, size, alignment);
    Unmap(GiveBack(buffer));
  }

 private:
  // An idle block that is at most half again as large, or else a new one, for which others make
  // way.
  uint8_t* Take(uint64_t bytes, Blocks& unwanted) {
    const std::scoped_lock lock(mutex_);
    if (const auto fit = idle_.lower_bound(bytes);
        fit != idle_.end() && fit->first <= bytes + (bytes / 2)) {
      const auto block = idle_.extract(fit);
      idle_bytes_ -= block.key();
      return Lend(block.mapped(), block.key());
    }
    void* const start =
        mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) return nullptr;
    uint8_t* const block = Lend(static_cast<uint8_t*>(start), bytes);
    while (lent_bytes_ + idle_bytes_ > peak_bytes_ + (peak_bytes_ / 4)) {
      idle_bytes_ -= unwanted.insert(idle_.extract(idle_.begin()))->first;
    }
    return block;
  }

  uint8_t* Lend(uint8_t* block, uint64_t bytes) {
    lent_[block] = bytes;
    lent_bytes_ += bytes;
    peak_bytes_ = std::max(peak_bytes_, lent_bytes_);
    return block;
  }

  // Returns the blocks that are no longer wanted.
  Blocks GiveBack(uint8_t* block) {
    const std::scoped_lock lock(mutex_);
    const uint64_t bytes = lent_.extract(block).mapped();
    idle_.emplace(bytes, block);
    idle_bytes_ += bytes;
    lent_bytes_ -= bytes;
    if (!lent_.empty()) return {};
    idle_bytes_ = peak_bytes_ = 0;
    return std::exchange(idle_, {});
  }

  std::mutex mutex_;
  std::unordered_map<uint8_t*, uint64_t> lent_;
  Blocks idle_;
  uint64_t lent_bytes_ = 0;
  uint64_t idle_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
};

}  // namespace

arrow::MemoryPool* RecyclingPool() {
  static Pool pool;
  return &pool;
}

}  // namespace eshuf
