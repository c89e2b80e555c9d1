// Makes a segment of records that come in several parts, each in key order by itself.
//
// A part goes to disk at once, as a strand of a woven blob, with a note of each record. In the end
// the notes are merged. That gives the weave, the segment's table and its CRCs, and no record is
// read again. The blob reads exactly as SegmentWriter's does.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/segment_table.h"
#include "cluster/store/strand_notes.h"
#include "shuffle/ordering.h"

namespace eshuf {

// Fills an empty blob, and leaves it to be committed. The arguments must outlive it. Calls block.
class SegmentWeaver {
 public:
  SegmentWeaver(BlobWriter& blob, File& notes, const pb::ExchangeJob& job, const ExchangePlan& plan,
                CellRange range);

  // A RecordSink for a part's stored records, and then what their gathering returned.
  void Add(std::string_view chunk, std::span<const RecordRow> rows);
  void EndPart(const Ordered& part);

  [[nodiscard]] uint64_t bytes_added() const { return written_; }

  // Uses `memory` and throws as NoteMerger does.
  pb::Segment Finish(std::span<char> memory);

 private:
  BlobWriter* blob_;
  const pb::ExchangeJob* job_;
  const ExchangePlan* plan_;
  CellRange range_;
  StrandNotes notes_;
  RecordFollower follower_;
  uint32_t take_size_ = 0;  // Of the take that the last chunk ended in. So is the next.
  uint32_t take_crc_ = 0;
  SegmentShape shape_;  // Its digest is of the parts that have ended.
  uint64_t written_ = 0;
};

}  // namespace eshuf
