// A blob whose bytes were written in another order than they are read in. Its file begins with
// some strands, and the blob takes its next bytes now from one of them and now from another. Each
// strand is used from its start to its end, so a range of the blob is one range of each.
//
// The weave follows the strands. It lists the takes, stretch by stretch, with the CRC of the blob
// so far. A reader thus checks the bytes as it gives them out, and no CRC of the strands is needed.
// See docs/internals/stored-formats.md for the bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <exception>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/io/disk.h"

namespace eshuf {

inline constexpr uint32_t kTakeBytesMax = 4 * kKiB;

// Where a stretch begins.
struct WeaveMark {
  uint64_t offset = 0;    // In the blob.
  uint64_t position = 0;  // Of its takes, in the file.
};

// Consecutive takes.
struct WeaveStretch {
  std::vector<uint64_t>
      cursors;  // For each strand that it uses, the file position of its next byte.
  std::vector<uint8_t> strands;  // For each take, an index of those.
  std::vector<uint16_t> sizes;
  std::vector<uint32_t> crcs;  // Of the blob up to its start, and up to each of its groups' ends.
};

// Writes the weave of a file that has, or will have, `blob_bytes` in strands. Calls block.
class WeaveWriter {
 public:
  WeaveWriter(File& file, uint64_t blob_bytes);

  // Returns the number of the strand that begins at this place in the file.
  uint32_t AddStrand(uint64_t position);

  // The blob goes on with the strand's next bytes, at most kTakeBytesMax, which have this CRC.
  void Take(uint32_t strand, uint32_t size, uint32_t crc);

  [[nodiscard]] uint32_t crc() const { return crc_; }  // Of the blob so far.

  // After the last take. Returns where the weave ends in the file.
  uint64_t Finish();

 private:
  struct Strand {
    uint64_t position = 0;
    size_t stretch = SIZE_MAX;  // The last that used it, and what that calls it.
    uint8_t index = 0;
  };

  void EndStretch();
  void Flush();

  File* file_;
  uint64_t blob_bytes_;
  uint64_t position_;  // Of `pending_`.
  std::string pending_;
  std::vector<Strand> strands_;
  std::vector<WeaveMark> index_;  // Its last is that of `stretch_`.
  WeaveStretch stretch_;          // It has room for more than the next two count.
  size_t takes_ = 0;
  size_t groups_ = 0;  // The groups that have ended.
  uint64_t offset_ = 0;
  uint32_t group_bytes_ = 0;
  uint32_t crc_ = 0;
};

// The file does not hold what was written. Failures of the disk itself are Errors.
struct DamagedWeave : std::exception {};

// Calls block, and throw DamagedWeave whatever the file holds. One that throws may be repeated.
class WeaveReader {
 public:
  // `end` is what Finish returned, for a blob of this size and CRC.
  WeaveReader(File& file, uint64_t end, uint64_t size, uint32_t crc);

  // Fills `into`, which must lie within the blob. Unless it is empty, returns the CRC of the blob
  // up to its end.
  uint32_t Read(uint64_t offset, std::span<char> into);

  // A hint that reads will follow each other up to this offset.
  void ExpectReadsUpTo(uint64_t end) { expected_end_ = end; }

 private:
  struct Batch;

  [[nodiscard]] bool HasMarksAround(uint64_t offset) const;
  void ReadMarksAround(uint64_t offset);
  void ReadStretchAt(uint64_t offset);
  Batch Plan(uint64_t offset, uint64_t end);

  // Asks the disk at once for these bytes of the blob, and on as far as reads are expected to go.
  void Announce(uint64_t offset, uint64_t end);

  File* file_;
  uint64_t size_;
  uint64_t index_position_ = 0;
  uint64_t stretches_ = 0;
  std::optional<uint64_t> expected_end_;
  uint64_t announced_begin_ = 0;
  uint64_t announced_end_ = 0;

  // What was last read of the weave.
  std::vector<WeaveMark> marks_;
  WeaveStretch stretch_;
  uint64_t stretch_begin_ = 0;
  uint64_t stretch_end_ = 0;
};

}  // namespace eshuf
