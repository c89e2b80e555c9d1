#include "cluster/reader/strided_tokens.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "runtime/base/run_now.h"

namespace eshuf {
namespace {

constexpr uint64_t kRowsAtOnceMax = 1024;
constexpr size_t kScratchBytes = 2 * kDecodingScratchBytesMin;
constexpr size_t kCrcBytes = sizeof(uint32_t);
constexpr size_t kPartBytes = sizeof(uint32_t) + sizeof(uint64_t);

static_assert(kScratchBytes + (kFrameTokens * sizeof(uint64_t)) + (kFrameTokens / 8) + kCrcBytes <=
              PieceMeans::kMemoryBytesAmple);

Task<> DecodeHere(size_t /*bytes*/, std::function<void()> work) { co_return work(); }

}  // namespace

// Steps through the selected tokens, of which there must be some left.
class StridedTokens::Walk {
 public:
  Walk(const StridedTokens& all, Cursor& cursor, SegmentCache& cache)
      : all_(&all), cursor_(&cursor), cache_(&cache) {}

  void FillFrame(uint64_t count, std::span<char> frame, SegmentSource source) {
    const uint64_t width = all_->token_bytes_;
    const std::span<char> bits = frame.subspan(count * width);
    std::ranges::fill(bits, 0);
    for (uint64_t done = 0; done < count;) {
      const uint64_t skip = Seek();
      const uint64_t wanted = std::min(run_tokens_, count - done);
      uint64_t bytes = 0;  // Of the rows so far, with what is skipped.
      for (size_t i = 0; i < rows_.size() && bytes < skip + (wanted * width); ++i) {
        const uint64_t bit = done + ((bytes - skip) / width);
        if (bytes >= skip) bits[bit / 8] = static_cast<char>(bits[bit / 8] | (1 << (bit % 8)));
        bytes += rows_[i].size;
      }
      const uint64_t found = Take(wanted, bytes - skip);
      source.read = read_;
      RunNow(ReadRecords(source, rows_, skip, frame.subspan(done * width, found * width)));
      done += found;
    }
  }

  // How many of the next tokens follow each other in one document, and its number.
  std::pair<uint32_t, uint64_t> TakePart() {
    const uint64_t skip = Seek();
    return {Take(run_tokens_, rows_.front().size - skip), rows_.front().number};
  }

 private:
  uint64_t Take(uint64_t wanted, uint64_t bytes_there) {
    const uint64_t found = std::min(wanted, bytes_there / all_->token_bytes_);
    if (found == 0) throw Error(ErrorKind::kInvalid, "the records are not tokens of that size");
    cursor_->token += found;
    cursor_->tokens += found;
    return found;
  }

  // Moves to the next selected token. Leaves its row first, and says how many bytes into it.
  uint64_t Seek() {
    for (;; ++cursor_->stretch, cursor_->token = 0, blob_.reset()) {
      const auto& [placed, positions] = all_->stretches_[cursor_->stretch];
      cursor_->token = positions.NextFrom(std::max(cursor_->token, positions.begin));
      if (cursor_->token == positions.end) continue;
      const bool gapless = positions.width == positions.stride;
      run_tokens_ = (gapless ? positions.end : positions.GroupEnd(cursor_->token)) - cursor_->token;
      return SkipRowsBefore(placed->segment,
                            (cursor_->token * all_->token_bytes_) - placed->first_byte);
    }
  }

  uint64_t SkipRowsBefore(const pb::Segment& segment, uint64_t offset) {
    if (!blob_) {
      const bool is_sparse = all_->stretches_[cursor_->stretch].positions.is_sparse();
      read_ = blob_.emplace(*all_->store_, *cache_, segment, is_sparse).reader();
      rows_ = {};
    }
    for (; !rows_.empty() && slice_.offset + rows_.front().size <= offset;
         rows_ = rows_.subspan(1)) {
      slice_.offset += rows_.front().size;
    }
    if (rows_.empty()) {
      slice_ = RunNow(
          FindBytes(segment, offset, run_tokens_ * all_->token_bytes_, kRowsAtOnceMax, read_));
      rows_ = slice_.rows;
    }
    return offset - slice_.offset;
  }

  const StridedTokens* all_;
  Cursor* cursor_;
  SegmentCache* cache_;
  std::optional<CachedSegment> blob_;  // Of the cursor's stretch.
  BlobRangeReader read_;
  uint64_t run_tokens_ = 0;  // The selected ones that follow each other from the cursor on.
  SegmentSlice slice_;       // Its offset is that of the first of `rows_`, which are its last ones.
  std::span<const SegmentRow> rows_;
};

StridedTokens::StridedTokens(BlobStore& store, std::vector<Stretch> stretches, Selection selection,
                             uint64_t token_bytes)
    : store_(&store),
      stretches_(std::move(stretches)),
      selection_(selection),
      token_bytes_(token_bytes),
      tokens_(CountSelected(stretches_)) {}

size_t StridedTokens::FrameBytes(uint64_t tokens) const {
  return (tokens * token_bytes_) + DivideUp(tokens, 8);
}

uint64_t StridedTokens::BodyBytes(SegmentCache& cache) const {
  if (selection_ == Selection::kContents) return FrameBytes(tokens_) + kCrcBytes;
  uint64_t bytes = kCrcBytes;
  Cursor cursor;
  for (Walk walk(*this, cursor, cache); cursor.tokens < tokens_; walk.TakePart())
    bytes += kPartBytes;
  return bytes;
}

bool StridedTokens::coded() const { return NeedsCodebook(stretches_, selection_); }

size_t StridedTokens::PutFrames(Cursor& cursor, std::span<char> room, const PieceMeans& means,
                                const SegmentSource& source) const {
  size_t used = 0;
  for (Walk walk(*this, cursor, means.cache);
       cursor.tokens < tokens_ && used < means.record_bytes_max;) {
    const uint64_t count = std::min(kFrameTokens, tokens_ - cursor.tokens);
    if (used + FrameBytes(count) > room.size()) break;
    walk.FillFrame(count, room.subspan(used, FrameBytes(count)), source);
    used += FrameBytes(count);
  }
  return used;
}

size_t StridedTokens::PutNumbers(Cursor& cursor, std::span<char> room, SegmentCache& cache) const {
  const size_t room_bytes = room.size();
  for (Walk walk(*this, cursor, cache); cursor.tokens < tokens_ && room.size() >= kPartBytes;) {
    const auto [tokens, number] = walk.TakePart();
    Put(tokens, room);
    Put(number, room);
  }
  return room_bytes - room.size();
}

std::string_view StridedTokens::Next(Cursor& cursor, const PieceMeans& means) const {
  if (cursor.body_bytes == 0) cursor.body_bytes = BodyBytes(means.cache);
  std::span<char> memory = means.memory;
  const SegmentSource source{.decoding = means.decoding,
                             .compute = DecodeHere,
                             .scratch = Carve<char>(memory, kScratchBytes)};
  const std::span<char> room = memory.first(memory.size() - kCrcBytes);
  const size_t used = selection_ == Selection::kContents ? PutFrames(cursor, room, means, source)
                                                         : PutNumbers(cursor, room, means.cache);
  cursor.crc = Crc32(View(memory.first(used)), cursor.crc);
  std::span<char> rest = memory.subspan(used);
  if (cursor.tokens == tokens_) Put(cursor.crc, rest);
  return View(memory.first(memory.size() - rest.size()));
}

}  // namespace eshuf
