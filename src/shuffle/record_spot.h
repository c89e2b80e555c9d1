// Where an order task's records lie: in memory, or in a spill file.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/io/disk.h"
#include "shuffle/chunk_writer.h"
#include "shuffle/record_label.h"

namespace eshuf {

// Pieces of runs, each a whole number of labelled records. Those that did not fit in memory are
// in a file, so a range that chance made too large costs time and nothing else.
struct Pieces {
  struct Spilled {
    uint64_t offset;
    uint64_t size;
  };

  // RecordLabels::kBytesMax bytes after each must be readable.
  std::vector<std::string_view> in_memory;
  std::vector<std::string_view> by_reference;  // Likewise, but of runs that hold addresses.
  std::vector<Spilled> spilled;
  File* spill_file = nullptr;
};

// Where a labelled record is, in one word: an address or an offset in the spill file, with a hint
// of how much to prefetch.
class Spot {
 public:
  static Spot InMemory(const char* label, uint64_t size) {
    return Spot(reinterpret_cast<uint64_t>(label) | (std::min<uint64_t>(size / 16, 127) << 56));
  }
  static Spot OfReference(const char* label) {
    return Spot(reinterpret_cast<uint64_t>(label) | kReference);
  }
  static Spot InFile(uint64_t offset) { return Spot(offset | kInFile); }
  explicit Spot(uint64_t word) : word_(word) {}

  [[nodiscard]] uint64_t word() const { return word_; }
  [[nodiscard]] bool in_file() const { return (word_ & kInFile) != 0; }
  [[nodiscard]] bool is_reference() const { return (word_ & kReference) != 0; }
  [[nodiscard]] uint64_t offset() const { return word_ & (kReference - 1); }
  [[nodiscard]] const char* label() const {
    return reinterpret_cast<const char*>(offset());  // NOLINT(performance-no-int-to-ptr)
  }
  void Prefetch() const {
    if (!in_file()) PrefetchRecord(label(), ((word_ >> 56) * 16) + 16);
  }

 private:
  static constexpr uint64_t kInFile = uint64_t{1} << 63;
  static constexpr uint64_t kReference = uint64_t{1} << 55;

  uint64_t word_;
};

// Reads the spill file through a window, so that short records share a system call.
class SpillWindow {
 public:
  // The end of `buffer` is slack for reading a label.
  SpillWindow(File* file, std::span<char> buffer)
      : file_(file),
        file_size_(file != nullptr ? file->Size() : 0),
        bytes_(buffer.first(buffer.size() - RecordLabels::kBytesMax)) {}

  // The bytes at `offset`: at least `size` of them, or all that the file has. `size` is small.
  const char* At(uint64_t offset, size_t size) {
    if (offset < begin_ || std::min(offset + size, file_size_) > end_) {
      begin_ = offset;
      end_ = std::min(offset + bytes_.size(), file_size_);
      file_->Read(begin_, bytes_.first(end_ - begin_));
    }
    return bytes_.data() + (offset - begin_);
  }

 private:
  File* file_;
  uint64_t file_size_;
  std::span<char> bytes_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

}  // namespace eshuf
