// One rank's share of some segments, as the body of an HTTP answer:
//
//   a 32-bit size for each record, then the records, then the CRC-32 of all that
//
// With Selection::kNumbers it is a 64-bit number for each record, then the CRC-32.
// It is made piece by piece from a cursor, so a reader costs no memory between pieces.
// Calls block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/reader/reader.h"
#include "cluster/reader/segment_cache.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/codebook.h"

namespace eshuf {

// The positions p in [begin, end) for which (p - offset) mod stride < width.
struct StridedPositions {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t offset = 0;  // Less than stride.
  uint64_t width = 1;   // From 1 to stride.
  uint64_t stride = 1;

  // The first of them from `position` on, or `end`.
  [[nodiscard]] uint64_t NextFrom(uint64_t position) const;

  // How many of them lie before `position`, which is from `begin` to `end`.
  [[nodiscard]] uint64_t CountBelow(uint64_t position) const;
  [[nodiscard]] uint64_t count() const { return CountBelow(end); }

  [[nodiscard]] bool is_sparse() const { return width < stride / 8; }

  // Where the group of neighbours around a selected position ends.
  [[nodiscard]] uint64_t GroupEnd(uint64_t position) const;

 private:
  [[nodiscard]] uint64_t Phase(uint64_t position) const {
    return (position + stride - offset) % stride;
  }
};

// Positions that lie within one segment.
struct Stretch {
  std::shared_ptr<const PlacedSegment> placed;
  StridedPositions positions;
};

enum class Selection : uint8_t { kContents, kNumbers };

// What a piece of a body is made with. Equal cursors, limits and sizes of memory give equal pieces.
struct PieceMeans {
  static constexpr size_t kMemoryBytesAmple = 400 * kKiB;

  SegmentCache& cache;
  std::span<char> memory;  // The piece will lie in it.
  size_t record_bytes_max = SIZE_MAX;
  Decoding* decoding = nullptr;  // If a codebook is needed. Making a piece is one pass of it.
};

// Writes the value to the front of `room`, and takes that off.
template <typename T>
void Put(T value, std::span<char>& room) {
  std::memcpy(room.data(), &value, sizeof value);
  room = room.subspan(sizeof value);
}

uint64_t CountSelected(std::span<const Stretch> stretches);
bool NeedsCodebook(std::span<const Stretch> stretches, Selection selection);

class StridedRecords {
 public:
  struct Cursor {
    enum Part : uint8_t { kSizes, kRecords, kCrc, kDone };
    Part part = kSizes;
    size_t stretch = 0;
    uint64_t position = 0;  // Or 0 for the beginning of the stretch.
    uint64_t within = 0;    // Bytes of the record at `position` that have been given.
    uint32_t crc = 0;
    uint64_t body_bytes = 0;  // Of all pieces. The first one finds that out.

    [[nodiscard]] bool decodes() const { return part != kSizes; }
  };

  StridedRecords(BlobStore& store, std::vector<Stretch> stretches, Selection selection)
      : store_(&store),
        stretches_(std::move(stretches)),
        selection_(selection),
        count_(CountSelected(stretches_)) {}

  [[nodiscard]] uint64_t count() const { return count_; }

  // Whether a codebook is needed.
  [[nodiscard]] bool coded() const;

  std::string_view Next(Cursor& cursor, const PieceMeans& means) const;

 private:
  class Walk;

  [[nodiscard]] uint64_t BodyBytes(SegmentCache& cache) const;

  BlobStore* store_;
  std::vector<Stretch> stretches_;
  Selection selection_;
  uint64_t count_;
};

}  // namespace eshuf
