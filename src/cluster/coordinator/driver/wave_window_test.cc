#include "cluster/coordinator/driver/wave_window.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Flags = std::vector<uint8_t>;

TEST(WaveWindow, OpensAsManyAsHaveClosed) {
  WaveWindow window(5);
  EXPECT_THAT(window.Turn(Flags{1, 1, 1, 1, 1}, 2).opened, ElementsAre(0, 1));
  EXPECT_THAT(window.Turn(Flags{1, 1, 1, 1, 1}, 2).opened, IsEmpty());
  const WaveWindow::Change change = window.Turn(Flags{1, 0, 0, 1, 1}, 2);
  EXPECT_THAT(change.closed, ElementsAre(1));
  EXPECT_THAT(change.opened, ElementsAre(3));
  EXPECT_THAT(window.open(), ElementsAre(0, 3));
}

TEST(WaveWindow, AWaveThatIsNeededAgainWaitsForTheNextLap) {
  WaveWindow window(4);
  window.Turn(Flags{0, 0, 1, 1}, 1);
  EXPECT_THAT(window.Turn(Flags{1, 1, 0, 1}, 1).opened, ElementsAre(3));
  EXPECT_THAT(window.Turn(Flags{1, 1, 0, 0}, 1).opened, ElementsAre(0));
  window.Turn(Flags{0, 0, 0, 0}, 1);
  EXPECT_THAT(window.open(), IsEmpty());
}

TEST(WaveWindow, ANewDriverGoesOnAfterTheWavesThatItFinds) {
  WaveWindow window(6);
  EXPECT_TRUE(window.Adopt(4));
  EXPECT_TRUE(window.Adopt(3));
  EXPECT_FALSE(window.Adopt(4));
  for (uint32_t wave = 0; wave < 6; ++wave) {
    EXPECT_EQ(window.IsNear(wave, 2), wave != 1 && wave != 2) << wave;
  }
  window.Turn(Flags(6, 1), 4);
  EXPECT_THAT(window.open(), ElementsAre(3, 4, 5, 0));
}

}  // namespace
}  // namespace eshuf
