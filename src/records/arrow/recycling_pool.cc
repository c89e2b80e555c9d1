#include "records/arrow/recycling_pool.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <mutex>
#include <span>
#include <unordered_map>
#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Each call that maps or unmaps memory holds up the other threads. So blocks are cut from larger
// stretches, and neighbours go back together.
constexpr uint64_t kStretchBytesMax = 32 * kMiB;

using Blocks = std::multimap<uint64_t, uint8_t*>;  // By size.

void Unmap(const Blocks& blocks) {
  std::map<uint8_t*, uint64_t> in_order;
  for (const auto& [bytes, start] : blocks) in_order.emplace(start, bytes);
  for (auto next = in_order.begin(); next != in_order.end();) {
    uint8_t* const start = next->first;
    uint64_t bytes = 0;
    for (; next != in_order.end() && next->first == start + bytes; ++next) bytes += next->second;
    munmap(start, bytes);
  }
}

class Pool final : public arrow::ProxyMemoryPool {
 public:
  // Or else malloc would return to the kernel, and fetch again, the small buffers of each row
  // group, and Snappy's for each page.
  Pool() : ProxyMemoryPool(arrow::system_memory_pool()) {
    mallopt(M_TRIM_THRESHOLD, 2 * kMiB);
    mallopt(M_MMAP_THRESHOLD, 512 * kKiB);
    mallopt(M_TOP_PAD, 512 * kKiB);
  }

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
    if (std::min(old_size, new_size) >= kBlockStepBytes && Suits(*buffer, new_size)) {
      return arrow::Status::OK();
    }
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
  bool Suits(uint8_t* block, uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    return bytes <= lent_.at(block) && 2 * bytes >= lent_.at(block);
  }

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
    if (bytes > fresh_.size()) {
      const uint64_t size =
          std::max(bytes, std::min(std::bit_floor(lent_bytes_ / 8), kStretchBytesMax));
      void* const start =
          mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (start == MAP_FAILED) return nullptr;
      madvise(start, size, MADV_HUGEPAGE);
      ReplaceFresh({static_cast<uint8_t*>(start), size});
    }
    uint8_t* const block = Lend(std::exchange(fresh_, fresh_.subspan(bytes)).data(), bytes);
    while (lent_bytes_ + idle_bytes_ + fresh_.size() > peak_bytes_ + (peak_bytes_ / 4)) {
      idle_bytes_ -= unwanted.insert(idle_.extract(idle_.begin()))->first;
    }
    return block;
  }

  void ReplaceFresh(std::span<uint8_t> fresh) {
    if (!fresh_.empty()) idle_.emplace(fresh_.size(), fresh_.data());
    idle_bytes_ += std::exchange(fresh_, fresh).size();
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
    ReplaceFresh({});
    idle_bytes_ = peak_bytes_ = 0;
    return std::exchange(idle_, {});
  }

  std::mutex mutex_;
  std::unordered_map<uint8_t*, uint64_t> lent_;
  std::span<uint8_t> fresh_;  // What is left of the last stretch: at most an eighth of the peak.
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
