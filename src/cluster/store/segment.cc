#include "cluster/store/segment.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/store/segment_layout.h"
#include "records/codec/coded_record.h"
#include "runtime/base/checksum.h"
#include "runtime/base/run_now.h"

namespace eshuf {
namespace {

constexpr uint64_t kMarksAtOnce = 128;

// It reads eight bytes, whatever the width.
uint64_t LoadNarrow(const char* bytes, size_t width) {
  return LoadAs<uint64_t>(bytes) & (~uint64_t{0} >> (64 - (8 * width)));
}

void CheckFooter(const SegmentFooter& footer, const pb::Blob& blob) {
  if (footer.version == 0 || footer.version > kCodedSegmentVersion || footer.size_width > 8 ||
      footer.number_width > 8) {
    throw Error(ErrorKind::kInvalid, "{} is not a segment of version {} or earlier", blob.name(),
                kCodedSegmentVersion);
  }
}

// A segment's rows and marks.
class Table {
 public:
  // The arguments must outlive it.
  static Task<Table> Open(const pb::Segment& segment, const BlobRangeReader& read) {
    if (segment.size_width() != 0) {
      co_return Table(segment, read, segment.size_width(), segment.number_width());
    }
    SegmentFooter footer{};
    co_await read(segment.blob().size() - sizeof footer, WritableBytesOf(std::span(&footer, 1)));
    CheckFooter(footer, segment.blob());
    co_return Table(segment, read, footer.size_width, footer.number_width);
  }

  [[nodiscard]] uint64_t marks() const { return DivideUp(records_, kRecordsPerMark); }

  Task<std::vector<SegmentMark>> ReadMarks(uint64_t first, uint64_t count) const {
    const size_t width = MarkBytes(coded_);
    std::string bytes(count * width, '\0');
    co_await (*read_)(RowOffset(records_) + (first * width), bytes);
    std::vector<SegmentMark> marks(count);
    for (size_t i = 0; i < count; ++i) {
      std::memcpy(&marks[i], &bytes[i * width], width);
      if (!coded_) marks[i].offset = marks[i].stored_offset;
    }
    co_return marks;
  }

  // The rows of `count` records from a mark on, without those at the front for which
  // `passes(index, end offset)` holds.
  Task<SegmentSlice> ReadRows(uint64_t mark_index, SegmentMark mark, uint64_t count,
                              std::function<bool(uint64_t, uint64_t)> passes) const {
    const uint64_t first = mark_index * kRecordsPerMark;
    std::string bytes((count * row_width_) + sizeof(uint64_t), '\0');
    co_await (*read_)(RowOffset(first), std::span(bytes).first(count * row_width_));
    SegmentSlice slice{.offset = mark.offset};
    uint64_t stored_offset = mark.stored_offset;
    for (uint64_t i = 0; i < count; ++i) {
      const SegmentRow row = ParseRow(&bytes[i * row_width_], stored_offset);
      stored_offset += row.stored_size;
      if (slice.rows.empty()) {
        if (passes(first + i, slice.offset + row.size)) {
          slice.offset += row.size;
          continue;
        }
        slice.rows.reserve(count - i);
      }
      slice.rows.push_back(row);
    }
    co_return slice;
  }

  // It reads on to the next mark, so that calls for a few records each ask for the same bytes.
  Task<SegmentBytes> ReadSizes(uint64_t first, std::span<uint32_t> sizes, std::span<char> scratch,
                               const Computer& compute) const {
    const uint64_t end = first + sizes.size();
    const uint64_t next_mark = std::min(RoundUp(end, kRecordsPerMark), records_);
    const uint64_t rows_max = (scratch.size() - sizeof(uint64_t)) / row_width_;
    SegmentBytes found{.offset = (co_await ReadMarks(first / kRecordsPerMark, 1)).front().offset};
    for (uint64_t begin = first - (first % kRecordsPerMark); begin < end; begin += rows_max) {
      const auto rows = scratch.first(std::min(rows_max, next_mark - begin) * row_width_);
      co_await (*read_)(RowOffset(begin), rows);
      const std::function<void()> parse = [&] {
        const uint64_t stop = std::min(begin + rows_max, end);
        const char* row = rows.data();
        uint64_t record = begin;
        for (; record < std::min(first, stop); ++record, row += row_width_) {
          found.offset += ParseRow(row, 0).size;
        }
        uint64_t bytes = 0;
        for (; record < stop; ++record, row += row_width_) {
          bytes += sizes[record - first] = ParseRow(row, 0).size;
        }
        found.bytes += bytes;
      };
      co_await compute(rows.size(), parse);
    }
    co_return found;
  }

