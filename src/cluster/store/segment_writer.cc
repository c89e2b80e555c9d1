#include "cluster/store/segment_writer.h"

#include <functional>

namespace eshuf {

SegmentWriter::SegmentWriter(BlobWriter& blob, const pb::ExchangeJob& job, CellRange range)
    : blob_(&blob), job_(&job), range_(range), summer_(job.coding(), /*all_stored_crcs=*/false) {}

void SegmentWriter::Add(std::string_view chunk, std::span<const RecordRow> rows) {
  blob_->Append(chunk);
  if (!job_->has_coding()) return;
  summer_.Add(chunk, rows,
              [this](const RecordRow& row, const RecordSums& sums) { table_.Add(row.size, sums); });
}

pb::Segment SegmentWriter::Finish(const Ordered& ordered) {
  Add({}, ordered.rows);  // The last records may be empty.
  table_.Write(ordered, blob_->blob().crc(), std::bind_front(&BlobWriter::Append, blob_));
  return table_.Describe(blob_->blob(), range_);
}

}  // namespace eshuf
