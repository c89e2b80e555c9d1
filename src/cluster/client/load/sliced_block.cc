#include "cluster/client/load/sliced_block.h"

#include <algorithm>
#include <cstring>
#include <string>

#include "cluster/protocol/digests.h"
#include "cluster/protocol/load_blocks.h"
#include "records/codec/coded_record.h"
#include "runtime/base/checksum.h"

namespace eshuf {

SlicedBlock::SlicedBlock(const RecordBatch& batch, std::span<char> room) : room_(room) {
  std::string_view records = batch.bytes;
  for (std::span<const uint32_t> sizes = batch.sizes; !sizes.empty();) {
    size_t count = 0;
    size_t bytes = 0;
    while (count < sizes.size() && bytes < kSliceBytes) bytes += sizes[count++];
    const size_t room_bytes =
        bytes + CodingBytesMax(count, bytes) + sizes.first(count).size_bytes();
    CHECK(room_bytes <= room.size());
    Slice& slice = slices_.emplace_back();
    slice.room = room.first(room_bytes);
    slice.records = slice.room.last(bytes);
    records.copy(slice.records.data(), bytes);
    slice.sizes.assign(sizes.data(), sizes.data() + count);
    room = room.subspan(room_bytes);
    records.remove_prefix(bytes);
    sizes = sizes.subspan(count);
  }
}

void SlicedBlock::Code(size_t index, const Dictionary& dictionary) {
  Slice& slice = slices_[index];
  auto end = slice.room.begin();
  slice.coded = CodeBlock({}, View(slice.records), slice.sizes, dictionary,
                          [&](std::string_view bytes) { end = std::ranges::copy(bytes, end).out; });
}

pb::Block SlicedBlock::Join(const pb::Block& plain) {
  Digest digest;
  std::string sizes;
  for (const Slice& slice : slices_) {
    const uint64_t bytes = slice.coded.digest().bytes();
    sizes += View(slice.room.first(slice.coded.blob().size()).subspan(bytes));
    std::memmove(&room_[digest.bytes], slice.room.data(), bytes);
    digest.Append(FromMessage(slice.coded.digest()));
  }
  const std::span<char> blob = room_.first(digest.bytes + sizes.size());
  std::ranges::copy(sizes, blob.last(sizes.size()).begin());

  pb::Block block = slices_.front().coded;
  block.mutable_blob()->set_size(blob.size());
  block.mutable_blob()->set_crc(Crc32(View(blob)));
  *block.mutable_digest() = ToMessage(digest);
  *block.mutable_decoded() = plain.digest();
  return block;
}

}  // namespace eshuf
