#include "cluster/reader/strided.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/store/record_reading.h"
#include "cluster/store/segment.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "runtime/base/run_now.h"

namespace eshuf {
namespace {

// Rows are fetched this many at a time, and across gaps between runs only if those are short.
constexpr uint64_t kWindowRows = 2048;
constexpr uint64_t kGapRowsMax = 32;

constexpr size_t kSizeBytes = sizeof(uint32_t);
constexpr size_t kCrcBytes = sizeof(uint32_t);

Task<> ComputeHere(size_t /*bytes*/, std::function<void()> work) { co_return work(); }

}  // namespace

uint64_t StridedPositions::NextFrom(uint64_t position) const {
  if (width == stride) return std::min(end, position);
  const uint64_t phase = Phase(position);
  return std::min(end, phase < width ? position : position + (stride - phase));
}

uint64_t StridedPositions::CountBelow(uint64_t position) const {
  const auto below = [this](uint64_t limit) {
    const uint64_t shifted = limit + stride - offset;
    return (shifted / stride * width) + std::min(shifted % stride, width);
  };
  return below(position) - below(begin);
}

uint64_t StridedPositions::GroupEnd(uint64_t position) const {
  return std::min(end, position + (width - Phase(position)));
}

// Steps through the selected records.
class StridedRecords::Walk {
 public:
  // It writes each record's size to `sizes`, if given, by the time that it comes to the record.
  Walk(const StridedRecords& records, const Cursor& from, SegmentCache& cache,
       std::span<char> sizes = {})
      : records_(&records), cache_(&cache), sizes_(sizes), stretch_(from.stretch) {
    Enter(from.position);
  }

  [[nodiscard]] bool done() const { return stretch_ == records_->stretches_.size(); }
  [[nodiscard]] uint64_t size() const { return rows_.front().size; }
  [[nodiscard]] uint64_t number() const { return rows_.front().number; }

  // Fills the front of `room` from the records, `within` bytes into the first, and steps past those
  // that it finishes. Returns how many bytes that are.
  size_t Read(uint64_t& within, std::span<char> room, SegmentSource source) {
    size_t filled = 0;
    while (!done() && filled < room.size()) {
      size_t count = 0;
      uint64_t bytes = 0;
      for (; count < rows_.size() && bytes < within + room.size() - filled; ++count) {
        bytes += rows_[count].size;
      }
      const size_t taken = std::min<uint64_t>(room.size() - filled, bytes - within);
      source.read = segment_->reader();
      RunNow(ReadRecords(source, rows_.first(count), within, room.subspan(filled, taken)));
      filled += taken;
      const uint64_t left = bytes - within - taken;
      for (; count > (left > 0 ? 1 : 0); --count) Step();
      within = left > 0 ? size() - left : 0;
    }
    return filled;
  }

  void Step() {
    rows_ = rows_.subspan(1);
    if (MoveTo(position_ + 1)) return;
    ++stretch_;
    Enter(0);
  }

  // Steps to the end, and returns the bytes of all records since the walk began.
  uint64_t Finish() {
    while (!done()) Step();
    return bytes_found_;
  }

  // Once it is done, the cursor goes on to the beginning of the `next` part.
  void Save(Cursor& cursor, Cursor::Part next) const {
    cursor.stretch = done() ? 0 : stretch_;
    cursor.position = done() ? 0 : position_;
    if (done()) cursor.part = next;
  }

 private:
  void Enter(uint64_t position) {
    for (; !done(); ++stretch_, position = 0) {
      const auto& [placed, positions] = records_->stretches_[stretch_];
      segment_ = std::make_unique<CachedSegment>(*records_->store_, *cache_, placed->segment,
                                                 positions.is_sparse());
      if (MoveTo(std::max(position, positions.begin))) return;
    }
  }

