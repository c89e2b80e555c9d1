#include "cluster/coordinator/documents/packed.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// It has fields on both sides of the blocks, an empty block, and blocks whose sizes take two bytes.
pb::Dataset SomeDataset() {
  pb::Dataset dataset;
  dataset.set_version(1);
  dataset.mutable_format()->set_name("lines");
  dataset.add_blocks();
  for (size_t index = 0; index < 200; ++index) {
    pb::Block& block = *dataset.add_blocks();
    block.mutable_digest()->set_records(index);
    block.mutable_blob()->set_name(std::string(index, 'b'));
    block.mutable_blob()->add_holders(index);
  }
  dataset.add_files()->set_path("a.txt");
  dataset.add_keys()->set_name("keys");
  return dataset;
}

TEST(Packed, GivesWhatParsingTheWholeWould) {
  pb::Dataset dataset = SomeDataset();
  const PackedDataset packed(dataset.SerializeAsString());
  ASSERT_EQ(packed.size(), dataset.blocks().size());
  int index = 0;
  for (const pb::Block& block : packed.items()) {
    EXPECT_EQ(block.SerializeAsString(), dataset.blocks(index++).SerializeAsString());
  }
  dataset.clear_blocks();
  dataset.set_version(PackedDataset::kVersion);
  EXPECT_EQ(packed.rest().SerializeAsString(), dataset.SerializeAsString());
}

TEST(Packed, WritesAnEarlierDatasetInSheetsAndKeepsFieldsOfLaterVersions) {
  pb::Dataset earlier = SomeDataset();
  earlier.add_dictionaries("words");
  for (uint64_t records = 0; records < kSheetBlocks; ++records) {
    earlier.add_blocks()->mutable_digest()->set_records(records);
  }
  std::string bytes = earlier.SerializeAsString();
  AppendField(bytes, 99, "unknown");
  const std::string stored = fmt::to_string(fmt::join(PackedDataset(bytes).pieces(), ""));

  const PackedDataset packed(stored);
  EXPECT_EQ(packed.stored_bytes(), stored.size());
  EXPECT_EQ(packed.decoded_digest().records, (199 * 100) + ((kSheetBlocks - 1) * kSheetBlocks / 2));
  const auto serialized = [](const pb::Block& block) { return block.SerializeAsString(); };
  EXPECT_TRUE(std::ranges::equal(packed.items(), earlier.blocks(), {}, serialized, serialized));

  pb::Dataset parsed;
  ASSERT_TRUE(parsed.ParseFromString(stored));
  EXPECT_EQ(parsed.version(), PackedDataset::kVersion);
  EXPECT_EQ(parsed.block_tables_size(), 2);
  for (const pb::Block& block : BlocksOf(parsed)) *parsed.add_blocks() = block;
  parsed.set_version(earlier.version());
  parsed.clear_block_tables();
  parsed.clear_place_tables();
  EXPECT_TRUE(parsed.SerializeAsString() == bytes);
}

TEST(Packed, RefusesALaterVersionWithoutReadingItsSheets) {
  pb::Dataset later;
  later.set_version(PackedDataset::kVersion + 1);
  later.add_block_tables("?");
  EXPECT_THAT([&] { PackedDataset{later.SerializeAsString()}; },
              testing::ThrowsMessage<Error>(testing::HasSubstr("needs a newer eshuf")));
}

TEST(Packed, HoldsDictionariesOnlyOnceAndWritesThemInTheirPlace) {
  pb::Epoch epoch;
  epoch.add_segments()->set_records_crc(1);
  epoch.add_shards();
  epoch.add_dictionaries("first");
  epoch.add_dictionaries(std::string(300, 's'));
  epoch.add_amounts()->set_records(2);
  const PackedEpoch packed(epoch);
  EXPECT_EQ(packed.rest().dictionaries_size(), 0);
  ASSERT_EQ(packed.dictionaries().size(), 2);
  EXPECT_EQ(packed.dictionaries()[0], epoch.dictionaries(0));
  EXPECT_EQ(packed.dictionaries()[1], epoch.dictionaries(1));
  const PackedEpoch again(packed.rest(), packed.dictionaries(),
                          [&](const PackedEpoch::Sink& add) { add(packed.item(0)); });
  EXPECT_EQ(again.bytes(), epoch.SerializeAsString());
}

TEST(Packed, RefusesWhatParsingTheWholeWould) {
  const std::string bytes = SomeDataset().SerializeAsString();
  for (size_t size = 1; size < 500; ++size) {
    const std::string cut = bytes.substr(0, size);
    if (pb::Dataset().ParseFromString(cut)) {
      EXPECT_NO_THROW(PackedDataset{cut}) << size;
    } else {
      EXPECT_THROW(PackedDataset{cut}, Error) << size;
    }
  }
  EXPECT_THROW(PackedDataset{std::string()}, Error);
  EXPECT_THROW(PackedEpoch{std::string()}, Error);
  std::string bad_block = bytes;
  AppendField(bad_block, pb::Dataset::kBlocksFieldNumber, "\xff");
  EXPECT_THROW(PackedDataset{bad_block}, Error);
}

TEST(DatasetReader, TakesPiecesOfAnySizeAndSharesOnlyEqualTables) {
  pb::Dataset dataset;
  pb::Blob& blob = *dataset.add_blocks()->mutable_blob();
  blob.add_holders(1);
  const auto earlier = std::make_shared<const PackedDataset>(dataset);
  blob.set_holders(0, 2);
  for (const uint32_t crc : {0, 1}) {
    blob.set_crc(crc);
    const std::string bytes = fmt::to_string(fmt::join(PackedDataset(dataset).pieces(), ""));
    for (size_t step = 1; step <= bytes.size(); ++step) {
      DatasetReader reader(earlier);
      for (size_t at = 0; at < bytes.size(); at += step) reader.Add(bytes.substr(at, step));
      const PackedDataset read = reader.Finish();
      EXPECT_EQ(fmt::to_string(fmt::join(read.pieces(), "")), bytes);
      EXPECT_EQ(read.sheets()[0].blocks().stored().begin() ==
                    earlier->sheets()[0].blocks().stored().begin(),
                crc == 0);
    }
  }
}

}  // namespace
}  // namespace eshuf
