#include "cluster/store/segment_table.h"

#include <bit>
#include <cstring>
#include <utility>

#include "cluster/protocol/coding.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

constexpr size_t kRowBufferBytes = 64 * kKiB;

uint8_t WidthOf(uint64_t largest) { return DivideUp(std::bit_width(largest | 1), 8); }

std::string PlainMarks(std::span<const RecordRow> rows) {
  std::string marks;
  for (uint64_t index = 0, offset = 0; index < rows.size(); offset += rows[index++].size) {
    if (index % kRecordsPerMark == 0) AppendAs(marks, offset);
  }
  return marks;
}

}  // namespace

bool RecordSummer::Advance(std::string_view& chunk, const RecordRow& row) {
  const bool coded = !coding_->ends().empty() && DictionaryOf(*coding_, row.number) != 0;
  const std::string_view part = chunk.substr(0, row.size - within_);
  if (within_ == 0) sums_ = {};
  if (!coded || all_stored_crcs_) sums_.stored_crc = Crc32(part, sums_.stored_crc);
  if (coded && within_ < head_.size()) part.copy(&head_.at(within_), head_.size() - within_);
  chunk.remove_prefix(part.size());
  within_ += part.size();
  if (within_ < row.size) return false;
  within_ = 0;
  sums_.decoded_crc = sums_.stored_crc;
  if (coded) {
    const CodedHead head = ReadCodedHead(View(head_).substr(0, row.size));
    sums_.decoded_size = head.size;
    sums_.decoded_crc = head.crc;
  }
  return true;
}

void SegmentTable::Add(uint64_t stored_size, const RecordSums& sums) {
  if (decoded_sizes_.size() % kRecordsPerMark == 0) AppendAs(marks_, total_);
  const uint64_t size = sums.decoded_size != 0 ? sums.decoded_size : stored_size;
  total_.stored_offset += stored_size;
  total_.offset += size;
  total_.crc = CombineCrc32(total_.crc, sums.decoded_crc, size);
  decoded_sizes_.push_back(sums.decoded_size);
}

void SegmentTable::SetWidths(std::span<const RecordRow> rows) {
  RecordRow all_bits{};
  for (const RecordRow& row : rows) {
    all_bits.number |= row.number;
    all_bits.size |= row.size;
  }
  for (const uint32_t size : decoded_sizes_) all_bits.size |= size;
  footer_.size_width = WidthOf(all_bits.size);
  footer_.number_width = WidthOf(all_bits.number);
}

void SegmentTable::WriteRows(std::span<const RecordRow> rows, const ByteSink& sink) const {
  std::string buffer(kRowBufferBytes + (3 * sizeof(uint64_t)), '\0');
  size_t used = 0;
  const auto put = [&](uint64_t value, size_t width) {
    std::memcpy(&buffer[used], &value, sizeof value);
    used += width;
  };
  auto decoded = decoded_sizes_.begin();
  for (const RecordRow& row : rows) {
    put(row.size, footer_.size_width);
    if (footer_.version == kCodedSegmentVersion) put(*decoded++, footer_.size_width);
    put(row.number, footer_.number_width);
    if (used >= kRowBufferBytes) sink({buffer.data(), std::exchange(used, 0)});
  }
  sink({buffer.data(), used});
}

void SegmentTable::Write(const Ordered& ordered, uint32_t stored_crc, const ByteSink& sink) {
  const uint64_t decoded_bytes = total_.offset;
  const bool coded = decoded_bytes > 0;
  CHECK(!coded || decoded_sizes_.size() == ordered.rows.size());
  footer_ = {.digest = ordered.digest,
             .records_crc = coded ? total_.crc : stored_crc,
             .version = coded ? kCodedSegmentVersion : kPlainSegmentVersion};
  SetWidths(ordered.rows);
  WriteRows(ordered.rows, sink);
  std::string tail = coded ? marks_ : PlainMarks(ordered.rows);
  if (coded) AppendAs(tail, decoded_bytes);
  AppendAs(tail, footer_);
  sink(tail);
}

}  // namespace eshuf