  // The last mark at or before `offset`. Records are in random order, so the first look is most
  // often enough.
  Task<std::pair<uint64_t, SegmentMark>> MarkBefore(uint64_t offset, uint64_t bytes) const {
    std::pair<uint64_t, SegmentMark> found;
    uint64_t begin = 1;  // The marks that are still in doubt.
    uint64_t end = marks();
    for (uint64_t guess = ShareStart(end, offset, bytes); begin < end; guess = (begin + end) / 2) {
      // Offsets that are near each other look at the same marks.
      const uint64_t middle = RoundUp(guess + 1, kMarksAtOnce / 2) - (kMarksAtOnce / 4);
      const uint64_t first = std::max(begin, middle - std::min(middle, kMarksAtOnce / 2));
      const auto some = co_await ReadMarks(first, std::min(kMarksAtOnce, end - first));
      const size_t before = std::ranges::count_if(
          some, [&](const SegmentMark& mark) { return mark.offset <= offset; });
      if (before < some.size()) end = first + before;
      if (before == 0) continue;
      begin = first + before;
      found = {begin - 1, some[before - 1]};
    }
    co_return found;
  }

 private:
  Table(const pb::Segment& segment, const BlobRangeReader& read, size_t size_width,
        size_t number_width)
      : read_(&read),
        coded_(IsCoded(segment)),
        records_(segment.digest().records()),
        stored_bytes_(segment.digest().bytes()),
        size_width_(size_width),
        number_width_(number_width),
        row_width_(((coded_ ? 2 : 1) * size_width) + number_width) {}

  [[nodiscard]] uint64_t RowOffset(uint64_t record) const {
    return stored_bytes_ + (record * row_width_);
  }

  [[nodiscard]] SegmentRow ParseRow(const char* row, uint64_t stored_offset) const {
    const uint64_t stored_size = LoadNarrow(row, size_width_);
    const uint64_t size = coded_ ? LoadNarrow(row + size_width_, size_width_) : 0;
    const uint64_t number = LoadNarrow(row + row_width_ - number_width_, number_width_);
    return {{.number = number, .size = size != 0 ? size : stored_size},
            stored_offset,
            static_cast<uint32_t>(stored_size),
            size != 0};
  }

  const BlobRangeReader* read_;
  bool coded_;
  uint64_t records_;
  uint64_t stored_bytes_;
  size_t size_width_;
  size_t number_width_;
  size_t row_width_;
};

// Serves short reads that advance through a segment's records, its rows and its marks, from a
// window on each. In a woven blob a short read costs nearly as much as a window.
class Windows {
 public:
  static constexpr size_t kBytes = 32 * kKiB;

  Windows(BlobReader& blob, uint64_t blob_bytes) : blob_(&blob), blob_bytes_(blob_bytes) {}

  // The result lasts until the next call.
  std::string_view At(uint64_t offset, size_t size) {
    const auto has = [&](const Window& one) {
      return one.begin <= offset && offset + size <= one.begin + one.bytes.size();
    };
    const auto window = std::find_if(windows_.begin(), windows_.end() - 1, has);
    if (!has(*window)) {
      window->begin = offset;
      window->bytes.resize(std::max(size, std::min(kBytes, blob_bytes_ - offset)));
      blob_->Read(offset, window->bytes);
    }
    std::rotate(windows_.begin(), window, window + 1);
    return View(windows_.front().bytes).substr(offset - windows_.front().begin, size);
  }

  Task<> Read(uint64_t offset, std::span<char> into) {
    std::ranges::copy(At(offset, into.size()), into.begin());
    co_return;
  }

  // Of a decoded record.
  uint32_t CrcOf(const SegmentRow& row) {
    if (row.stored_size <= kPageBytes) {
      const std::string_view stored = At(row.stored_offset, row.stored_size);
      return row.coded ? ReadCodedHead(stored).crc : Crc32(stored);
    }
    if (!row.coded) {
      return CombineCrc32(blob_->PrefixCrc(row.stored_offset),
                          blob_->PrefixCrc(row.stored_offset + row.size), row.size);
    }
    uint32_t crc = 0;  // A coded record begins with it.
    blob_->Read(row.stored_offset, WritableBytesOf(std::span(&crc, 1)));
    return crc;
  }

 private:
  struct Window {
    uint64_t begin = 0;
    std::string bytes;
  };

