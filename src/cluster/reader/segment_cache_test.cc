#include "cluster/reader/segment_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace eshuf {
namespace {

class CachedBlob : public testing::Test {
 protected:
  static constexpr size_t kRunBytes = 1000;

  CachedBlob() { std::ranges::generate(blob_, std::minstd_rand(1)); }

  void Check(uint64_t offset, size_t size) {
    std::string bytes(size, '\0');
    const auto source = [this](uint64_t from, std::span<char> into) {
      if (fails_) throw Error(ErrorKind::kCorrupt, "damaged");
      ASSERT_EQ(blob_.copy(into.data(), into.size(), from), into.size());
      ++reads_;
      bytes_read_ += into.size();
    };
    cache_.Read(key_, source, offset, bytes);
    ASSERT_TRUE(bytes == blob_.substr(offset, size)) << offset;
  }

  void ReadAsRank(size_t rank, size_t ranks, size_t begin, size_t end) {
    for (size_t at = begin + (rank * kRunBytes); at < end; at += ranks * kRunBytes) {
      Check(at, std::min(kRunBytes, end - at));
    }
  }

  std::string blob_ = std::string(20'000 * kRunBytes, '\0');
  SegmentCache::BlobKey key_{.size = blob_.size()};
  std::string memory_ = std::string(8 * kMiB, '\0');
  SegmentCache cache_{memory_};
  std::atomic<size_t> reads_ = 0;
  std::atomic<size_t> bytes_read_ = 0;
  bool fails_ = false;
};

TEST_F(CachedBlob, RanksInStepHaveItReadOnce) {
  for (size_t begin = 0; begin < blob_.size(); begin += 4'000'000) {
    for (size_t rank = 0; rank < 200; ++rank) ReadAsRank(rank, 200, begin, begin + 4'000'000);
  }
  EXPECT_LT(bytes_read_, blob_.size() * 11 / 10);
  EXPECT_LT(reads_, blob_.size() / kRunBytes / 10);
}

TEST_F(CachedBlob, ALoneRankHasOnlyItsOwnBytesRead) {
  ReadAsRank(7, 200, 0, blob_.size());
  EXPECT_EQ(bytes_read_, blob_.size() / 200);
}

TEST_F(CachedBlob, RanksThatSpanTooMuchDoNotTurnItOverAndOver) {
  for (size_t rank = 0; rank < 50; ++rank) ReadAsRank(rank, 50, 0, blob_.size());
  EXPECT_LT(bytes_read_, 2 * blob_.size());
}

TEST_F(CachedBlob, NothingIsKeptOfAFailedReadOrGivenForAnotherBlob) {
  fails_ = true;
  for (int i = 0; i < 1000; ++i) EXPECT_THROW(Check(0, 10), Error);
  fails_ = false;
  for (int i = 0; i < 1000; ++i) Check(0, 10);
  EXPECT_LT(reads_, 10);
  ++key_.crc;
  ++blob_[0];
  Check(0, 10);
}

TEST_F(CachedBlob, ThreadsGetTheRightBytes) {
  const auto read = [this](int seed) {
    std::mt19937_64 random(seed);
    for (size_t at = 0; at < blob_.size(); at += random() % 4000) {
      Check(at, std::min(blob_.size() - at, random() % (size_t{1} << (random() % 18))));
    }
  };
  const std::jthread first(read, 1);
  const std::jthread second(read, 2);
  read(3);
}

}  // namespace
}  // namespace eshuf
