#include "records/arrow/writer_pool.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "records/arrow/recycling_pool.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr int64_t kBlockBytesMax = 512 * kKiB;
constexpr int64_t kKeptBytesMax = 3 * kBlockBytesMax;

bool IsKept(int64_t size) { return size >= kBlockStepBytes && size <= kBlockBytesMax; }

int64_t BlockBytes(int64_t size) {
  return IsKept(size) ? static_cast<int64_t>(RoundUp(size, kBlockStepBytes)) : size;
}

}  // namespace

WriterPool::WriterPool() : ProxyMemoryPool(RecyclingPool()) {}

WriterPool::~WriterPool() { KeepAtMost(0); }

arrow::Status WriterPool::Allocate(int64_t size, int64_t alignment, uint8_t** out) {
  if (IsKept(size)) {
    const std::scoped_lock lock(mutex_);
    const auto block = std::ranges::find(kept_, BlockBytes(size), &Block::bytes);
    if (block != kept_.end()) {
      *out = block->start;
      kept_bytes_ -= block->bytes;
      kept_.erase(block);
      return arrow::Status::OK();
    }
  }
  return RecyclingPool()->Allocate(BlockBytes(size), alignment, out);
}

arrow::Status WriterPool::Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                                     uint8_t** buffer) {
  if (!IsKept(old_size) && !IsKept(new_size)) {
    return RecyclingPool()->Reallocate(old_size, new_size, alignment, buffer);
  }
  if (BlockBytes(old_size) == BlockBytes(new_size)) return arrow::Status::OK();
  uint8_t* moved = nullptr;
  ARROW_RETURN_NOT_OK(Allocate(new_size, alignment, &moved));
  std::memcpy(moved, *buffer, std::min(old_size, new_size));
  Free(std::exchange(*buffer, moved), old_size, alignment);
  return arrow::Status::OK();
}

void WriterPool::Free(uint8_t* buffer, int64_t size, int64_t alignment) {
  if (!IsKept(size)) return RecyclingPool()->Free(buffer, size, alignment);
  const std::scoped_lock lock(mutex_);
  kept_.push_back({.start = buffer, .bytes = BlockBytes(size)});
  kept_bytes_ += BlockBytes(size);
  KeepAtMost(kKeptBytesMax);
}

void WriterPool::KeepAtMost(int64_t bytes) {
  for (; kept_bytes_ > bytes; kept_.erase(kept_.begin())) {
    RecyclingPool()->Free(kept_.front().start, kept_.front().bytes);
    kept_bytes_ -= kept_.front().bytes;
  }
}

}  // namespace eshuf
