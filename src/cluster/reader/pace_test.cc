#include "cluster/reader/pace.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace eshuf {
namespace {

constexpr Instant kNow;

Pace After(std::initializer_list<Duration> reads) {
  Pace pace;
  for (const Duration took : reads) pace.Note(took, kNow);
  return pace;
}

Pace Steady(Duration took) { return After({took, took, took, took}); }

TEST(Pace, AHolderLagsOnlyIfItIsFarSlowerThanTheOther) {
  EXPECT_TRUE(Steady(50ms).Lags(Steady(10ms), kNow));
  EXPECT_FALSE(Steady(10ms).Lags(Steady(50ms), kNow));
  EXPECT_FALSE(Steady(3s).Lags(Steady(1s), kNow));
  EXPECT_FALSE(Steady(900us).Lags(Steady(50us), kNow));
}

TEST(Pace, AFewReadsProveNothing) {
  EXPECT_FALSE(After({1s, 1s, 1s}).Lags(Steady(10ms), kNow));
  EXPECT_FALSE(After({10ms, 1s, 1s, 1s}).Lags(Steady(10ms), kNow));
  EXPECT_FALSE(Steady(1s).Lags(After({10ms}), kNow));
}

TEST(Pace, ASlowHolderGetsAnotherTry) {
  const Pace healthy = Steady(10ms);
  Pace slow = Steady(1s);
  const Instant later = kNow + 10s;
  EXPECT_FALSE(slow.Lags(healthy, later));
  slow.Note(1s, later);
  EXPECT_TRUE(slow.Lags(healthy, later));
  slow.Note(10ms, later);
  EXPECT_FALSE(slow.Lags(healthy, later));
}

}  // namespace
}  // namespace eshuf
