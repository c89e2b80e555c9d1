// What the segments must add up to before they may be committed.
//
// For a dataset that is taken whole, once or several times, that follows from the digests of its
// load. For any other, the workers report it block by block; see BlockAuditor.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "records/order/digest.h"
#include "records/order/mixture.pb.h"

namespace eshuf {

class ExpectedOutput {
 public:
  // Adds the next source. Both sizes are of all of it, and its digest is numbered from 0.
  void AddSource(const pb::Mixture& mix, const Digest& stored, uint64_t decoded_bytes);

  // Once for each slot of each source that is not taken whole. Its records' numbers are `shift`
  // above those of the block's first slot.
  void AddSlot(size_t source, const pb::Appearances& appearances, uint64_t shift);

  // What the epoch has of each source.
  [[nodiscard]] std::vector<pb::Amount> Amounts() const;

  // Throws kCorrupt unless the segments are what is expected. Each segment's keys ascend within its
  // own cells, so this leaves exactly one possible output.
  void Check(std::span<const pb::Segment> segments, uint32_t cells) const;

 private:
  struct Source {
    uint64_t numbers = 0;
    Digest digest;  // Numbered as if it were the first source.
    uint64_t decoded_bytes = 0;
    uint64_t exclusions_unreported = 0;
  };

  std::vector<Source> sources_;
};

}  // namespace eshuf
