// The distinct blocks of one load, in bounded memory. A block counts once, however often it was
// sent and however many workers have it.
//
// At level N only the blocks whose hashes begin with N zero bits are kept. All workers choose the
// same ones, so their samples can be merged. At level 0 the sample has every block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

inline constexpr size_t kSampledBlocksMax = 4096;

class BlockSample {
 public:
  // `hash` is from LoadProofs::HashOf, and `record_bytes` is what the client says.
  void Add(uint64_t hash, uint64_t blob_bytes, uint64_t record_bytes);
  void Merge(const pb::BlockSample& other);

  // Raises the level until at most so many blocks are left.
  void ThinTo(size_t blocks_max);

  // At `level`, or at its own if that is higher.
  [[nodiscard]] pb::BlockSample Message(uint32_t level) const;

  // The load has at least so many bytes of records. Above level 0 this is five standard deviations
  // below the estimate. A client is believed down to the share of a block that the smallest records
  // have.
  [[nodiscard]] uint64_t RecordBytesAtLeast() const;

  [[nodiscard]] size_t size() const { return blocks_.size(); }
  [[nodiscard]] uint32_t level() const { return level_; }

 private:
  struct Block {
    uint64_t hash;
    uint32_t blob_bytes;
    uint32_t record_bytes;
  };

  void RaiseTo(uint32_t level);
  [[nodiscard]] double SumAtLeast(uint32_t Block::* bytes) const;

  std::vector<Block> blocks_;  // By hash.
  uint32_t level_ = 0;
};

}  // namespace eshuf
