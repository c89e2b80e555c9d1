// Makes a segment of records that come in several parts, each in key order by itself.
//
// A part goes to disk at once, as a strand of a woven blob, and only a short note of each record is
// kept. In the end the notes are put in key order. That gives the weave, the segment's table and
// its CRCs, and no record is read again. The blob reads exactly as SegmentWriter's does.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/weave.h"
#include "shuffle/ordering.h"

namespace eshuf {

// The arguments must outlive it. Calls block.
class SegmentWeaver {
 public:
  // It appends to `notes`, which other weavers may share.
  SegmentWeaver(BlobStore& store, const pb::ExchangeJob& job, const ExchangePlan& plan,
                CellRange range, File& notes);

  // Takes those of the part's records that belong to this segment.
  void AddPart(SortedRange& part);

  // The memory that Commit needs.
  [[nodiscard]] uint64_t CommitBytes() const;

  // When this returns, the segment survives a power loss. Throws kCorrupt if a record came twice,
  // or if the disk has changed a note.
  pb::Segment Commit(std::span<char> memory);

 private:
  struct StoredNotes {
    uint64_t offset;
    uint64_t size;
    uint32_t crc;
  };

  [[nodiscard]] size_t NoteBytes() const;
  void StoreNotes(std::string_view bytes);
  std::string_view LoadNotes(std::span<char>& memory) const;

  const pb::ExchangeJob* job_;
  ExchangePlan plan_of_notes_;
  CellRange range_;
  File* notes_;
  std::vector<StoredNotes> stored_notes_;
  BlobWriter blob_;
  WeaveWriter weave_;
  Digest digest_;
};

}  // namespace eshuf