  BlobReader* blob_;
  uint64_t blob_bytes_;
  std::vector<Window> windows_{3};  // The last used first.
};

}  // namespace

std::string SegmentName(uint32_t cells, CellRange range) {
  return fmt::format("{}{}-{}-{}", kSegmentNamePrefix, cells, range.begin, range.end);
}

std::optional<CellRange> RangeOfSegmentName(uint32_t cells, const std::string& name) {
  const size_t second = name.rfind('-');
  const size_t first = name.rfind('-', second - 1);
  CellRange range;
  std::from_chars(&name[first + 1], name.data() + name.size(), range.begin);
  std::from_chars(&name[second + 1], name.data() + name.size(), range.end);
  return name == SegmentName(cells, range) ? std::optional(range) : std::nullopt;
}

pb::Segment DescribeSegment(BlobStore& store, OwnerId job, uint32_t cells, CellRange range) {
  const pb::Blob blob = store.Describe(job, SegmentName(cells, range));
  BlobReader reader(store, blob);
  SegmentFooter footer{};
  reader.Read(blob.size() - sizeof footer, WritableBytesOf(std::span(&footer, 1)));
  CheckFooter(footer, blob);
  uint64_t decoded_bytes = 0;
  if (footer.version == kCodedSegmentVersion) {
    reader.Read(blob.size() - sizeof footer - sizeof decoded_bytes,
                WritableBytesOf(std::span(&decoded_bytes, 1)));
  }
  return DescribeSegment(blob, range, footer, decoded_bytes);
}

Task<SegmentSlice> FindRecords(const pb::Segment& segment, uint64_t first, uint64_t count,
                               BlobRangeReader read) {
  const uint64_t records = segment.digest().records();
  if (first > records || count > records - first) {
    throw Error(ErrorKind::kInvalid, "{} has {} records", segment.blob().name(), records);
  }
  if (first == records) co_return SegmentSlice{.offset = DecodedBytesOf(segment)};
  const Table table = co_await Table::Open(segment, read);
  const uint64_t index = first / kRecordsPerMark;
  const SegmentMark mark = (co_await table.ReadMarks(index, 1)).front();
  const auto is_earlier = [&](uint64_t record, uint64_t /*end*/) { return record < first; };
  co_return co_await table.ReadRows(index, mark, (first % kRecordsPerMark) + count, is_earlier);
}

Task<SegmentBytes> FindSizes(const pb::Segment& segment, uint64_t first, std::span<uint32_t> sizes,
                             std::span<char> scratch, BlobRangeReader read, Computer compute) {
  CHECK(!sizes.empty() && first + sizes.size() <= segment.digest().records());
  const Table table = co_await Table::Open(segment, read);
  co_return co_await table.ReadSizes(first, sizes, scratch, compute);
}

Task<SegmentSlice> FindBytes(const pb::Segment& segment, uint64_t offset, uint64_t size,
                             uint64_t rows_max, BlobRangeReader read) {
  const uint64_t records = segment.digest().records();
  const uint64_t bytes = DecodedBytesOf(segment);
  CHECK(offset < bytes);
  const Table table = co_await Table::Open(segment, read);
  const auto [index, mark] = co_await table.MarkBefore(offset, bytes);
  const uint64_t expected = ShareStart(records, size, bytes);
  const uint64_t count = std::min(kRecordsPerMark + std::min(expected + (expected / 8), rows_max),
                                  records - (index * kRecordsPerMark));
  const auto is_earlier = [&](uint64_t /*record*/, uint64_t end) { return end <= offset; };
  SegmentSlice slice = co_await table.ReadRows(index, mark, count, is_earlier);
  if (slice.rows.empty()) {
    throw Error(ErrorKind::kCorrupt, "the rows of {} do not fit its marks", segment.blob().name());
  }
  co_return slice;
}

std::vector<SegmentCut> CutSegment(BlobStore& store, const pb::Segment& segment,
                                   std::span<const uint64_t> records,
                                   const std::function<void()>& on_step) {
  BlobReader blob(store, segment.blob());
  Windows windows(blob, segment.blob().size());
  const BlobRangeReader read = std::bind_front(&Windows::Read, &windows);
  std::vector<SegmentCut> cuts;
  SegmentCut cut;
  uint64_t at = 0;  // The record that begins at `cut`.
  for (const uint64_t record : records) {
    on_step();
    if (!IsCoded(segment)) {
      const uint64_t offset = RunNow(FindRecords(segment, record, 0, read)).offset;
      cuts.push_back({.offset = offset, .crc = blob.PrefixCrc(offset)});
      continue;
    }
    if (const uint64_t index = record / kRecordsPerMark; index > at / kRecordsPerMark) {
      const SegmentMark mark =
          RunNow(RunNow(Table::Open(segment, read)).ReadMarks(index, 1)).front();
      cut = {.offset = mark.offset, .crc = mark.crc};
      at = index * kRecordsPerMark;
    }
    for (const SegmentRow& row : RunNow(FindRecords(segment, at, record - at, read)).rows) {
      cut = {.offset = cut.offset + row.size,
             .crc = CombineCrc32(cut.crc, windows.CrcOf(row), row.size)};
      on_step();
    }
    at = record;
    cuts.push_back(cut);
  }
  return cuts;
}

}  // namespace eshuf
