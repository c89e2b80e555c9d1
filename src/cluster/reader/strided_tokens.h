// One rank's share of an epoch's tokens, wherever documents end, as the body of an HTTP answer:
//
//   frames of 32,768 tokens, of which the last may have fewer, then the CRC-32 of all that
//
// A frame is its tokens, and then a bit for each that says whether a document begins with it.
// With Selection::kNumbers the body says instead which documents these tokens belong to:
//
//   for each part of a document, 32 bits of its tokens and 64 of its number, then the CRC-32
//
// It is made as StridedRecords is. Calls block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/reader/strided.h"
#include "cluster/store/record_reading.h"

namespace eshuf {

inline constexpr uint64_t kFrameTokens = 32 * kKiB;

class StridedTokens {
 public:
  struct Cursor {
    uint64_t tokens = 0;  // Before it.
    size_t stretch = 0;
    uint64_t token = 0;  // The stretch goes on with its first selected one from here on.
    uint32_t crc = 0;
    uint64_t body_bytes = 0;

    [[nodiscard]] static bool decodes() { return true; }
  };

  // The stretches' positions count the epoch's tokens.
  StridedTokens(BlobStore& store, std::vector<Stretch> stretches, Selection selection,
                uint64_t token_bytes);

  // These are as in StridedRecords. A piece has at least one frame, whatever the limit is.
  [[nodiscard]] uint64_t count() const { return tokens_; }
  [[nodiscard]] bool coded() const;
  std::string_view Next(Cursor& cursor, const PieceMeans& means) const;

 private:
  class Walk;

  [[nodiscard]] size_t FrameBytes(uint64_t tokens) const;
  [[nodiscard]] uint64_t BodyBytes(SegmentCache& cache) const;
  size_t PutFrames(Cursor& cursor, std::span<char> room, const PieceMeans& means,
                   const SegmentSource& source) const;
  size_t PutNumbers(Cursor& cursor, std::span<char> room, SegmentCache& cache) const;

  BlobStore* store_;
  std::vector<Stretch> stretches_;
  Selection selection_;
  uint64_t token_bytes_;
  uint64_t tokens_;
};

}  // namespace eshuf
