#include "cluster/reader/scattered_order.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

TEST(ScatteredOrder, HasEveryIndexOnce) {
  for (uint32_t count = 0; count < 300; ++count) {
    std::vector<int> visits(count);
    for (const uint64_t index : ScatteredOrder(count)) ++visits.at(index);
    EXPECT_THAT(visits, testing::Each(1)) << count;
  }
}

TEST(ScatteredOrder, KeepsEveryHolderOfNeighboursBusy) {
  constexpr uint64_t kHolders = 60;
  constexpr uint64_t kSegmentsEach = 32;
  const std::vector<uint64_t> order = ScatteredOrder(kHolders * kSegmentsEach);
  std::vector<int> visits(kHolders);
  for (uint64_t turn = 0; turn < 2 * kHolders; ++turn) ++visits[order[500 + turn] / kSegmentsEach];
  EXPECT_THAT(visits, testing::Each(testing::AllOf(testing::Ge(1), testing::Le(3))));
}

}  // namespace
}  // namespace eshuf
