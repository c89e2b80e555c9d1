#include "cluster/coordinator/driver/expected_output.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/protocol/digests.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Records = std::vector<std::pair<uint64_t, std::string_view>>;  // With their numbers.

Digest DigestOf(const Records& records) {
  Digest digest;
  for (const auto& [number, record] : records) digest.Add(number, record);
  return digest;
}

// Whether an epoch of two segments may commit, if its datasets are {aa, bb} and {cc}.
bool MayCommit(const Records& first, const Records& second) {
  ExpectedOutput expected;
  for (const Digest& stored : {DigestOf({{0, "aa"}, {1, "bb"}}), DigestOf({{0, "cc"}})}) {
    expected.AddSource(pb::Mixture(), stored, stored.bytes);
  }
  std::vector<pb::Segment> segments;
  for (uint32_t cell = 0; const Records& records : {first, second}) {
    pb::Segment& segment = segments.emplace_back();
    segment.set_begin(cell);
    segment.set_end(++cell);
    *segment.mutable_digest() = ToMessage(DigestOf(records));
  }
  try {
    expected.Check(segments, segments.size());
  } catch (const Error& error) {
    EXPECT_EQ(error.kind(), ErrorKind::kCorrupt);
    return false;
  }
  return true;
}

TEST(ExpectedOutput, TakesEachRecordOnceWhereverItLies) {
  EXPECT_TRUE(MayCommit({{2, "cc"}, {0, "aa"}}, {{1, "bb"}}));
  EXPECT_TRUE(MayCommit({}, {{1, "bb"}, {2, "cc"}, {0, "aa"}}));
}

TEST(ExpectedOutput, RefusesARecordThatIsLostOrComesTwice) {
  EXPECT_FALSE(MayCommit({{0, "aa"}}, {{1, "bb"}}));
  EXPECT_FALSE(MayCommit({{2, "cc"}, {0, "aa"}}, {{1, "bb"}, {0, "aa"}}));
}

TEST(ExpectedOutput, RefusesOtherRecordsOfTheSameCountAndSize) {
  EXPECT_FALSE(MayCommit({{0, "aa"}, {1, "bb"}}, {{1, "bb"}})) << "one in place of another";
  EXPECT_FALSE(MayCommit({{0, "aa"}, {1, "bb"}}, {{2, "cd"}})) << "a changed byte";
  EXPECT_FALSE(MayCommit({{0, "bb"}, {1, "aa"}}, {{2, "cc"}})) << "swapped numbers";
}

}  // namespace
}  // namespace eshuf
