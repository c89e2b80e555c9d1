#include "cluster/store/record_reading.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/protocol/coding.h"

namespace eshuf {
namespace {

// A short record of a batch.
struct Placed {
  uint32_t dictionary;
  const SegmentRow* row;
  size_t stored_at;
  uint64_t at;
};

// Records of one dictionary are decoded together, since opening it may take as long as thirty do.
std::vector<Placed> InOrderOfDictionaries(const pb::Coding& coding,
                                          std::span<const SegmentRow> rows) {
  std::vector<Placed> records;
  records.reserve(rows.size());
  Placed next{};
  for (const SegmentRow& row : rows) {
    records.push_back(
        {row.coded ? DictionaryOf(coding, row.number) : 0, &row, next.stored_at, next.at});
    next.stored_at += row.stored_size;
    next.at += row.size;
  }
  if (coding.ends_size() > 1) std::ranges::sort(records, {}, &Placed::dictionary);
  return records;
}

void Decode(Decoding& decoding, std::span<const SegmentRow> rows, std::string_view stored,
            uint64_t skip, std::span<char> into) {
  std::optional<Decompressor> decompressor;
  std::optional<uint32_t> opened;
  std::array<char, kPieceBytesMax> aside;  // For a record that is wanted in part.
  for (const auto& [dictionary, row, stored_at, at] :
       InOrderOfDictionaries(decoding.coding(), rows)) {
    std::string_view bytes = stored.substr(stored_at, row->stored_size);
    if (row->coded) {
      if (std::exchange(opened, dictionary) != dictionary) decompressor = decoding.Open(dictionary);
      if (!decompressor) continue;
      const bool whole = at >= skip && at + row->size <= skip + into.size();
      const std::span<char> record =
          whole ? into.subspan(at - skip, row->size) : std::span(aside).first(row->size);
      DecodeRecord(*decompressor, bytes, record);
      if (whole) continue;
      bytes = View(record);
    }
    const std::span<char> room = into.subspan(at - std::min(at, skip));
    bytes.substr(skip - std::min(at, skip)).copy(room.data(), room.size());
  }
}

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
  const auto decode = [&] { Decode(*source.decoding, rows, View(source.scratch), skip, into); };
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
    if (source.decoding == nullptr) {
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
