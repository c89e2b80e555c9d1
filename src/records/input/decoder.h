// Decompressors of any number of gzip members or zstd frames.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "records/input/input.h"

namespace eshuf {

class Decoder {
 public:
  // A decoder is given at least this much input at a time, unless that is all there is.
  static constexpr size_t kLookaheadBytes = 4096;

  virtual ~Decoder() = default;

  // Takes what it can from the front of `in`, and fills what it can of the front of `out`; both
  // shrink by as much. Throws kInvalid, with the cause alone.
  virtual void Decode(std::string_view& in, std::span<char>& out) = 0;

  // Whether the file may end here.
  [[nodiscard]] virtual bool between_frames() const = 0;
};

// Zeros between members are skipped. If it `seeks_holes`, they must look like padding.
std::unique_ptr<Decoder> MakeGzipDecoder(bool seeks_holes = false);
std::unique_ptr<Decoder> MakeZstdDecoder(const ReadLimits& limits);

}  // namespace eshuf
