// Finding things in a segment's blob, whose bytes segment_layout.h describes. Unless they are
// called stored, sizes and offsets are of decoded records, as the shards have them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "cluster/store/blob_store.h"
#include "runtime/base/task.h"
#include "shuffle/cells.h"
#include "shuffle/record_label.h"

namespace eshuf {

inline constexpr std::string_view kSegmentNamePrefix = "s-";

// "s-CELLS-BEGIN-END", and back. No value if the name is not that of a segment of `cells`.
std::string SegmentName(uint32_t cells, CellRange range);
std::optional<CellRange> RangeOfSegmentName(uint32_t cells, const std::string& name);

// Reads back what SegmentWriter returned. Throws as BlobReader does.
pb::Segment DescribeSegment(BlobStore& store, OwnerId job, uint32_t cells, CellRange range);

// Fills the span with a blob's bytes from the offset on, wherever the blob is.
using BlobRangeReader = std::function<Task<>(uint64_t, std::span<char>)>;

struct SegmentRow : RecordRow {
  uint64_t stored_offset;
  uint32_t stored_size;
  bool coded;
};

// Consecutive records.
struct SegmentSlice {
  uint64_t offset = 0;  // Of the first one.
  std::vector<SegmentRow> rows;

  [[nodiscard]] uint64_t bytes() const {
    uint64_t bytes = 0;
    for (const SegmentRow& row : rows) bytes += row.size;
    return bytes;
  }
};

// Finds the segment's records [first, first + count). `first` may be the number of its records.
Task<SegmentSlice> FindRecords(const pb::Segment& segment, uint64_t first, uint64_t count,
                               BlobRangeReader read);

// Runs work that takes about as long as copying so many bytes, maybe on another thread.
using Computer = std::function<Task<>(size_t bytes, std::function<void()> work)>;

struct SegmentBytes {
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// As FindRecords, but it gives only the records' sizes, and where they lie together. The
// stored rows pass through `scratch`, which has room for one at least.
Task<SegmentBytes> FindSizes(const pb::Segment& segment, uint64_t first, std::span<uint32_t> sizes,
                             std::span<char> scratch, BlobRangeReader read, Computer compute);

// Finds the record that holds the byte at `offset`, and about as many after it as hold `size`
// bytes, but not many more than `rows_max`.
Task<SegmentSlice> FindBytes(const pb::Segment& segment, uint64_t offset, uint64_t size,
                             uint64_t rows_max, BlobRangeReader read);

struct SegmentCut {
  uint64_t offset = 0;
  uint32_t crc = 0;  // Of all before the offset.
};

// Where each of the records begins, which ascend. Nothing is decoded. Blocks, and calls `on_step`
// after every few reads.
std::vector<SegmentCut> CutSegment(
    BlobStore& store, const pb::Segment& segment, std::span<const uint64_t> records,
    const std::function<void()>& on_step = [] {});

}  // namespace eshuf
