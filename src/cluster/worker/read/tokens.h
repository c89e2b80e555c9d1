// One rank's share of an epoch's tokens, wherever documents end, as the body of an HTTP answer:
//
//   frames of 32,768 tokens, of which the last may have fewer, then the CRC-32 of all that
//
// A frame is its tokens, and then a bit for each that says whether a document begins with it.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/reader/strided.h"
#include "cluster/worker/read/body.h"
#include "cluster/worker/read/service.h"

namespace eshuf {

class TokensBody : public Body {
 public:
  // The stretches' positions count the epoch's tokens. They are read from this worker's own copies.
  TokensBody(EpochAccess& epochs, JobId job, std::vector<Stretch> stretches, uint64_t token_bytes);

  // The bytes of the body. It also looks for the copies and the codebook, while a failure can
  // still be told.
  Task<uint64_t> Measure();

  [[nodiscard]] size_t buffer_bytes() const override;
  Task<std::string_view> Fill(uint64_t offset, uint64_t wanted_bytes,
                              std::span<char> buffer) override;

 private:
  class Walk;

  // Where a frame begins.
  struct Cursor {
    uint64_t offset = 0;  // In the body.
    uint64_t tokens = 0;  // Before it.
    size_t stretch = 0;
    uint64_t token = 0;  // The stretch goes on with its first selected one from here on.
    uint32_t crc = 0;
  };

  [[nodiscard]] size_t FrameBytes(uint64_t tokens) const;
  Task<std::shared_ptr<const Codebook>> CodebookIfNeeded();
  std::string_view MakeFrames(Cursor& cursor, std::span<char> memory,
                              const Codebook* codebook) const;

  EpochAccess* epochs_;
  JobId job_;
  std::vector<Stretch> stretches_;
  uint64_t token_bytes_;
  uint64_t tokens_ = 0;
  Cursor piece_;  // What the last Fill gave lies between these two.
  Cursor next_piece_;
};

}  // namespace eshuf
