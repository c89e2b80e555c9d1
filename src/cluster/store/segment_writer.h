// Turns a range's ordered records into the bytes of a segment. See segment_layout.h for those.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/store/blob_store.h"
#include "shuffle/cells.h"
#include "shuffle/ordering.h"

namespace eshuf {

// Fills an empty blob, and leaves it to be committed. The arguments must outlive it. Calls block.
class SegmentWriter {
 public:
  SegmentWriter(BlobWriter& blob, const pb::ExchangeJob& job, CellRange range);
  ~SegmentWriter();

  // A RecordSink for the range's stored records, in key order.
  void Add(std::string_view chunk, std::span<const RecordRow> rows);

  // After each slice of the range but the last. Its rows wait in a scratch file.
  void PutAside(const Ordered& slice, Disk& disk);

  // Throws kCorrupt if the disk has changed that file.
  pb::Segment Finish(const Ordered& ordered);

 private:
  class DecodedTally;
  class Rows;

  BlobWriter* blob_;
  const pb::ExchangeJob* job_;
  CellRange range_;
  std::unique_ptr<DecodedTally> tally_;
  std::unique_ptr<Rows> rows_;
};

}  // namespace eshuf
