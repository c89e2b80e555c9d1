// What follows the records in a segment's blob. See segment_layout.h for its bytes.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>

#include "cluster/protocol/stored.pb.h"
#include "cluster/store/segment_layout.h"
#include "records/codec/coded_record.h"
#include "shuffle/ordering.h"

namespace eshuf {

// All that a table needs to know of a record's bytes.
struct RecordSums {
  uint32_t stored_crc = 0;
  uint32_t decoded_size = 0;  // Or 0 if it is not coded.
  uint32_t decoded_crc = 0;
};

// Follows stored records as they go by. `coding` must outlive it.
class RecordSummer {
 public:
  // Without `all_stored_crcs`, those of coded records are left out.
  RecordSummer(const pb::Coding& coding, bool all_stored_crcs)
      : coding_(&coding), all_stored_crcs_(all_stored_crcs) {}

  // Takes what a RecordSink does, and calls `ended(row, sums)` for each record that is complete.
  void Add(std::string_view chunk, std::span<const RecordRow> rows, const auto& ended) {
    for (; next_ < rows.size() && Advance(chunk, rows[next_]); ++next_) ended(rows[next_], sums_);
  }

 private:
  // Uses up the record's part of the chunk. False if more of it is to come.
  bool Advance(std::string_view& chunk, const RecordRow& row);

  const pb::Coding* coding_;
  bool all_stored_crcs_;
  size_t next_ = 0;

  // Of the record that is going by.
  uint64_t within_ = 0;
  RecordSums sums_;
  std::array<char, kCodedHeadBytesMax> head_{};
};

class SegmentTable {
 public:
  // For each record in key order, if the job has coded records, and otherwise for none.
  void Add(uint64_t stored_size, const RecordSums& sums);

  // Sends the table to `sink`. `stored_crc` is that of all records.
  void Write(const Ordered& ordered, uint32_t stored_crc, const ByteSink& sink);

  // After Write.
  [[nodiscard]] pb::Segment Describe(const pb::Blob& blob, CellRange range) const {
    return DescribeSegment(blob, range, footer_, total_.offset);
  }

 private:
  void SetWidths(std::span<const RecordRow> rows);
  void WriteRows(std::span<const RecordRow> rows, const ByteSink& sink) const;

  std::deque<uint32_t> decoded_sizes_;  // As rows have them.
  std::string marks_;
  SegmentMark total_;
  SegmentFooter footer_{};
};

}  // namespace eshuf
