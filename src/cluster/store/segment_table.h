// What follows the records in a segment's blob. See segment_layout.h for its bytes.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/stored.pb.h"
#include "cluster/store/segment_layout.h"
#include "records/codec/coded_record.h"
#include "shuffle/chunk_writer.h"
#include "shuffle/record_label.h"

namespace eshuf {

// Finds stored records again in the chunks that a RecordSink gets. `coding` must outlive it.
class RecordFollower {
 public:
  explicit RecordFollower(const pb::Coding& coding) : coding_(&coding) {}

  // Calls `part(row, bytes, coded)` for what the chunk has of a record, and then `ended(row, head)`
  // if that is complete. The head of a record that is not coded is zero.
  void Add(std::string_view chunk, std::span<const RecordRow> rows, const auto& part,
           const auto& ended) {
    for (; next_ < rows.size(); ++next_, within_ = 0) {
      const RecordRow& row = rows[next_];
      const bool coded = !coding_->ends().empty() && DictionaryOf(*coding_, row.number) != 0;
      std::string_view bytes = chunk.substr(0, row.size - within_);
      chunk.remove_prefix(bytes.size());
      part(row, bytes, coded);
      if (bytes.size() < row.size) {
        if (within_ < head_.size()) bytes.copy(&head_.at(within_), head_.size() - within_);
        within_ += bytes.size();
        if (within_ < row.size) return;
        bytes = View(head_).substr(0, row.size);
      }
      ended(row, coded ? ReadCodedHead(bytes) : CodedHead{});
    }
  }

 private:
  const pb::Coding* coding_;
  size_t next_ = 0;
  uint64_t within_ = 0;
  std::array<char, kCodedHeadBytesMax> head_{};  // Of a record that comes in several chunks.
};

// What must be known of all of a segment's records before its first row can be written.
struct SegmentShape {
  void Widen(const RecordRow& row, uint32_t decoded_size) {
    all_bits.number |= row.number;
    all_bits.size |= row.size | decoded_size;
  }

  Digest digest;
  RecordRow all_bits{};
};

// Count and AddRow each take every record, in key order. Count may run ahead.
class SegmentTable {
 public:
  explicit SegmentTable(bool job_is_coded) : coded_(job_is_coded) {}

  // `decoded_size` is 0 for a record that is not coded. `crc` is of the decoded record, and matters
  // only in a job that has coded ones.
  void Count(uint64_t stored_size, uint32_t decoded_size, uint32_t crc);

  // Returns how many bytes `sink` will get.
  uint64_t BeginRows(const SegmentShape& shape, ByteSink sink);

  void AddRow(const RecordRow& row, uint32_t decoded_size) {
    Put(row.size, footer_.size_width);
    if (coded_) Put(decoded_size, footer_.size_width);
    Put(row.number, footer_.number_width);
    if (used_ >= kBufferBytes) Flush();
  }

  // `stored_crc` is that of all records as they are stored.
  void Finish(uint32_t stored_crc);

  // After Finish.
  [[nodiscard]] pb::Segment Describe(const pb::Blob& blob, CellRange range) const {
    return DescribeSegment(blob, range, footer_, total_.offset);
  }

 private:
  static constexpr size_t kBufferBytes = 64 * kKiB;

  void Put(uint64_t value, size_t width) {
    std::memcpy(&buffer_[used_], &value, sizeof value);
    used_ += width;
  }
  void Flush();

  bool coded_;
  uint64_t counted_ = 0;
  std::string marks_;
  SegmentMark total_;
  SegmentFooter footer_{};
  ByteSink sink_;
  std::string buffer_;
  size_t used_ = 0;
};

}  // namespace eshuf
