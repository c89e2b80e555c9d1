#include "cluster/client/load/shares.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace eshuf {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;

TEST(Shares, NoiseGivesNoWorkerMoreThanAnother) {
  const std::vector<ReaderSpeeds> speeds{{90, 12}, {100, 9}, {125, 10}, {80, 11}, {}};
  EXPECT_THAT(WeighReaders(speeds), Each(DoubleNear(1, 1e-9)));
}

TEST(Shares, WeightsFollowTheLinksUnlessAWorkerReadsFarTooSlowly) {
  std::vector<ReaderSpeeds> speeds{{7, 9}, {7, 11}, {7, 19}, {7, 21}, {7, 38}, {7, 42}};
  std::vector<double> weights = WeighReaders(speeds);
  for (double& weight : weights) weight *= 7.0 / 3;
  const auto near = [](double weight) { return DoubleNear(weight, 1e-9); };
  EXPECT_THAT(weights, ElementsAre(near(1), near(1), near(2), near(2), near(4), near(4)));

  speeds.back().reading = 0;
  weights = WeighReaders(speeds);
  EXPECT_GT(weights.back(), 0);
  EXPECT_LT(weights.back(), weights.front());
}

TEST(Shares, WithoutLinksWeightsFollowTheReading) {
  const std::vector<ReaderSpeeds> speeds{{.reading = 10}, {.reading = 30}, {}};
  EXPECT_THAT(WeighReaders(speeds),
              ElementsAre(DoubleNear(0.5, 1e-9), DoubleNear(1.5, 1e-9), DoubleNear(1, 1e-9)));
}

// The first worker always has room, as a very quick one would, and the others only now and then.
TEST(Shares, EachWorkerEndsWithinAUnitOfItsShareWhoeverAsksFirst) {
  std::minstd_rand dice(1);
  std::vector<ReaderShare> readers{{.weight = 1}, {.weight = 2}, {.weight = 0}, {.weight = 4}};
  for (uint64_t undealt = 70'000; undealt > 0;) {
    const uint64_t unit = std::min<uint64_t>(undealt, 1 + (dice() % 1000));
    for (ReaderShare& reader : readers) reader.has_room = dice() % 4 == 0;
    readers.front().has_room = true;
    const std::optional<size_t> picked = PickReader(readers, unit, undealt);
    if (!picked) continue;
    ASSERT_TRUE(readers[*picked].has_room);
    readers[*picked].bytes += unit;
    undealt -= unit;
  }
  for (const ReaderShare& reader : readers) EXPECT_NEAR(reader.bytes, 10'000 * reader.weight, 1000);
}

TEST(Shares, TheLastUnitGoesToSomebodyThoughItPassesEveryShare) {
  const std::vector<ReaderShare> readers{{.weight = 1, .has_room = true, .turn = 2},
                                         {.weight = 1, .has_room = true, .turn = 1},
                                         {.weight = 1, .has_room = false}};
  EXPECT_EQ(PickReader(readers, 100, 100), 1);
}

}  // namespace
}  // namespace eshuf
