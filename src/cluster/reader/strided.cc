#include "cluster/reader/strided.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <optional>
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
constexpr uint64_t kGapRowsMax = 256;

constexpr uint64_t kCachePageBytesMin = 16 * kKiB;

// Spares small reads that are close together the checking of the same page again.
class PageCache {
 public:
  PageCache(BlobStore& store, const pb::Blob& blob, std::span<char> memory)
      : reader_(store, blob),
        blob_bytes_(blob.size()),
        page_bytes_(std::max(reader_.page_bytes(), kCachePageBytesMin)) {
    for (; !memory.empty(); memory = memory.subspan(page_bytes_)) {
      slots_.push_back({.bytes = memory.first(page_bytes_)});
    }
  }

  void Read(uint64_t offset, std::span<char> into) {
    if (into.size() >= 2 * page_bytes_) return reader_.Read(offset, into);
    while (!into.empty()) {
      const std::string_view bytes = Page(offset / page_bytes_).substr(offset % page_bytes_);
      const size_t size = bytes.copy(into.data(), into.size());
      offset += size;
      into = into.subspan(size);
    }
  }

  Task<> ReadAsTask(uint64_t offset, std::span<char> into) { co_return Read(offset, into); }

 private:
  struct Slot {
    std::optional<uint64_t> page;
    std::span<char> bytes;
  };

  std::string_view Page(uint64_t page) {
    if (page >= DivideUp(blob_bytes_, page_bytes_)) {
      throw Error(ErrorKind::kCorrupt, "a record reaches past the end of its segment");
    }
    const size_t size = std::min(page_bytes_, blob_bytes_ - (page * page_bytes_));
    const auto slot = std::ranges::find(slots_.begin(), slots_.end() - 1, page, &Slot::page);
    if (slot->page != page) reader_.Read(page * page_bytes_, slot->bytes.first(size));
    slot->page = page;
    std::rotate(slots_.begin(), slot, slot + 1);
    return View(slots_.front().bytes.first(size));
  }

  BlobReader reader_;
  uint64_t blob_bytes_;
  uint64_t page_bytes_;
  std::vector<Slot> slots_;  // The last used first.
};

Task<> ComputeHere(size_t /*bytes*/, std::function<void()> work) { co_return work(); }

}  // namespace

uint64_t StridedPositions::NextFrom(uint64_t position) const {
  const uint64_t phase = Phase(position);
  return std::min(end, phase < width ? position : position + (stride - phase));
}

uint64_t StridedPositions::GroupEnd(uint64_t position) const {
  return std::min(end, position + (width - Phase(position)));
}

// Steps through the selected records.
class StridedRecords::Walk {
 public:
  Walk(const StridedRecords& records, const Cursor& from, std::span<char> memory)
      : records_(&records), cache_memory_(memory.first(kCacheBytes)), stretch_(from.stretch) {
    Enter(from.position);
  }

  [[nodiscard]] bool done() const { return stretch_ == records_->stretches_.size(); }
  [[nodiscard]] uint64_t size() const { return window_.rows[position_ - window_begin_].size; }
  [[nodiscard]] uint64_t number() const { return window_.rows[position_ - window_begin_].number; }

  // Fills the front of `room` from the selected records of the window, `within` bytes into the
  // first, and steps past those that it finishes. Returns how many bytes that are.
  size_t Read(uint64_t& within, std::span<char> room, SegmentSource source) {
    const auto& [placed, positions] = records_->stretches_[stretch_];
    const uint64_t window_end = window_begin_ + window_.rows.size();
    std::vector<SegmentRow> rows;
    uint64_t bytes = 0;
    for (uint64_t next = position_; next < window_end && bytes < within + room.size();
         next = positions.NextFrom(next + 1)) {
      position_ = next;
      bytes += rows.emplace_back(window_.rows[next - window_begin_]).size;
    }
    room = room.first(std::min<uint64_t>(room.size(), bytes - within));
    source.read = std::bind_front(&PageCache::ReadAsTask, &*cache_);
    RunNow(ReadRecords(source, rows, within, room));
    const uint64_t left = bytes - within - room.size();
    within = left > 0 ? size() - left : 0;
    if (left == 0) Step();
    return room.size();
  }

