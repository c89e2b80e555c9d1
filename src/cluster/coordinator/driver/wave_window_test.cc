#include "cluster/coordinator/driver/wave_window.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Flags = std::vector<uint8_t>;

struct Change {
  std::vector<uint32_t> closed;
  std::vector<uint32_t> opened;
};

Change Turn(WaveWindow& window, const Flags& needed, size_t open_max, const Flags& awaited = {}) {
  return {.closed = window.Close(needed, awaited),
          .opened = window.Open(needed, open_max - window.open().size(), awaited)};
}

TEST(WaveWindow, OpensAsManyAsHaveClosed) {
  WaveWindow window(5);
  EXPECT_THAT(Turn(window, Flags{1, 1, 1, 1, 1}, 2).opened, ElementsAre(0, 1));
  EXPECT_THAT(Turn(window, Flags{1, 1, 1, 1, 1}, 2).opened, IsEmpty());
  const Change change = Turn(window, Flags{1, 0, 0, 1, 1}, 2);
  EXPECT_THAT(change.closed, ElementsAre(1));
  EXPECT_THAT(change.opened, ElementsAre(3));
  EXPECT_THAT(window.open(), ElementsAre(0, 3));
}

TEST(WaveWindow, ScatteredWavesEachOpenOnce) {
  for (uint32_t count = 1; count < 100; ++count) {
    WaveWindow window(count, /*scatters=*/true);
    const std::vector<uint32_t> opened = window.Open(Flags(count, 1), count);
    EXPECT_EQ(std::set(opened.begin(), opened.end()).size(), count);
  }
}

TEST(WaveWindow, AStretchOfScatteredWavesIsSpreadOverTheJob) {
  constexpr uint32_t kWaves = 60;
  constexpr uint32_t kStretch = 24;
  WaveWindow window(kWaves, /*scatters=*/true);
  for (int quarter = 0; quarter < 4; ++quarter) {
    const std::vector<uint32_t> opened = window.Open(Flags(kWaves, 1), kWaves / 4);
    for (uint32_t first = 0; first + kStretch <= kWaves; ++first) {
      const auto is_in = [first](uint32_t wave) { return wave - first < kStretch; };
      EXPECT_NEAR(std::ranges::count_if(opened, is_in), kStretch / 4.0, 2);
    }
  }
}

TEST(WaveWindow, ANewDriverGoesOnInTheScatteredOrder) {
  const Flags all(10, 1);
  const std::vector<uint32_t> order = WaveWindow(10, /*scatters=*/true).Open(all, 10);
  WaveWindow window(10, /*scatters=*/true);
  window.Adopt(order[2]);
  window.Adopt(order[1]);
  EXPECT_THAT(window.open(), ElementsAre(order[1], order[2]));
  EXPECT_THAT(window.Open(all, 2), ElementsAre(order[3], order[4]));
}

TEST(WaveWindow, AWaveThatIsNeededAgainWaitsForTheNextPass) {
  WaveWindow window(4);
  Turn(window, Flags{0, 0, 1, 1}, 1);
  EXPECT_THAT(Turn(window, Flags{1, 1, 0, 1}, 1).opened, ElementsAre(3));
  EXPECT_THAT(Turn(window, Flags{1, 1, 0, 0}, 2).opened, testing::UnorderedElementsAre(0, 1));
  Turn(window, Flags{0, 0, 0, 0}, 1);
  EXPECT_THAT(window.open(), IsEmpty());
}

// Opens so many waves one by one, and none of them is needed afterwards.
std::vector<uint32_t> Walk(WaveWindow& window, uint32_t count, uint32_t steps) {
  std::vector<uint32_t> walked;
  for (Flags needed(count, 1); walked.size() < steps; needed[walked.back()] = 0) {
    Turn(window, needed, 1);
    walked.push_back(window.open().at(0));
  }
  return walked;
}

TEST(WaveWindow, AfterEachLossThePassedWavesAreMixedEvenlyWithTheNewOnes) {
  for (const uint32_t count : {40, 89, 100, 384}) {
    WaveWindow window(count);
    uint32_t passed = Walk(window, count, count / 4).back() + 1;
    for (int loss = 0; loss < 3; ++loss) {
      const std::vector<uint32_t> next = Walk(window, count, count / 2);
      for (auto ten = next.begin(); ten + 10 <= next.end(); ++ten) {
        const auto again =
            std::count_if(ten, ten + 10, [&](uint32_t wave) { return wave < passed; });
        EXPECT_NEAR(again, 10.0 * passed / count, 2) << count;
      }
      passed = std::ranges::max(next) + 1;
    }
  }
}

TEST(WaveWindow, WavesThatAwaitABlockMakeRoomAndComeLater) {
  WaveWindow window(4);
  Turn(window, Flags{1, 1, 1, 1}, 2);
  const Change change = Turn(window, Flags{1, 1, 1, 1}, 2, Flags{1, 0, 1, 0});
  EXPECT_THAT(change.closed, ElementsAre(0));
  EXPECT_THAT(change.opened, ElementsAre(3));
  EXPECT_THAT(Turn(window, Flags{1, 0, 1, 0}, 2).opened, testing::UnorderedElementsAre(0, 2));
}

TEST(WaveWindow, ANewDriverGoesOnAfterTheWavesThatItFinds) {
  WaveWindow window(6);
  EXPECT_TRUE(window.Adopt(4));
  EXPECT_TRUE(window.Adopt(3));
  EXPECT_FALSE(window.Adopt(4));
  Turn(window, Flags(6, 1), 4);
  EXPECT_THAT(window.open(), ElementsAre(3, 4, 5, 0));
}

}  // namespace
}  // namespace eshuf
