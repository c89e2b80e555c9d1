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

std::set<WorkerId> AvoidedAfter(WorkerId puller, WorkerId source, BrokenLinks& links) {
  links.Note(puller, source, kNow);
  return links.ToAvoid(kNow);
}

TEST(BrokenLinks, TheEndThatTheyShareIsAvoidedInWhicheverWayTheyFail) {
  BrokenLinks links;
  EXPECT_THAT(AvoidedAfter(kB, kA, links), ElementsAre(kA));
  EXPECT_THAT(AvoidedAfter(kB, kC, links), ElementsAre(kB));
}

TEST(BrokenLinks, TheChoiceBetweenTwoEndsStays) {
  BrokenLinks links;
  EXPECT_THAT(AvoidedAfter(kA, kB, links), ElementsAre(kB));
  EXPECT_THAT(AvoidedAfter(kB, kA, links), ElementsAre(kB));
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
