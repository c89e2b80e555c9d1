#include "cluster/client/load/sliced_block.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "cluster/protocol/load_blocks.h"
#include "records/codec/test_text.h"

namespace eshuf {
namespace {

TEST(SlicedBlock, ItsBlobIsThatOfTheWholeBlockAlsoIfRecordsGrow) {
  TestText text(1);
  const Dictionary dictionary = text.Train();
  for (const size_t size : {size_t{40}, size_t{3000}, SlicedBlock::kSliceBytes + 1}) {
    std::string records;
    std::vector<uint32_t> sizes;
    while (records.size() < 5 * SlicedBlock::kSliceBytes / 2) {
      const size_t bytes = sizes.emplace_back(size + (sizes.size() % 7));
      records += records.size() < SlicedBlock::kSliceBytes ? text.Noise(bytes) : text.Words(bytes);
    }
    const RecordBatch batch{.bytes = records, .sizes = sizes};
    const pb::Block plain = DescribeBlock(batch);
    std::string expected;
    const pb::Block whole = CodeBlock(plain, records, sizes, dictionary,
                                      [&](std::string_view bytes) { expected += bytes; });

    std::string room(CodedBlobBytesMax(plain), '\0');
    SlicedBlock sliced(batch, room);
    ASSERT_EQ(sliced.slices(), 3);
    for (const size_t index : {2, 0, 1}) sliced.Code(index, dictionary);
    EXPECT_EQ(sliced.Join(plain).SerializeAsString(), whole.SerializeAsString());
    EXPECT_TRUE(room.starts_with(expected)) << size;
  }
}

}  // namespace
}  // namespace eshuf
