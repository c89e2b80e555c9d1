// A blob whose bytes were written in another order than they are read in. Its file has a few
// strands, and the blob takes its next bytes now from one of them and now from another. Each strand
// is used from its start to its end, so a range of the blob is one range of each.
//
//   the strands, end to end
//   stretches   a pb::WeaveStretch for about every 256 KiB of the blob
//   index       a WeaveMark for each stretch, and one for their end
//   footer      a WeaveFooter
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/store/weave.pb.h"

namespace eshuf {

struct [[gnu::packed]] WeaveMark {
  uint64_t offset = 0;          // In the blob.
  uint32_t crc = 0;             // Of the blob up to there.
  uint64_t stretch_offset = 0;  // In the file.
};

struct [[gnu::packed]] WeaveFooter {
  WeaveMark end;  // The index's last mark.
  uint64_t index_offset = 0;
};

// Makes what follows the strands.
class WeaveWriter {
 public:
  // Returns the number of the strand that begins at this place in the file.
  uint32_t AddStrand(uint64_t file_offset);

  // The blob goes on with the strand's next bytes, which have this CRC.
  void Take(uint32_t strand, uint64_t size, uint32_t crc);

  [[nodiscard]] uint64_t size() const { return end_.offset; }
  [[nodiscard]] uint32_t crc() const { return end_.crc; }

  // Returns the rest of a file whose strands have so many bytes.
  std::string Finish(uint64_t strand_bytes);

 private:
  void EndStretch();

  std::vector<uint64_t> cursors_;
  pb::WeaveStretch stretch_;
  std::string stretches_;
  std::vector<WeaveMark> index_{WeaveMark{}};
  WeaveMark end_;
};

// Calls block. One that throws may be repeated.
class WeaveReader {
 public:
  struct Source {
    uint64_t size;
    std::function<void(uint64_t, std::span<char>)> read;
    std::function<void(uint64_t, uint64_t)> expect;  // As File::Expect.
  };

  explicit WeaveReader(Source file);

  [[nodiscard]] uint64_t size() const { return footer_.end.offset; }
  [[nodiscard]] uint32_t crc() const { return footer_.end.crc; }

  // These stay within the blob. After a small read some pages of each strand are kept, so that the
  // next one is cheap if it is near.
  void Read(uint64_t offset, std::span<char> into);
  uint32_t PrefixCrc(uint64_t size);

  // Passes the hint on to the file, as one range for each strand.
  void Expect(uint64_t offset, uint64_t size);

 private:
  // Its offsets are in the file.
  struct Strand {
    uint64_t next = 0;  // What a read wants of it.
    uint64_t end = 0;
    uint64_t pages_begin = 0;  // What `pages` holds.
    uint64_t pages_end = 0;
    std::unique_ptr<char[]> pages;
  };

  size_t MarkBefore(uint64_t offset);
  const pb::WeaveStretch& StretchAt(size_t mark);

  // Notes what that part of the blob wants of each strand, and calls `take(strand, size)` in order.
  void Unweave(uint64_t offset, uint64_t size, const auto& take);
  void ReadPages(Strand& strand, bool small) const;

  Source file_;
  WeaveFooter footer_;
  std::vector<WeaveMark> index_;  // Read when it is first needed.
  WeaveMark prefix_;              // The last that was asked for.
  std::optional<size_t> stretch_mark_;
  pb::WeaveStretch stretch_;  // The last that was used.
  std::vector<Strand> strands_;
};

}  // namespace eshuf
