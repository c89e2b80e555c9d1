// A band is the selection that covers the slices of some neighbouring ranks. A relay fetches it
// once, and cuts each rank's answer from it. See docs/internals/readers.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/protocol/limits.h"
#include "cluster/reader/strided.h"

namespace eshuf {

// Bands take up to half of the pool for readers. Wherever they lie in it, they leave a gap for the
// largest buffer, or else relays could wait for each other.
inline constexpr size_t kBandsKeptMax = 8;

// The memory of each. It is 0 for a worker that is too small to relay.
constexpr uint64_t BandBytes(const WorkerMemory& memory) {
  const uint64_t bytes = memory.FramePoolBytes() / 2 / kBandsKeptMax;
  return bytes >= kMiB * 4 / 3 ? bytes : 0;
}

// Whether each of `some` positions is among `all`.
bool Covers(const StridedPositions& all, const StridedPositions& some);

class Band {
 public:
  // `parts` follow each other, and each lies in one segment. They count tokens unless `token_bytes`
  // is 0.
  Band(const std::vector<StridedPositions>& parts, uint64_t token_bytes, std::span<char> memory);

  // Where to put a part's body, as its holder makes it. It may be asked again after a failure.
  // Throws kUnavailable if the memory is used up.
  std::span<char> RoomFor(size_t part, uint64_t body_bytes);

  // Once, when that is filled. Parts may be checked on different threads. Throws kCorrupt.
  void Check(size_t part);

  // When all are checked: the body for positions that the band covers, in the front of `into`.
  // Throws kUnavailable if it does not fit.
  std::string_view Cut(const StridedPositions& positions, std::span<char> into) const;

 private:
  struct Part {
    StridedPositions positions;
    std::span<char> body;
    std::span<uint32_t> ends;  // Of the records. They take the place of the sizes.
  };

  // Calls `visit(part, first, count)` for each run, with its place among what the part holds.
  void ForEachRun(const StridedPositions& positions, const auto& visit) const;

  // These leave out the CRC, and return how many bytes they have filled.
  size_t CutRecords(const StridedPositions& positions, std::span<char> into) const;
  size_t CutTokens(const StridedPositions& positions, std::span<char> into) const;

  uint64_t token_bytes_;
  std::vector<Part> parts_;
  std::span<char> unused_;
};

}  // namespace eshuf
