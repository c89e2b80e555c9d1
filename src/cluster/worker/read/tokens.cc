#include "cluster/worker/read/tokens.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/store/record_reading.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "runtime/base/run_now.h"

namespace eshuf {
namespace {

constexpr uint64_t kFrameTokens = 32 * kKiB;
constexpr uint64_t kRowsAtOnceMax = 1024;
constexpr size_t kScratchBytes = 2 * kDecodingScratchBytesMin;
constexpr size_t kCrcBytes = sizeof(uint32_t);

uint64_t CountOf(const StridedPositions& positions) {
  const auto below = [&](uint64_t position) {
    const uint64_t shifted = position + positions.stride - positions.offset;
    return (shifted / positions.stride * positions.width) +
           std::min(shifted % positions.stride, positions.width);
  };
  return below(positions.end) - below(positions.begin);
}

Task<> ReadHere(BlobReader& blob, uint64_t offset, std::span<char> into) {
  co_return blob.Read(offset, into);
}

Task<> DecodeHere(size_t /*bytes*/, std::function<void()> work) { co_return work(); }

}  // namespace

// Steps through the selected tokens. Calls block.
class TokensBody::Walk {
 public:
  Walk(const TokensBody& body, Cursor& cursor, SegmentSource source)
      : body_(&body), cursor_(&cursor), source_(std::move(source)) {}

  void FillFrame(uint64_t count, std::span<char> frame) {
    const uint64_t width = body_->token_bytes_;
    const std::span<char> bits = frame.subspan(count * width);
    std::ranges::fill(bits, 0);
    for (uint64_t done = 0; done < count;) {
      const uint64_t wanted = std::min(Seek(), count - done);
      const uint64_t skip = SkipRowsBefore(cursor_->token * width - placed().first_byte);
      uint64_t bytes = 0;  // Of the rows so far, with what is skipped.
      for (size_t i = 0; i < rows_.size() && bytes < skip + (wanted * width); ++i) {
        const uint64_t bit = done + ((bytes - skip) / width);
        if (bytes >= skip) bits[bit / 8] = static_cast<char>(bits[bit / 8] | (1 << (bit % 8)));
        bytes += rows_[i].size;
      }
      const uint64_t found = std::min(wanted, (bytes - skip) / width);
      if (found == 0) throw Error(ErrorKind::kInvalid, "the records are not tokens of that size");
      RunNow(ReadRecords(source_, rows_, skip, frame.subspan(done * width, found * width)));
      cursor_->token += found;
      done += found;
    }
  }

 private:
  [[nodiscard]] const PlacedSegment& placed() const {
    return *body_->stretches_[cursor_->stretch].placed;
  }

  // Moves to the next selected token, and says how many follow each other from there.
  uint64_t Seek() {
    for (;; ++cursor_->stretch, cursor_->token = 0, blob_.reset()) {
      const StridedPositions& positions = body_->stretches_[cursor_->stretch].positions;
      cursor_->token = positions.NextFrom(std::max(cursor_->token, positions.begin));
      if (cursor_->token == positions.end) continue;
      const bool gapless = positions.width == positions.stride;
      run_tokens_ = (gapless ? positions.end : positions.GroupEnd(cursor_->token)) - cursor_->token;
      return run_tokens_;
    }
  }

  // Leaves first the row that holds the segment's byte at `offset`, and says how far into it.
  uint64_t SkipRowsBefore(uint64_t offset) {
    if (!blob_) {
      source_.read = std::bind_front(
          ReadHere,
          std::ref(blob_.emplace(body_->epochs_->worker().blobs, placed().segment.blob())));
      rows_ = {};
    }
    for (; !rows_.empty() && slice_.offset + rows_.front().size <= offset;
         rows_ = rows_.subspan(1)) {
      slice_.offset += rows_.front().size;
    }
    if (rows_.empty()) {
      slice_ = RunNow(FindBytes(placed().segment, offset, run_tokens_ * body_->token_bytes_,
                                kRowsAtOnceMax, source_.read));
      rows_ = slice_.rows;
    }
    return offset - slice_.offset;
  }

  const TokensBody* body_;
  Cursor* cursor_;
  SegmentSource source_;
  std::optional<BlobReader> blob_;  // Of the cursor's stretch.
  uint64_t run_tokens_ = 0;
  SegmentSlice slice_;  // Its offset is that of the first of `rows_`, which are its last ones.
  std::span<const SegmentRow> rows_;
};

TokensBody::TokensBody(EpochAccess& epochs, JobId job, std::vector<Stretch> stretches,
                       uint64_t token_bytes)
    : epochs_(&epochs), job_(job), stretches_(std::move(stretches)), token_bytes_(token_bytes) {
  for (const Stretch& stretch : stretches_) tokens_ += CountOf(stretch.positions);
}

size_t TokensBody::FrameBytes(uint64_t tokens) const {
  return (tokens * token_bytes_) + DivideUp(tokens, 8);
}

size_t TokensBody::buffer_bytes() const {
  const size_t least = kScratchBytes + FrameBytes(kFrameTokens) + kCrcBytes;
  return std::clamp(epochs_->worker().readers.capacity() / 16, std::max(least, 496 * kKiB), kMiB);
}

Task<std::shared_ptr<const Codebook>> TokensBody::CodebookIfNeeded() {
  const auto coded = [](const Stretch& each) { return IsCoded(each.placed->segment); };
  if (std::ranges::none_of(stretches_, coded)) co_return nullptr;
  co_return co_await epochs_->codebooks().Get(job_);
}

Task<uint64_t> TokensBody::Measure() {
  co_await CodebookIfNeeded();
  WorkerContext& worker = epochs_->worker();
  co_await worker.host.Offload([&] {
    for (const Stretch& each : stretches_) BlobReader(worker.blobs, each.placed->segment.blob());
  });
  co_return FrameBytes(tokens_) + kCrcBytes;
}

std::string_view TokensBody::MakeFrames(Cursor& cursor, std::span<char> memory,
                                        const Codebook* codebook) const {
  const std::span<char> scratch = Carve<char>(memory, kScratchBytes);
  Walk walk(*this, cursor, {.codebook = codebook, .compute = DecodeHere, .scratch = scratch});
  size_t used = 0;
  while (cursor.tokens < tokens_ && used + FrameBytes(kFrameTokens) + kCrcBytes <= memory.size()) {
    const uint64_t count = std::min(kFrameTokens, tokens_ - cursor.tokens);
    const std::span<char> frame = memory.subspan(used, FrameBytes(count));
    walk.FillFrame(count, frame);
    cursor.crc = Crc32(View(frame), cursor.crc);
    cursor.tokens += count;
    used += frame.size();
  }
  if (cursor.tokens == tokens_) {
    std::memcpy(&memory[used], &cursor.crc, kCrcBytes);
    used += kCrcBytes;
  }
  cursor.offset += used;
  return View(memory.first(used));
}

Task<std::string_view> TokensBody::Fill(uint64_t offset, uint64_t /*wanted_bytes*/,
                                        std::span<char> buffer) {
  if (offset == next_piece_.offset) piece_ = next_piece_;
  const std::shared_ptr<const Codebook> codebook = co_await CodebookIfNeeded();
  Cursor cursor = piece_;
  std::string_view bytes;
  co_await epochs_->worker().host.Offload(
      [&] { bytes = MakeFrames(cursor, buffer.first(buffer_bytes()), codebook.get()); });
  next_piece_ = cursor;
  co_return bytes.substr(offset - piece_.offset);
}

}  // namespace eshuf
