#include "cluster/protocol/block_sheet.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/load_blocks.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// As a load on 4,000 workers makes them.
pb::Block UsualBlock(uint64_t number) {
  std::minstd_rand small(number + 1);
  const auto random = [&] { return (uint64_t{small()} << 33) ^ (uint64_t{small()} << 2); };
  pb::Block block;
  pb::Digest& digest = *block.mutable_digest();
  digest.set_records(small() % 200'000);
  digest.set_bytes(small() % (32 * kMiB));
  digest.set_sum(random());
  digest.set_weighted(random());
  digest.set_sequence(random());
  block.mutable_blob()->set_size(digest.bytes() + (4 * digest.records()));
  block.mutable_blob()->set_crc(random());
  NameBlock(block, OwnerId(77), fmt::format("{}-{}", number / 5000, number / 8), number % 8);
  for (int copy = 0; copy < 3; ++copy) block.mutable_blob()->add_holders(~(small() % 4000) << 20);
  block.set_home(block.blob().holders(1));
  return block;
}

std::vector<BlockSheet> SheetsOf(const std::vector<pb::Block>& blocks) {
  SheetWriter writer;
  for (const pb::Block& block : blocks) writer.Add(block);
  return writer.Finish();
}

std::vector<pb::Block> BlocksOfEveryKind() {
  const std::string unknown_field = "\xf8\x06\x01";
  const std::vector<std::function<void(pb::Block&)>> changes{
      [](pb::Block& block) { block.Clear(); },
      [](pb::Block& block) { block.clear_digest(); },
      [](pb::Block& block) { block.clear_blob(); },
      [](pb::Block& block) { block.clear_home(); },
      [](pb::Block& block) { block.mutable_digest()->clear_sequence(); },
      [](pb::Block& block) { block.mutable_digest()->set_sequence(0); },
      [](pb::Block& block) { block.mutable_decoded(); },
      [](pb::Block& block) {
        block.set_dictionary(9);
        *block.mutable_decoded() = UsualBlock(9).digest();
      },
      [](pb::Block& block) { block.set_source_begin(UINT64_MAX); },
      [](pb::Block& block) { block.mutable_blob()->set_size(1); },
      [](pb::Block& block) { block.mutable_blob()->set_name("other"); },
      [](pb::Block& block) { block.mutable_blob()->mutable_name()->back() = 'x'; },
      [](pb::Block& block) { block.mutable_blob()->mutable_name()->insert(6, "0"); },
      [](pb::Block& block) { block.mutable_blob()->mutable_holders()->Resize(9, 0); },
      [](pb::Block& block) {
        block.mutable_in_place()->add_extents()->mutable_file()->set_path("/a");
        block.mutable_blob()->clear_holders();
      },
      [&](pb::Block& block) { block.MergeFromString(unknown_field); },
      [&](pb::Block& block) { block.mutable_blob()->MergeFromString(unknown_field); },
      [&](pb::Block& block) { block.mutable_digest()->MergeFromString(unknown_field); },
  };
  std::vector<pb::Block> blocks;
  for (const auto& change : changes) {
    change(blocks.emplace_back(UsualBlock(blocks.size())));
    blocks.push_back(UsualBlock(blocks.size()));
  }
  return blocks;
}

TEST(BlockSheet, GivesBackEveryKindOfBlock) {
  const std::vector<pb::Block> blocks = BlocksOfEveryKind();
  const BlockSheet sheet = SheetsOf(blocks).at(0);
  ASSERT_EQ(sheet.size(), blocks.size());
  pb::Block block;
  pb::Blob blob;
  for (size_t row = 0; row < blocks.size(); ++row) {
    SCOPED_TRACE(row);
    sheet.Read(row, block);
    sheet.Read(row, blob);
    EXPECT_EQ(block.SerializeAsString(), blocks[row].SerializeAsString());
    EXPECT_EQ(blob.SerializeAsString(), blocks[row].blob().SerializeAsString());
    const BlockFigures facts = sheet.facts(row);
    EXPECT_EQ(facts.stored, FromMessage(block.digest()));
    EXPECT_EQ(facts.decoded, FromMessage(DecodedDigestOf(block)));
    EXPECT_EQ(facts.blob_bytes, blob.size());
    EXPECT_EQ(facts.in_place, block.has_in_place());
  }
}

TEST(BlockSheet, TakesUnder50BytesForAUsualBlock) {
  std::vector<pb::Block> blocks;
  while (blocks.size() <= kSheetBlocks) blocks.push_back(UsualBlock(blocks.size()));
  const std::vector<BlockSheet> sheets = SheetsOf(blocks);
  ASSERT_EQ(sheets.size(), 2);
  EXPECT_EQ(sheets[1].size(), 1);
  EXPECT_LT(sheets[0].blocks().stored().size() + sheets[0].places().stored().size(),
            50 * kSheetBlocks);
}

TEST(BlockSheet, IsRefusedOrReadWithinItsBytesWhicheverOfThemIsWrong) {
  const BlockSheet sound = SheetsOf(BlocksOfEveryKind()).at(0);
  const std::string both = fmt::format("{}{}", sound.blocks().stored(), sound.places().stored());
  const size_t middle = sound.blocks().stored().size();
  const google::protobuf::LogSilencer silencer;
  size_t refused = 0;
  for (size_t index = 0; index < both.size(); ++index) {
    for (const char flip : {'\x01', '\x80'}) {
      std::string bytes = both;
      bytes[index] = static_cast<char>(bytes[index] ^ flip);
      try {
        const BlockSheet sheet(Columns(SharedBytes::Of(bytes.substr(0, middle))),
                               Columns(SharedBytes::Of(bytes.substr(middle))));
        pb::Block block;
        for (size_t row = 0; row < sheet.size(); ++row) sheet.Read(row, block);
      } catch (const Error& error) {
        EXPECT_EQ(error.kind(), ErrorKind::kCorrupt);
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 50);
}

}  // namespace
}  // namespace eshuf
