#include "cluster/reader/layout.h"

#include <gtest/gtest.h>

#include <memory>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// 40 billion records of 300 bytes in 50,000 segments and 65,536 shards.
std::shared_ptr<pb::Epoch> FullSizeEpoch() {
  auto epoch = std::make_shared<pb::Epoch>();
  epoch->mutable_format()->set_name("lines");
  epoch->mutable_format()->set_extension("txt");
  for (int i = 0; i < 50'000; ++i) {
    pb::Digest& digest = *epoch->add_segments()->mutable_digest();
    digest.set_records(800'000);
    digest.set_bytes(240'000'000);
  }
  for (uint64_t i = 0; i < 65'536; ++i) {
    const uint64_t records = ((i + 1) * 40'000'000'000 / 65'536) - (i * 40'000'000'000 / 65'536);
    epoch->add_shards()->set_bytes(300 * records);
  }
  return epoch;
}

TEST(EpochLayout, FindsPlacesInAFullSizeEpoch) {
  const EpochLayout layout(FullSizeEpoch());
  EXPECT_EQ(layout.records(), 40'000'000'000);
  EXPECT_EQ(layout.segments().AtPosition(39'999'999'999), 49'999);
  EXPECT_EQ(layout.segments().AtPosition(40'000'000'000), std::nullopt);
  EXPECT_EQ(layout.segments().AtByte(6'000'000'000'000), 25'000);
  EXPECT_EQ(layout.ShardAtByte(5'999'999'999'999), 32'767);
  EXPECT_EQ(layout.Place(layout.ShardNamed("shard-32768.txt")).first_byte(), 6'000'000'000'000);
  EXPECT_EQ(layout.MakeManifest().shards.back().records, 610'352);
}

// Summing the header anew for each shard would be 8 TB of work.
TEST(EpochLayout, AManifestSumsALongHeaderOnce) {
  const std::shared_ptr<pb::Epoch> epoch = FullSizeEpoch();
  epoch->mutable_format()->set_name("csv");
  epoch->mutable_format()->set_header(std::string(128 * kMiB, 'c') + '\n');
  const EpochLayout layout(epoch);
  const Manifest manifest = layout.MakeManifest();
  for (const uint64_t shard : {0, 65'535}) {
    EXPECT_EQ(manifest.shards[shard].bytes,
              (128 * kMiB) + 1 + epoch->shards(static_cast<int>(shard)).bytes());
    EXPECT_EQ(manifest.shards[shard].crc32, layout.Entry(shard).crc32);
  }
}

TEST(EpochLayout, KnowsEachShardByOneNameOnly) {
  const EpochLayout layout(FullSizeEpoch());
  for (const char* name :
       {"", "shard-1.txt", "shard-00001.csv", "shard-65536.txt", "x-00001.txt"}) {
    EXPECT_THROW((void)layout.ShardNamed(name), Error) << name;
  }
}

TEST(EpochLayout, RefusesShardsThatDoNotAddUp) {
  const std::shared_ptr<pb::Epoch> epoch = FullSizeEpoch();
  epoch->mutable_shards()->RemoveLast();
  EXPECT_THROW(EpochLayout{epoch}, Error);
}

}  // namespace
}  // namespace eshuf
