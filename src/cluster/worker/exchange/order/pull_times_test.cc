#include "cluster/worker/exchange/order/pull_times.h"

#include <gtest/gtest.h>

#include <functional>

namespace eshuf {
namespace {

constexpr uint32_t kSources = 48;

void PullFromAll(PullTimes& times, const std::function<double(uint32_t)>& seconds) {
  for (uint32_t source = 0; source < kSources; ++source) times.Note(source, seconds(source));
}

TEST(PullTimes, NoSourceIsSlowUntilThereAreSomeToCompare) {
  PullTimes times;
  times.Note(0, 0.1);
  times.Note(1, 10);
  EXPECT_FALSE(times.IsSlow(1));
  EXPECT_FALSE(times.IsSlow(2));
}

TEST(PullTimes, SourcesThatAreAllAboutAsSlowAreNot) {
  PullTimes times;
  PullFromAll(times, [](uint32_t source) { return 10 + (source % 3); });
  for (uint32_t source = 0; source <= kSources; ++source) EXPECT_FALSE(times.IsSlow(source));
}

TEST(PullTimes, MostSourcesMayBeSlow) {
  PullTimes times;
  PullFromAll(times, [](uint32_t source) { return 1 << (source % 3); });
  for (uint32_t source = 0; source < kSources; ++source) {
    EXPECT_EQ(times.IsSlow(source), source % 3 > 0) << source;
  }
}

TEST(PullTimes, AStallIsForgottenAfterAFewPulls) {
  PullTimes times;
  PullFromAll(times, [](uint32_t source) { return source == 0 ? 10 : 1; });
  EXPECT_TRUE(times.IsSlow(0));
  for (int round = 0; round < 5; ++round) PullFromAll(times, [](uint32_t) { return 1; });
  EXPECT_FALSE(times.IsSlow(0));
}

}  // namespace
}  // namespace eshuf
