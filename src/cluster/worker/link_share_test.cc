#include "cluster/worker/link_share.h"

#include <gtest/gtest.h>

#include <list>
#include <memory>

#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr uint64_t kPullBytes = 1000;

class LinkShareTest : public testing::Test {
 protected:
  void BeginCopies(pb::LinkClass link_class, size_t count) {
    for (; count > 0; --count) copies_.emplace_back(link_, link_class, 0);
  }

  // Adds pulls until one has to wait, and returns how many did not.
  size_t PullUntilOneWaits() {
    size_t begun = 0;
    while (begun < 100 && pulls_.emplace_back(link_, pb::LINK_JOB, kPullBytes).has_begun()) ++begun;
    return begun;
  }

  bool LastPullBegins() {
    host_->Run(WaitAtMost(*host_, pulls_.back().AwaitTurn(), 0s));
    return pulls_.back().has_begun();
  }

  // What the copies must move before the next pull begins.
  uint64_t PriceOfAPull() {
    PullUntilOneWaits();
    uint64_t bytes = 0;
    for (; !LastPullBegins(); bytes += 2 * kPullBytes) copies_.back().NoteMoved(2 * kPullBytes);
    return bytes;
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  LinkShare link_{*host_};
  std::list<LinkShare::Transfer> copies_;
  std::list<LinkShare::Transfer> pulls_;
};

TEST_F(LinkShareTest, JobsHaveALinkWithoutCopiesToThemselves) {
  BeginCopies(pb::LINK_UNSHARED, 4);
  EXPECT_EQ(PullUntilOneWaits(), 100);
}

TEST_F(LinkShareTest, ALoneRepairKeepsAThirdOfTheStreams) {
  BeginCopies(pb::LINK_REPAIR, 1);
  EXPECT_EQ(PullUntilOneWaits(), 2);
  pulls_.pop_front();
  EXPECT_TRUE(LastPullBegins());
}

TEST_F(LinkShareTest, ALastCopyFromASlowHolderLeavesJobsAStream) {
  BeginCopies(pb::LINK_RESCUE, 1);
  EXPECT_EQ(PullUntilOneWaits(), 1);
}

TEST_F(LinkShareTest, TheMostUrgentCopySetsThePriceOfAPull) {
  BeginCopies(pb::LINK_URGENT, 4);
  EXPECT_EQ(PriceOfAPull(), 4 * kPullBytes);
  BeginCopies(pb::LINK_RESCUE, 4);
  EXPECT_EQ(PriceOfAPull(), 16 * kPullBytes);
}

TEST_F(LinkShareTest, JobsEarnNothingWhileNoneWaits) {
  BeginCopies(pb::LINK_RESCUE, 4);
  copies_.back().NoteMoved(1000 * kPullBytes);
  EXPECT_EQ(PullUntilOneWaits(), 0);
}

TEST_F(LinkShareTest, TheCopiesOfTheMachinesOtherWorkersHoldPullsBack) {
  link_.NoteMachinesLoad({.most_urgent = pb::LINK_RESCUE, .is_full_of_rescues = true});
  EXPECT_EQ(PullUntilOneWaits(), 0);
  link_.NoteMachinesLoad({.most_urgent = pb::LINK_RESCUE, .has_turn = false});
  EXPECT_FALSE(LastPullBegins());
  link_.NoteMachinesLoad({.most_urgent = pb::LINK_RESCUE, .has_turn = true});
  EXPECT_TRUE(LastPullBegins());
  EXPECT_EQ(PullUntilOneWaits(), 0);
  link_.NoteMachinesLoad({.most_urgent = pb::LINK_UNSHARED, .has_turn = false});
  EXPECT_TRUE(LastPullBegins());
  EXPECT_EQ(PullUntilOneWaits(), 100);
}

TEST_F(LinkShareTest, PullsGoOnOnceTheCopiesHaveEnded) {
  BeginCopies(pb::LINK_RESCUE, 4);
  EXPECT_EQ(PullUntilOneWaits(), 0);
  copies_.clear();
  host_->Run(pulls_.back().AwaitTurn());
  EXPECT_FALSE(link_.CarriesCopies());
}

}  // namespace
}  // namespace eshuf
