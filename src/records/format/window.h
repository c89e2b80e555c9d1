// The buffer in which a file's bytes become a batch of records where they lie:
//
//   | earlier batches | records | open record | dropped | pending | room |
//
// Bytes are read in behind `pending`, and a Cutter keeps or drops them from its front. They move
// only to close the gap that dropping leaves.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>
#include <string_view>

namespace eshuf {

class Window {
 public:
  static constexpr uint64_t kNoStop = std::numeric_limits<uint64_t>::max();

  // A batch is full at `batch_bytes`, or with a size in each of `sizes`.
  Window(std::span<char> bytes, std::span<uint32_t> sizes, size_t batch_bytes)
      : bytes_(bytes), sizes_(sizes), batch_bytes_(batch_bytes) {}

  // For cutters.

  [[nodiscard]] std::string_view pending() const {
    return {bytes_.data() + pending_, filled_ - pending_};
  }

  [[nodiscard]] uint64_t offset() const { return filled_offset_ - (filled_ - pending_); }
  // Nothing follows the pending bytes.
  [[nodiscard]] bool at_end() const { return at_end_; }
  // While this holds, another record may be begun.
  [[nodiscard]] bool wants_record() const { return !full() && offset() < stop_offset_; }
  [[nodiscard]] uint64_t stop_offset() const { return stop_offset_; }
  [[nodiscard]] size_t open_bytes() const { return kept_ - open_; }

  [[nodiscard]] std::span<char> open_record() { return bytes_.subspan(open_, kept_ - open_); }

  // Adds pending bytes to the open record, which begins here in the file if none is open.
  void Keep(size_t count) {
    if (open_offset_ == kNoStop) open_offset_ = offset();
    if (kept_ != pending_) std::memmove(bytes_.data() + kept_, pending().data(), count);
    kept_ += count;
    pending_ += count;
    kept_offset_ = offset();
  }

  void Drop(size_t count) { pending_ += count; }

  void EndRecord() {
    NoteSize(open_bytes(), open_offset_);
    sizes_[records_++] = static_cast<uint32_t>(open_bytes());
    Close();
  }

  // Takes `count` records while they are wanted, where the i-th ends `end(i)` bytes into what is
  // pending now. Returns how many it took. No record may be open.
  size_t TakeRecords(size_t count, const auto& end) {
    if (count == 0 || !wants_record()) return 0;
    const uint64_t start = offset();
    const size_t bytes_wanted = std::min(batch_bytes_ - (open_ - batch_), stop_offset_ - start);
    count = std::min(count, sizes_.size() - records_);
    while (count > 1 && end(count - 2) >= bytes_wanted) --count;

    uint32_t* const sizes = &sizes_[records_];
    size_t largest = end(0);
    sizes[0] = static_cast<uint32_t>(largest);
    for (size_t i = 1; i < count; ++i) {
      const auto size = end(i) - end(i - 1);
      sizes[i] = static_cast<uint32_t>(size);
      largest = std::max<size_t>(largest, size);
    }
    for (size_t i = 0; largest > largest_bytes_ && i < count; ++i) {
      const size_t begin = i == 0 ? 0 : end(i - 1);
      NoteSize(end(i) - begin, start + begin);
    }
    records_ += count;
    Keep(end(count - 1));
    Close();
    return count;
  }

  void TakeRecord(size_t count) {
    Keep(count);
    EndRecord();
  }

  // For readers.

  // Forgets pending bytes. The next to come are a file's from `offset`, and no record of theirs
  // is wanted that begins at or after `stop_offset`.
  void BeginExtent(uint64_t offset, uint64_t stop_offset) {
    pending_ = filled_ = kept_ = open_;
    filled_offset_ = offset;
    stop_offset_ = stop_offset;
    first_offset_ = kNoStop;
    at_end_ = false;
  }

  // Forgets the records.
  void BeginBatch() {
    batch_ = open_;
    records_ = 0;
    first_offset_ = kNoStop;
  }

  // Where the next bytes go. Views of the window do not last beyond this call.
  std::span<char> MakeRoom() {
    if (batch_ > 0) std::memmove(bytes_.data(), bytes_.data() + batch_, kept_ - batch_);
    open_ -= batch_;
    kept_ -= batch_;
    batch_ = 0;
    if (pending_ > kept_) std::memmove(bytes_.data() + kept_, pending().data(), pending().size());
    filled_ -= pending_ - kept_;
    pending_ = kept_;
    return bytes_.subspan(filled_);
  }

  void Filled(size_t count, bool at_end) {
    filled_ += count;
    filled_offset_ += count;
    at_end_ = at_end;
  }

  [[nodiscard]] bool full() const {
    return open_ - batch_ >= batch_bytes_ || records_ == sizes_.size();
  }
  // How many more bytes would be of use, not counting the end of the last record.
  [[nodiscard]] size_t bytes_wanted() const {
    return std::min(batch_bytes_ - std::min(batch_bytes_, filled_ - batch_),
                    stop_offset_ - std::min(stop_offset_, filled_offset_));
  }
  [[nodiscard]] std::string_view records() const {
    return {bytes_.data() + batch_, open_ - batch_};
  }
  [[nodiscard]] std::span<const uint32_t> sizes() const { return sizes_.first(records_); }

  // Where in the file the open record begins, or else the pending bytes.
  [[nodiscard]] uint64_t open_offset() const { return std::min(open_offset_, offset()); }
  // Where in the file this batch's records of this extent begin and end, if it has any.
  [[nodiscard]] uint64_t first_offset() const { return first_offset_; }
  [[nodiscard]] uint64_t last_offset() const { return last_offset_; }
  [[nodiscard]] size_t largest_bytes() const { return largest_bytes_; }
  [[nodiscard]] uint64_t largest_offset() const { return largest_offset_; }

 private:
  void Close() {
    first_offset_ = std::min(first_offset_, open_offset_);
    last_offset_ = kept_offset_;
    open_offset_ = kNoStop;
    open_ = kept_;
  }

  void NoteSize(size_t size, uint64_t offset) {
    if (size <= largest_bytes_) return;
    largest_bytes_ = size;
    largest_offset_ = offset;
  }

  std::span<char> bytes_;
  std::span<uint32_t> sizes_;
  size_t batch_bytes_;
  size_t records_ = 0;

  // Places in `bytes_`, in ascending order.
  size_t batch_ = 0;
  size_t open_ = 0;
  size_t kept_ = 0;
  size_t pending_ = 0;
  size_t filled_ = 0;

  // Places in the decoded file.
  uint64_t first_offset_ = kNoStop;
  uint64_t last_offset_ = 0;
  uint64_t open_offset_ = kNoStop;
  uint64_t kept_offset_ = 0;
  uint64_t filled_offset_ = 0;
  uint64_t stop_offset_ = kNoStop;
  bool at_end_ = false;

  size_t largest_bytes_ = 0;
  uint64_t largest_offset_ = 0;
};

}  // namespace eshuf
