// A block that is compressed in place, in slices that several cores can take at once. The result is
// that of CodeBlock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "records/codec/dictionary.h"
#include "records/input/input.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// Calls block.
class SlicedBlock {
 public:
  // A slice ends with the record that brings it to this size.
  static constexpr size_t kSliceBytes = 2 * kMiB;

  // Copies the batch. `room` has its CodedBlobBytesMax bytes, and must outlive this.
  SlicedBlock(const RecordBatch& batch, std::span<char> room);

  [[nodiscard]] size_t slices() const { return slices_.size(); }

  // Once for each slice, on any threads.
  void Code(size_t index, const Dictionary& dictionary);

  // Then this leaves the blob at the front of the room, and describes it.
  pb::Block Join(const pb::Block& plain);

 private:
  struct Slice {
    std::span<char> room;  // Its records lie at the end, and its own blob comes to the front.
    std::span<char> records;
    std::vector<uint32_t> sizes;
    pb::Block coded;
  };

  std::span<char> room_;
  std::vector<Slice> slices_;
};

}  // namespace eshuf
