#include "cluster/store/segment_writer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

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

  // The next rows begin with the next record.
  void EndSlice() { earlier_ += std::exchange(sizes_, {}).size(); }

  [[nodiscard]] const std::deque<uint32_t>& sizes() const { return sizes_; }  // As rows have them.
  [[nodiscard]] const std::string& marks() const { return marks_; }
  [[nodiscard]] const SegmentMark& total() const { return total_; }

 private:
  void Begin(const RecordRow& row) {
    if ((earlier_ + sizes_.size()) % kRecordsPerMark == 0) AppendAs(marks_, total_);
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
  uint64_t earlier_ = 0;  // Records of earlier slices.
  std::string marks_;
  SegmentMark total_;

  // Of the record that is going by.
  uint64_t within_ = 0;
  bool coded_ = false;
  std::array<char, kCodedHeadBytesMax> head_{};
};

namespace {

constexpr size_t kRowBufferBytes = 64 * kKiB;

struct Row {
  uint64_t number;
  uint32_t size;
  uint32_t decoded_size;
};

uint8_t WidthOf(uint64_t largest) { return DivideUp(std::bit_width(largest | 1), 8); }

// `decoded_sizes` is empty in a job without coded records.
void ForEachRow(std::span<const RecordRow> rows, const std::deque<uint32_t>& decoded_sizes,
                const auto& visit) {
  auto decoded = decoded_sizes.begin();
  for (const RecordRow& row : rows) {
    visit(Row{.number = row.number,
              .size = static_cast<uint32_t>(row.size),
              .decoded_size = decoded != decoded_sizes.end() ? *decoded++ : 0});
  }
}

}  // namespace

// Those of the slices that have been put aside.
class SegmentWriter::Rows {
 public:
  explicit Rows(Disk& disk) : file_(disk.CreateScratch()) {}

  void Add(const Ordered& slice, const std::deque<uint32_t>& decoded_sizes) {
    digest_.Merge(slice.digest);
    std::string buffer;
    const auto flush = [&] {
      file_->Write(bytes_, buffer);
      bytes_ += buffer.size();
      crc_ = Crc32(buffer, crc_);
      buffer.clear();
    };
    ForEachRow(slice.rows, decoded_sizes, [&](const Row& row) {
      AppendAs(buffer, row);
      if (buffer.size() >= kRowBufferBytes) flush();
    });
    flush();
  }

  void ForEach(const auto& visit) const {
    std::vector<Row> rows;
    uint32_t crc = 0;
    for (uint64_t done = 0; done < bytes_; done += kRowBufferBytes) {
      rows.resize(std::min<uint64_t>(kRowBufferBytes, bytes_ - done) / sizeof(Row));
      file_->Read(done, WritableBytesOf(std::span(rows)));
      crc = Crc32(BytesOf(std::span(rows)), crc);
      std::ranges::for_each(rows, visit);
    }
    if (crc != crc_) throw Error(ErrorKind::kCorrupt, "a segment's rows were damaged on disk");
  }

  [[nodiscard]] const Digest& digest() const { return digest_; }

 private:
  std::unique_ptr<File> file_;
  uint64_t bytes_ = 0;
  uint32_t crc_ = 0;
  Digest digest_;
};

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

void SegmentWriter::PutAside(const Ordered& slice, Disk& disk) {
  Add({}, slice.rows);  // The last records may be empty.
  if (!rows_) rows_ = std::make_unique<Rows>(disk);
  rows_->Add(slice, tally_->sizes());
  tally_->EndSlice();
}

pb::Segment SegmentWriter::Finish(const Ordered& ordered) {
  Add({}, ordered.rows);
  BlobWriter& writer = *blob_;
  const DecodedTally& tally = *tally_;
  const uint64_t decoded_bytes = tally.total().offset;
  const bool coded = decoded_bytes > 0;
  CHECK(!coded || tally.sizes().size() == ordered.rows.size());
  const auto for_all_rows = [&](const auto& visit) {
    if (rows_) rows_->ForEach(visit);
    ForEachRow(ordered.rows, tally.sizes(), visit);
  };

  RecordRow all_bits{};
  for_all_rows([&](const Row& row) {
    all_bits.number |= row.number;
    all_bits.size |= row.size | row.decoded_size;
  });
  SegmentFooter footer{.digest = ordered.digest,
                       .records_crc = coded ? tally.total().crc : writer.blob().crc(),
                       .size_width = WidthOf(all_bits.size),
                       .number_width = WidthOf(all_bits.number),
                       .version = coded ? kCodedSegmentVersion : kPlainSegmentVersion};
  if (rows_) footer.digest.Merge(rows_->digest());

  std::string tail = coded ? tally.marks() : "";
  std::string buffer(kRowBufferBytes + (3 * sizeof(uint64_t)), '\0');
  size_t used = 0;
  const auto put = [&](uint64_t value, size_t width) {
    std::memcpy(&buffer[used], &value, sizeof value);
    used += width;
  };
  uint64_t index = 0;
  uint64_t offset = 0;
  for_all_rows([&](const Row& row) {
    if (!coded && index++ % kRecordsPerMark == 0) AppendAs(tail, offset);
    offset += row.size;
    put(row.size, footer.size_width);
    if (coded) put(row.decoded_size, footer.size_width);
    put(row.number, footer.number_width);
    if (used >= kRowBufferBytes) writer.Append({buffer.data(), std::exchange(used, 0)});
  });
  writer.Append({buffer.data(), used});
  if (coded) AppendAs(tail, decoded_bytes);
  AppendAs(tail, footer);
  writer.Append(tail);
  return DescribeSegment(writer.blob(), range_, footer, decoded_bytes);
}

}  // namespace eshuf
