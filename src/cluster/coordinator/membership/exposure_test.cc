#include "cluster/coordinator/membership/exposure.h"

#include <gtest/gtest.h>

namespace eshuf {
namespace {

TEST(Exposure, IsTheShareOfPlacementsThatLieWhollyOnTheLost) {
  EXPECT_DOUBLE_EQ(ShareLost(4, 2, 1), 1.0 / 2);
  EXPECT_DOUBLE_EQ(ShareLost(4, 2, 2), 1.0 / 6);
  EXPECT_DOUBLE_EQ(ShareLost(800, 2, 2), 1.0 / 319'600);
  EXPECT_EQ(ShareLost(4, 2, 3), 0);
}

TEST(Exposure, OneDomainRemains) {
  EXPECT_DOUBLE_EQ(ShareLost(2, 2, 1), 1.0 / 2);
  EXPECT_EQ(ShareLost(2, 2, 2), 0);
  EXPECT_EQ(RoomToRebuild(1, 2, 1), 0);
  EXPECT_EQ(RoomToRebuild(0, 2, 1), 0);
}

TEST(Exposure, OnlyTheRoomOnRemainingDisksServesARebuild) {
  EXPECT_DOUBLE_EQ(RoomToRebuild(3, 2, 1), 2.5);
  EXPECT_DOUBLE_EQ(RoomToRebuild(6, 2, 1), 0.625);
}

}  // namespace
}  // namespace eshuf
