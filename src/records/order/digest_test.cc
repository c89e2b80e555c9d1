#include "records/order/digest.h"

#include <gtest/gtest.h>

#include <initializer_list>
#include <utility>

namespace eshuf {
namespace {

Digest Of(std::initializer_list<std::pair<uint64_t, std::string_view>> records) {
  Digest digest;
  for (const auto& [number, record] : records) digest.Add(number, record);
  return digest;
}

TEST(Digest, IgnoresTheOrderOfAdding) {
  EXPECT_EQ(Of({{0, "a"}, {1, "b"}, {2, "c"}}), Of({{2, "c"}, {0, "a"}, {1, "b"}}));
}

TEST(Digest, SeesARecordThatIsChangedRepeatedOrMisnumbered) {
  const Digest right = Of({{0, "a"}, {1, "b"}});
  EXPECT_NE(right, Of({{0, "x"}, {1, "b"}}));
  EXPECT_NE(right, Of({{1, "b"}, {1, "b"}}));
  EXPECT_NE(right, Of({{1, "a"}, {0, "b"}}));
  EXPECT_NE(right, Of({{0, "a"}, {(uint64_t{1} << 32) + 1, "b"}}));
}

TEST(Digest, OfABlockCanBeMovedToItsPlace) {
  Digest joined = Of({{0, "a"}});
  joined.Append(Of({{0, "b"}, {1, "c"}}));
  joined.Merge(Of({{0, "d"}, {1, "e"}}), 39'999'999'998);
  EXPECT_EQ(joined,
            Of({{0, "a"}, {1, "b"}, {2, "c"}, {39'999'999'998, "d"}, {39'999'999'999, "e"}}));
}

}  // namespace
}  // namespace eshuf
