// Turns a range's ordered records into the bytes of a segment. See segment_layout.h for those.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string_view>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/segment_table.h"
#include "shuffle/cells.h"
#include "shuffle/ordering.h"

namespace eshuf {

// Fills an empty blob, and leaves it to be committed. The arguments must outlive it. Calls block.
class SegmentWriter {
 public:
  SegmentWriter(BlobWriter& blob, const pb::ExchangeJob& job, CellRange range);

  // A RecordSink for the range's stored records, in key order.
  void Add(std::string_view chunk, std::span<const RecordRow> rows);

  pb::Segment Finish(const Ordered& ordered);

 private:
  BlobWriter* blob_;
  CellRange range_;
  bool coded_;
  RecordFollower follower_;
  SegmentTable table_;
  std::deque<uint32_t> decoded_sizes_;
  uint32_t record_crc_ = 0;
};

}  // namespace eshuf
