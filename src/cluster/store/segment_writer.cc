#include "cluster/store/segment_writer.h"

#include <array>
#include <bit>
#include <cstring>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/store/segment_layout.h"
#include "records/codec/coded_record.h"
#include "runtime/base/checksum.h"

namespace eshuf {

// Follows the stored records as they go by, and sums up what they would be once decoded.
class SegmentWriter::DecodedTally {
 public:
  explicit DecodedTally(const pb::Coding& coding) : coding_(&coding) {}

  void Add(std::string_view chunk, std::span<const RecordRow> rows) {
    while (sizes_.size() < rows.size()) {
      const RecordRow& row = rows[sizes_.size()];
      if (chunk.empty() && row.size > 0) return;
      if (within_ == 0) Begin(row);
      const std::string_view part = chunk.substr(0, row.size - within_);
      if (!coded_) {
        total_.crc = Crc32(part, total_.crc);
      } else if (within_ < head_.size()) {
        part.copy(&head_.at(within_), head_.size() - within_);
      }
      chunk.remove_prefix(part.size());
      within_ += part.size();
      if (within_ == row.size) End(row);
    }
  }

  [[nodiscard]] const std::deque<uint32_t>& sizes() const { return sizes_; }  // As rows have them.
  [[nodiscard]] const std::string& marks() const { return marks_; }
  [[nodiscard]] const SegmentMark& total() const { return total_; }

 private:
  void Begin(const RecordRow& row) {
    if (sizes_.size() % kRecordsPerMark == 0) AppendAs(marks_, total_);
    coded_ = DictionaryOf(*coding_, row.number) != 0;
  }

  void End(const RecordRow& row) {
    within_ = 0;
    total_.stored_offset += row.size;
    if (!coded_) {
      total_.offset += row.size;
      sizes_.push_back(0);
      return;
    }
    const CodedHead head = ReadCodedHead(View(head_).substr(0, row.size));
    total_.offset += head.size;
    total_.crc = CombineCrc32(total_.crc, head.crc, head.size);
    sizes_.push_back(head.size);
  }

  const pb::Coding* coding_;
  std::deque<uint32_t> sizes_;
  std::string marks_;
  SegmentMark total_;

  // Of the record that is going by.
  uint64_t within_ = 0;
  bool coded_ = false;
  std::array<char, kCodedHeadBytesMax> head_{};
};

namespace {

constexpr size_t kRowBufferBytes = 64 * kKiB;

uint8_t WidthOf(uint64_t largest) { return DivideUp(std::bit_width(largest | 1), 8); }

void SetWidths(std::span<const RecordRow> rows, const std::deque<uint32_t>& decoded_sizes,
               SegmentFooter& footer) {
  RecordRow all_bits{};
  for (const RecordRow& row : rows) {
    all_bits.number |= row.number;
    all_bits.size |= row.size;
  }
  for (const uint32_t size : decoded_sizes) all_bits.size |= size;
  footer.size_width = WidthOf(all_bits.size);
  footer.number_width = WidthOf(all_bits.number);
}

void AppendRows(BlobWriter& writer, std::span<const RecordRow> rows,
                const std::deque<uint32_t>& decoded_sizes, const SegmentFooter& footer) {
  std::string buffer(kRowBufferBytes + (3 * sizeof(uint64_t)), '\0');
  size_t used = 0;
  const auto put = [&](uint64_t value, size_t width) {
    std::memcpy(&buffer[used], &value, sizeof value);
    used += width;
  };
  auto decoded = decoded_sizes.begin();
  for (const RecordRow& row : rows) {
    put(row.size, footer.size_width);
    if (footer.version == kCodedSegmentVersion) put(*decoded++, footer.size_width);
    put(row.number, footer.number_width);
    if (used >= kRowBufferBytes) writer.Append({buffer.data(), std::exchange(used, 0)});
  }
  writer.Append({buffer.data(), used});
}

std::string PlainMarks(std::span<const RecordRow> rows) {
  std::string marks;
  for (uint64_t index = 0, offset = 0; index < rows.size(); offset += rows[index++].size) {
    if (index % kRecordsPerMark == 0) AppendAs(marks, offset);
  }
  return marks;
}

}  // namespace

SegmentWriter::SegmentWriter(BlobWriter& blob, const pb::ExchangeJob& job, CellRange range)
    : blob_(&blob),
      job_(&job),
      range_(range),
      tally_(std::make_unique<DecodedTally>(job.coding())) {}

SegmentWriter::~SegmentWriter() = default;

void SegmentWriter::Add(std::string_view chunk, std::span<const RecordRow> rows) {
  blob_->Append(chunk);
  if (job_->has_coding()) tally_->Add(chunk, rows);
}

pb::Segment SegmentWriter::Finish(const Ordered& ordered) {
  BlobWriter& writer = *blob_;
  DecodedTally& tally = *tally_;
  const uint64_t decoded_bytes = tally.total().offset;
  const bool coded = decoded_bytes > 0;
  if (coded) tally.Add({}, ordered.rows);
  CHECK(!coded || tally.sizes().size() == ordered.rows.size());

  SegmentFooter footer{.digest = ordered.digest,
                       .records_crc = coded ? tally.total().crc : writer.blob().crc(),
                       .version = coded ? kCodedSegmentVersion : kPlainSegmentVersion};
  SetWidths(ordered.rows, tally.sizes(), footer);
  AppendRows(writer, ordered.rows, tally.sizes(), footer);
  std::string tail = coded ? tally.marks() : PlainMarks(ordered.rows);
  if (coded) AppendAs(tail, decoded_bytes);
  AppendAs(tail, footer);
  writer.Append(tail);
  return DescribeSegment(writer.blob(), range_, footer, decoded_bytes);
}

}  // namespace eshuf
