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

TEST(BrokenLinks, ASlowPullerIsAvoidedRatherThanItsSourceUnlessOthersBlameThatToo) {
  const auto is_slow = [](WorkerId worker) { return worker == kB; };
  BrokenLinks links;
  links.Note(kB, kA, kNow);
  EXPECT_THAT(links.ToAvoid(kNow, is_slow), ElementsAre(kB));
  links.Note(kC, kA, kNow);
  EXPECT_THAT(links.ToAvoid(kNow, is_slow), ElementsAre(kA));
}

TEST(BrokenLinks, ALinkIsTriedAgainAfterAWhileOrOnceAnEndWasOnlySilent) {
  BrokenLinks links;
  links.Note(kA, kB, kNow);
  links.Forget(kA);
  EXPECT_THAT(links.ToAvoid(kNow), IsEmpty());
  links.Note(kA, kB, kNow);
  EXPECT_THAT(links.ToAvoid(kNow + kFaultMemory + 1s), IsEmpty());
}

// Reports once a second for so long, and then says whom it would avoid.
std::set<WorkerId> AvoidedAfterReports(WorkerId puller, WorkerId source, Duration length,
                                       Instant& now, BrokenLinks& links) {
  for (const Instant end = now + length; now < end; links.ToAvoid(now))
    links.Note(puller, source, now += 1s, 5s);
  return links.ToAvoid(now);
}

TEST(BrokenLinks, APairThatStallsNowAndThenIsNotBroken) {
  BrokenLinks links;
  Instant now = kNow;
  for (int stall = 0; stall < 3; ++stall) {
    EXPECT_THAT(AvoidedAfterReports(kA, kB, 4s, now, links), IsEmpty());
    links.ToAvoid(now += 2s);
  }
  EXPECT_THAT(AvoidedAfterReports(kA, kB, 6s, now, links), ElementsAre(kB));
  EXPECT_THAT(AvoidedAfterReports(kA, kC, 6s, now, links), ElementsAre(kB));
}

}  // namespace
}  // namespace eshuf