  // To the stretch's first selected record from `from` on. False if there is none.
  bool MoveTo(uint64_t from) {
    const auto& [placed, positions] = records_->stretches_[stretch_];
    position_ = positions.NextFrom(from);
    if (position_ == positions.end) return false;
    if (!rows_.empty()) return true;
    const uint64_t end = positions.stride - positions.width <= kGapRowsMax
                             ? positions.end
                             : positions.GroupEnd(position_);
    const uint64_t count = std::min(end - position_, kWindowRows);
    segment_->FindRows(position_ - placed->first_position, count, window_);
    size_t kept = 0;
    for (uint64_t next = position_; next < position_ + count; next = positions.NextFrom(next + 1)) {
      const SegmentRow& row = window_[kept++] = window_[next - position_];
      bytes_found_ += row.size;
      if (!sizes_.empty()) Put(static_cast<uint32_t>(row.size), sizes_);
    }
    rows_ = std::span(window_).first(kept);
    return true;
  }

  const StridedRecords* records_;
  SegmentCache* cache_;
  std::span<char> sizes_;
  std::unique_ptr<CachedSegment> segment_;
  size_t stretch_;
  uint64_t position_ = 0;
  std::vector<SegmentRow> window_;
  std::span<const SegmentRow> rows_;  // The window's selected ones, from `position_` on.
  uint64_t bytes_found_ = 0;
};

uint64_t CountSelected(std::span<const Stretch> stretches) {
  uint64_t count = 0;
  for (const Stretch& stretch : stretches) count += stretch.positions.count();
  return count;
}

bool NeedsCodebook(std::span<const Stretch> stretches, Selection selection) {
  const auto coded = [](const Stretch& each) { return IsCoded(each.placed->segment); };
  return selection == Selection::kContents && std::ranges::any_of(stretches, coded);
}

uint64_t StridedRecords::BodyBytes(SegmentCache& cache) const {
  if (selection_ == Selection::kNumbers) return (count_ * sizeof(uint64_t)) + kCrcBytes;
  return (count_ * kSizeBytes) + Walk(*this, {}, cache).Finish() + kCrcBytes;
}

bool StridedRecords::coded() const { return NeedsCodebook(stretches_, selection_); }

std::string_view StridedRecords::Next(Cursor& cursor, const PieceMeans& means) const {
  std::span<char> piece = means.memory;
  SegmentSource source{.decoding = means.decoding, .compute = ComputeHere};
  if (means.decoding != nullptr) {
    source.scratch = Carve<char>(piece, std::max(piece.size() / 3, kDecodingScratchBytesMin));
  }
  std::span<char> room = piece;
  const auto filled = [&] { return View(piece.first(piece.size() - room.size())); };

  // If the first piece has room for all sizes, one walk finds them along with the records.
  std::span<char> sizes;
  if (cursor.body_bytes == 0) {
    if (selection_ == Selection::kContents && count_ * kSizeBytes <= room.size()) {
      sizes = room.first(count_ * kSizeBytes);
      room = room.subspan(sizes.size());
      cursor.part = Cursor::kRecords;
    } else {
      cursor.body_bytes = BodyBytes(means.cache);
    }
  }
  if (cursor.part == Cursor::kSizes && selection_ == Selection::kNumbers) {
    Walk walk(*this, cursor, means.cache);
    for (; !walk.done() && room.size() >= sizeof(uint64_t); walk.Step()) Put(walk.number(), room);
    walk.Save(cursor, Cursor::kCrc);
  } else if (cursor.part == Cursor::kSizes) {
    Walk walk(*this, cursor, means.cache);
    for (; !walk.done() && room.size() >= kSizeBytes; walk.Step())
      Put(static_cast<uint32_t>(walk.size()), room);
    walk.Save(cursor, Cursor::kRecords);
  }
  if (cursor.part == Cursor::kRecords) {
    Walk walk(*this, cursor, means.cache, sizes);
    const size_t most = std::min(room.size(), means.record_bytes_max);
    room = room.subspan(walk.Read(cursor.within, room.first(most), source));
    walk.Save(cursor, Cursor::kCrc);
    if (cursor.body_bytes == 0) cursor.body_bytes = sizes.size() + walk.Finish() + kCrcBytes;
  }
  cursor.crc = Crc32(filled(), cursor.crc);
  if (cursor.part == Cursor::kCrc && room.size() >= kCrcBytes) {
    Put(cursor.crc, room);
    cursor.part = Cursor::kDone;
  }
  return filled();
}

}  // namespace eshuf