  void Step() {
    if (MoveTo(position_ + 1)) return;
    ++stretch_;
    Enter(0);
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
      cache_.reset();
      if (MoveTo(std::max(position, records_->stretches_[stretch_].positions.begin))) return;
    }
  }

  // To the stretch's first selected record from `from` on. False if there is none.
  bool MoveTo(uint64_t from) {
    const auto& [placed, positions] = records_->stretches_[stretch_];
    const uint64_t position = positions.NextFrom(from);
    if (position == positions.end) return false;
    if (cache_ && position < window_begin_ + window_.rows.size()) {
      position_ = position;
      return true;
    }
    if (!cache_) cache_.emplace(*records_->store_, placed->segment.blob(), cache_memory_);
    const uint64_t end = positions.stride - positions.width <= kGapRowsMax
                             ? positions.end
                             : positions.GroupEnd(position);
    window_ = RunNow(FindRecords(placed->segment, position - placed->first_position,
                                 std::min(end - position, kWindowRows),
                                 std::bind_front(&PageCache::ReadAsTask, &*cache_)));
    position_ = window_begin_ = position;
    return true;
  }

  const StridedRecords* records_;
  std::span<char> cache_memory_;
  std::optional<PageCache> cache_;
  size_t stretch_;
  SegmentSlice window_;
  uint64_t window_begin_ = 0;
  uint64_t position_ = 0;
};

bool NeedsCodebook(std::span<const Stretch> stretches, Selection selection) {
  const auto coded = [](const Stretch& each) { return IsCoded(each.placed->segment); };
  return selection == Selection::kContents && std::ranges::any_of(stretches, coded);
}

StridedTotals StridedRecords::Measure(std::span<char> memory) const {
  StridedTotals totals;
  for (Walk walk(*this, {}, memory); !walk.done(); walk.Step()) {
    ++totals.count;
    totals.body_bytes +=
        selection_ == Selection::kNumbers ? sizeof(uint64_t) : sizeof(uint32_t) + walk.size();
  }
  return totals;
}

bool StridedRecords::coded() const { return NeedsCodebook(stretches_, selection_); }

std::string_view StridedRecords::Next(Cursor& cursor, std::span<char> memory,
                                      size_t record_bytes_max, Decoding* decoding) const {
  std::span<char> piece = memory.subspan(kCacheBytes);
  SegmentSource source{.decoding = decoding, .compute = ComputeHere};
  if (decoding != nullptr) {
    source.scratch = Carve<char>(piece, std::max(piece.size() / 3, kDecodingScratchBytesMin));
  }
  std::span<char> room = piece;
  const auto put = [&room](auto value) {
    std::memcpy(room.data(), &value, sizeof value);
    room = room.subspan(sizeof value);
  };
  const auto filled = [&] { return View(piece.first(piece.size() - room.size())); };

  if (cursor.part == Cursor::kSizes && selection_ == Selection::kNumbers) {
    Walk walk(*this, cursor, memory);
    for (; !walk.done() && room.size() >= sizeof(uint64_t); walk.Step()) put(walk.number());
    walk.Save(cursor, Cursor::kCrc);
  } else if (cursor.part == Cursor::kSizes) {
    Walk walk(*this, cursor, memory);
    for (; !walk.done() && room.size() >= sizeof(uint32_t); walk.Step())
      put(static_cast<uint32_t>(walk.size()));
    walk.Save(cursor, Cursor::kRecords);
  }
  if (cursor.part == Cursor::kRecords) {
    Walk walk(*this, cursor, memory);
    for (size_t left = std::min(room.size(), record_bytes_max); !walk.done() && left > 0;) {
      const size_t read = walk.Read(cursor.within, room.first(left), source);
      room = room.subspan(read);
      left -= read;
    }
    walk.Save(cursor, Cursor::kCrc);
  }
  cursor.crc = Crc32(filled(), cursor.crc);
  if (cursor.part == Cursor::kCrc && room.size() >= sizeof(uint32_t)) {
    put(cursor.crc);
    cursor.part = Cursor::kDone;
  }
  return filled();
}

}  // namespace eshuf
