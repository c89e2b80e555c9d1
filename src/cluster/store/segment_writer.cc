#include "cluster/store/segment_writer.h"

#include <functional>

#include "runtime/base/checksum.h"

namespace eshuf {

SegmentWriter::SegmentWriter(BlobWriter& blob, const pb::ExchangeJob& job, CellRange range)
    : blob_(&blob),
      range_(range),
      coded_(job.has_coding()),
      follower_(job.coding()),
      table_(coded_) {}

void SegmentWriter::Add(std::string_view chunk, std::span<const RecordRow> rows) {
  blob_->Append(chunk);
  if (!coded_) return;
  const auto part = [this](const RecordRow& /*row*/, std::string_view bytes, bool coded) {
    if (!coded) record_crc_ = Crc32(bytes, record_crc_);
  };
  const auto ended = [this](const RecordRow& row, const CodedHead& head) {
    table_.Count(row.size, head.size, head.size != 0 ? head.crc : record_crc_);
    decoded_sizes_.push_back(head.size);
    record_crc_ = 0;
  };
  follower_.Add(chunk, rows, part, ended);
}

pb::Segment SegmentWriter::Finish(const Ordered& ordered) {
  Add({}, ordered.rows);  // The last records may be empty.
  const auto for_each_row = [&](const auto& visit) {
    auto decoded_size = decoded_sizes_.begin();
    for (const RecordRow& row : ordered.rows) visit(row, coded_ ? *decoded_size++ : 0);
  };
  SegmentShape shape{.digest = ordered.digest};
  for_each_row([&](const RecordRow& row, uint32_t decoded_size) {
    shape.Widen(row, decoded_size);
    if (!coded_) table_.Count(row.size, 0, 0);
  });
  const uint32_t stored_crc = blob_->blob().crc();
  table_.BeginRows(shape, std::bind_front(&BlobWriter::Append, blob_));
  for_each_row(
      [&](const RecordRow& row, uint32_t decoded_size) { table_.AddRow(row, decoded_size); });
  table_.Finish(stored_crc);
  return table_.Describe(blob_->blob(), range_);
}

}  // namespace eshuf
