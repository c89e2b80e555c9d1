#include "cluster/store/weave.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "cluster/store/test_weave.h"

namespace eshuf {
namespace {

std::vector<TestWeave::Take> Takes(size_t count, uint32_t strands, uint32_t size_max) {
  std::minstd_rand random(count);
  std::vector<TestWeave::Take> takes(count);
  for (TestWeave::Take& take : takes) {
    take.strand = random() % strands;
    take.size = random() % (size_max + 1);
  }
  return takes;
}

void ExpectAnyRangeIsRight(TestWeave& file) {
  WeaveReader reader = file.Open();
  std::minstd_rand random(file.blob.size());
  for (int trial = 0; trial < 300; ++trial) {
    const uint64_t offset = trial == 0 ? 0 : random() % file.blob.size();
    const std::string_view expected = View(file.blob).substr(
        offset, trial == 0 ? SIZE_MAX : 1 + (random() % (2U << (trial % 20))));
    std::string read(expected.size(), '\0');
    file.cold = trial % 3 == 0;
    ASSERT_EQ(reader.Read(offset, read), Crc32(View(file.blob).substr(0, offset + read.size())));
    ASSERT_TRUE(read == expected) << offset;
  }
}

TEST(Weave, GivesAnyRangeAndItsCrcWhateverEndsItsStretches) {
  for (const auto& takes : {Takes(1, 1, 9), Takes(900, 3, kTakeBytesMax), Takes(50'000, 20, 9),
                            Takes(50'000, 5000, 40)}) {
    TestWeave file(takes);
    ExpectAnyRangeIsRight(file);
  }
}

TEST(Weave, FindsStretchesOfVeryUnequalLengths) {
  std::vector<TestWeave::Take> takes = Takes(100'000, 3000, 2);
  takes.insert(takes.end(), 300, {.strand = 0, .size = kTakeBytesMax});
  TestWeave file(takes);
  ExpectAnyRangeIsRight(file);
}

TEST(Weave, NoticesEveryFlippedBit) {
  std::vector<TestWeave::Take> takes = Takes(270, 5000, 5);
  TestWeave file(takes);
  std::string read = file.blob;
  for (size_t bit = 0; bit < 8 * file.stored.size(); ++bit) {
    const char sound = file.stored[bit / 8];
    file.stored[bit / 8] = static_cast<char>(sound ^ (1 << (bit % 8)));
    ASSERT_THROW(file.Open().Read(0, read), DamagedWeave) << bit;
    file.stored[bit / 8] = sound;
  }
}

TEST(Weave, ReadsOneRecordWithoutItsNeighboursStrands) {
  std::vector<TestWeave::Take> takes = Takes(20'000, 30, 0);
  for (TestWeave::Take& take : takes) take.size = 300;
  TestWeave file(takes);
  std::string record(300, '\0');
  file.Open().Read(record.size() * 12'345, record);
  EXPECT_EQ(file.reads, 4);  // The footer, the index, the stretch and the record.
}

TEST(Weave, AsksAColdDiskOnceForEachStrandOfARequest) {
  TestWeave file(Takes(20'000, 30, 600));
  file.cold = true;
  WeaveReader reader = file.Open();
  reader.ExpectReadsUpTo(3 * kMiB);
  std::string frame(256 * kKiB, '\0');
  for (uint64_t offset = kMiB; offset < 3 * kMiB; offset += frame.size())
    reader.Read(offset, frame);
  EXPECT_EQ(file.announced.size(), 30);
  EXPECT_NEAR(std::reduce(file.announced.begin(), file.announced.end()), 2 * kMiB, 2000);
}

}  // namespace
}  // namespace eshuf
