#include "records/order/shards.h"

#include <gtest/gtest.h>

namespace eshuf {
namespace {

TEST(Shards, EveryPositionLiesInTheShardThatIsNamedForIt) {
  for (uint64_t records = 1; records < 40; ++records) {
    for (uint64_t shards = 1; shards < 60; ++shards) {
      for (uint64_t position = 0; position < records; ++position) {
        const uint64_t shard = ShardAt(records, position, shards);
        ASSERT_LE(shard * records / shards, position);
        ASSERT_LT(position, (shard + 1) * records / shards);
      }
    }
  }
}

TEST(Shards, ProductsPast64BitsDoNotOverflow) {
  constexpr uint64_t kRecords = 1'000'000'000'000'001;
  EXPECT_EQ(ShardStart(kRecords, 999'999, kShardsMax), 999'999'000'000'000);
  EXPECT_EQ(ShardStart(kRecords, kShardsMax, kShardsMax), kRecords);
  EXPECT_EQ(ShardAt(kRecords, 999'999'000'000'000, kShardsMax), 999'999);
  EXPECT_EQ(ShardAt(kRecords, 999'998'999'999'999, kShardsMax), 999'998);
}

TEST(Shards, DefaultCountKeepsShardsWithin256MiBAndNotEmpty) {
  EXPECT_EQ(DefaultShardCount(0, 0), 1);
  EXPECT_EQ(DefaultShardCount(1000, 256 * kMiB), 1);
  EXPECT_EQ(DefaultShardCount(1000, (256 * kMiB) + 1), 2);
  EXPECT_EQ(DefaultShardCount(1000, (512 * kMiB) + 1), 4);
  EXPECT_EQ(DefaultShardCount(7, 10 * kGiB), 4);
  EXPECT_EQ(DefaultShardCount(40'000'000'000, 12'000'000'000'000), 65'536);
  EXPECT_EQ(DefaultShardCount(3'000'000'000'000, 1'000'000'000'000'000), 524'288);
}

}  // namespace
}  // namespace eshuf
