// A sparse scratch file, of which any part may be stored compressed.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/io/disk.h"

namespace eshuf {

// One thread writes, each byte at most once. After that, any thread may read.
class SpillFile {
 public:
  // What a thread allocates if it compresses, and then reads what was compressed.
  static constexpr uint64_t kThreadBytes = 768 * kKiB;

  // Its list of what lies where takes bytes from `index_room`. Without any, it does not compress.
  SpillFile(std::unique_ptr<File> file, std::atomic<int64_t>& index_room);

  // Bytes that lie before earlier ones, or that hardly shrink, are never compressed.
  void Write(uint64_t offset, std::string_view bytes, bool compress);

  // Leaves as they are the parts of `into` that were never written. Throws kCorrupt.
  void Read(uint64_t offset, std::span<char> into) const;

 private:
  // It is one frame of zstd if it is stored in less than its size.
  struct Stretch {
    uint64_t offset;
    uint64_t stored_offset;
    uint32_t size;
    uint32_t stored_size;

    [[nodiscard]] uint64_t end() const { return offset + size; }
    [[nodiscard]] bool compressed() const { return stored_size < size; }
  };

  void Store(uint64_t offset, uint32_t size, std::string_view stored);
  void Decompress(const Stretch& stretch, uint64_t skip, std::span<char> into) const;

  std::unique_ptr<File> file_;  // Only ever appended to.
  std::atomic<int64_t>* index_room_;
  std::deque<Stretch> index_;  // By offset.
  uint64_t stored_bytes_ = 0;
};

}  // namespace eshuf
