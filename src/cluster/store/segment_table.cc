#include "cluster/store/segment_table.h"

#include <bit>
#include <utility>

#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

uint8_t WidthOf(uint64_t largest) { return DivideUp(std::bit_width(largest | 1), 8); }

}  // namespace

void SegmentTable::Count(uint64_t stored_size, uint32_t decoded_size, uint32_t crc) {
  if (counted_++ % kRecordsPerMark == 0) {
    marks_ += BytesOf(std::span(&total_, 1)).substr(0, MarkBytes(coded_));
  }
  total_.stored_offset += stored_size;
  if (!coded_) return;
  const uint64_t size = decoded_size != 0 ? decoded_size : stored_size;
  total_.offset += size;
  total_.crc = CombineCrc32(total_.crc, crc, size);
}

uint64_t SegmentTable::BeginRows(const SegmentShape& shape, ByteSink sink) {
  coded_ = coded_ && shape.digest.bytes > 0;
  footer_ = {.digest = shape.digest,
             .size_width = WidthOf(shape.all_bits.size),
             .number_width = WidthOf(shape.all_bits.number),
             .version = coded_ ? kCodedSegmentVersion : kPlainSegmentVersion};
  sink_ = std::move(sink);
  buffer_.resize(kBufferBytes + (3 * sizeof(uint64_t)));
  const uint64_t records = shape.digest.records;
  return (records * (((coded_ ? 2 : 1) * footer_.size_width) + footer_.number_width)) +
         (DivideUp(records, kRecordsPerMark) * MarkBytes(coded_)) +
         (coded_ ? sizeof(uint64_t) : 0) + sizeof footer_;
}

void SegmentTable::Flush() { sink_({buffer_.data(), std::exchange(used_, 0)}); }

void SegmentTable::Finish(uint32_t stored_crc) {
  CHECK(counted_ == footer_.digest.records);
  Flush();
  footer_.records_crc = coded_ ? total_.crc : stored_crc;
  // If every record is empty, the marks are zeros, and may have been counted as coded ones.
  marks_.resize(DivideUp(counted_, kRecordsPerMark) * MarkBytes(coded_));
  if (coded_) AppendAs(marks_, total_.offset);
  AppendAs(marks_, footer_);
  sink_(marks_);
}

}  // namespace eshuf
