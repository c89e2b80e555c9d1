#include "cluster/coordinator/driver/broken_links.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr WorkerId kA(1);
constexpr WorkerId kB(2);
constexpr WorkerId kC(3);
constexpr Instant kNow;

TEST(BrokenLinks, TheEndThatTheyShareIsAvoidedInWhicheverWayTheyFail) {
  BrokenLinks links;
  links.Note(kB, kA, kNow);
  EXPECT_THAT(links.ToAvoid(kNow), ElementsAre(kA));
  links.Note(kB, kC, kNow);
  EXPECT_THAT(links.ToAvoid(kNow), ElementsAre(kB));
}

TEST(BrokenLinks, TheChoiceBetweenTwoEndsStays) {
  BrokenLinks links;
  links.Note(kA, kB, kNow);
  EXPECT_THAT(links.ToAvoid(kNow), ElementsAre(kB));
  links.Note(kB, kA, kNow);
  EXPECT_THAT(links.ToAvoid(kNow), ElementsAre(kB));
}

TEST(BrokenLinks, ALinkIsTriedAgainAfterAWhileOrOnceAnEndWasOnlySilent) {
  BrokenLinks links;
  links.Note(kA, kB, kNow);
  links.Forget(kA);
  EXPECT_THAT(links.ToAvoid(kNow), IsEmpty());
  links.Note(kA, kB, kNow);
  EXPECT_THAT(links.ToAvoid(kNow + BrokenLinks::kMemory + 1s), IsEmpty());
}

}  // namespace
}  // namespace eshuf
