#include "cluster/store/record_reading.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>
#include <thread>
#include <vector>

#include "cluster/protocol/coding.h"

namespace eshuf {
namespace {

constexpr uint64_t kBytesBetweenYields = 64 * kKiB;

// Short records, from where they are stored end to end to their places in `into`.
class BatchDecoder {
 public:
  // A record of the batch.
  struct Placed {
    uint32_t dictionary;
    const SegmentRow* row;
    size_t stored_at;
    uint64_t at;
  };

  BatchDecoder(const SegmentSource& source, uint64_t skip, std::span<char> into)
      : source_(&source), skip_(skip), into_(into) {}

  // Records of one dictionary are decoded together, since opening it may take as long as thirty do.
  void DecodeAll(std::span<const SegmentRow> rows) {
    const pb::Coding& coding = source_->codebook->coding();
    std::vector<Placed> later;
    Placed next{};
    for (const SegmentRow& row : rows) {
      next.dictionary = row.coded ? DictionaryOf(coding, row.number) : 0;
      next.row = &row;
      coding.ends_size() > 1 ? later.push_back(next) : Decode(next);
      next.stored_at += row.stored_size;
      next.at += row.size;
    }
    std::ranges::sort(later, {}, &Placed::dictionary);
    for (const Placed& record : later) Decode(record);
  }

 private:
  void Decode(const Placed& record) {
    const auto& [dictionary, row, stored_at, at] = record;
    since_yield_ += row->size;
    if (source_->yields && since_yield_ >= kBytesBetweenYields) {
      since_yield_ = 0;
      std::this_thread::yield();
    }
    std::string_view bytes = View(source_->scratch).substr(stored_at, row->stored_size);
    if (row->coded) {
      if (!decompressor_ || opened_ != dictionary) {
        decompressor_ = source_->codebook->Open(opened_ = dictionary);
      }
      const bool whole = at >= skip_ && at + row->size <= skip_ + into_.size();
      const std::span<char> place =
          whole ? into_.subspan(at - skip_, row->size) : std::span(aside_).first(row->size);
      DecodeRecord(*decompressor_, bytes, place);
      if (whole) return;
      bytes = View(place);
    }
    const std::span<char> room = into_.subspan(at - std::min(at, skip_));
    bytes.substr(skip_ - std::min(at, skip_)).copy(room.data(), room.size());
  }

  const SegmentSource* source_;
  uint64_t skip_;
  std::span<char> into_;
  std::optional<Decompressor> decompressor_;
  uint32_t opened_ = 0;
  uint64_t since_yield_ = 0;
  std::array<char, kPieceBytesMax> aside_;  // For a record that is wanted in part.
};

// How many rows at the front lie side by side in the blob.
size_t CountAdjacent(std::span<const SegmentRow> rows) {
  const auto apart = [](const SegmentRow& row, const SegmentRow& next) {
    return row.stored_offset + row.stored_size != next.stored_offset;
  };
  return std::min<size_t>(std::ranges::adjacent_find(rows, apart) - rows.begin() + 1, rows.size());
}

uint64_t StoredBytesOf(std::span<const SegmentRow> adjacent) {
  return adjacent.back().stored_offset + adjacent.back().stored_size -
         adjacent.front().stored_offset;
}

// The next three begin `skip` bytes into the first row's record, and return how many bytes they
// gave.

Task<size_t> ReadPlain(const SegmentSource& source, std::span<const SegmentRow> adjacent,
                       uint64_t skip, std::span<char> into) {
  into = into.first(std::min<uint64_t>(into.size(), StoredBytesOf(adjacent) - skip));
  co_await source.read(adjacent.front().stored_offset + skip, into);
  co_return into.size();
}

Task<size_t> ReadShortOnes(const SegmentSource& source, std::span<const SegmentRow> rows,
                           uint64_t skip, std::span<char> into) {
  size_t count = 0;
  uint64_t bytes = 0;
  size_t stored_bytes = 0;
  for (const SegmentRow& row : rows) {
    if (bytes >= skip + into.size() || IsLongRecord(row.size) ||
        stored_bytes + row.stored_size > source.scratch.size()) {
      break;
    }
    ++count;
    bytes += row.size;
    stored_bytes += row.stored_size;
  }
  if (count == 0) throw Error(ErrorKind::kCorrupt, "a compressed record has an impossible size");
  rows = rows.first(count);
  into = into.first(std::min<uint64_t>(into.size(), bytes - skip));

  std::span<char> room = source.scratch;
  for (std::span<const SegmentRow> rest = rows; !rest.empty();) {
    const std::span<const SegmentRow> adjacent = rest.first(CountAdjacent(rest));
    co_await source.read(adjacent.front().stored_offset, room.first(StoredBytesOf(adjacent)));
    room = room.subspan(StoredBytesOf(adjacent));
    rest = rest.subspan(adjacent.size());
  }
  const auto decode = [&] { BatchDecoder(source, skip, into).DecodeAll(rows); };
  co_await source.compute(bytes, decode);
  co_return into.size();
}

Task<size_t> ReadLongOne(const SegmentSource& source, const SegmentRow& row, uint64_t skip,
                         std::span<char> into) {
  into = into.first(std::min<uint64_t>(into.size(), row.size - skip));
  const uint64_t first = skip / kPieceBytesMax;
  const uint64_t end = DivideUp(skip + into.size(), kPieceBytesMax);
  std::vector<uint32_t> offsets(end - first + 1);
  co_await source.read(row.stored_offset + row.stored_size - PieceOffsetsBytes(row.size) +
                           (first * sizeof(uint32_t)),
                       WritableBytesOf(std::span(offsets)));
  std::vector<SegmentRow> pieces;
  for (size_t i = 0; i + 1 < offsets.size(); ++i) {
    const uint64_t size = std::min(kPieceBytesMax, row.size - ((first + i) * kPieceBytesMax));
    pieces.push_back({{.number = row.number, .size = size},
                      row.stored_offset + offsets[i],
                      offsets[i + 1] - offsets[i],
                      true});
  }
  co_await ReadRecords(source, pieces, skip % kPieceBytesMax, into);
  co_return into.size();
}

}  // namespace

Task<> ReadRecords(const SegmentSource& source, std::span<const SegmentRow> rows, uint64_t skip,
                   std::span<char> into) {
  while (!into.empty()) {
    for (; skip >= rows.front().size; rows = rows.subspan(1)) skip -= rows.front().size;
    size_t count = 0;
    if (source.codebook == nullptr) {
      count = co_await ReadPlain(source, rows.first(CountAdjacent(rows)), skip, into);
    } else if (!IsLongRecord(rows.front().size)) {
      count = co_await ReadShortOnes(source, rows, skip, into);
    } else if (rows.front().coded) {
      count = co_await ReadLongOne(source, rows.front(), skip, into);
    } else {
      count = co_await ReadPlain(source, rows.first(1), skip, into);
    }
    skip += count;
    into = into.subspan(count);
  }
}

}  // namespace eshuf
