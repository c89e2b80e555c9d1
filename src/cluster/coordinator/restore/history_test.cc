#include "cluster/coordinator/restore/history.h"

#include <gtest/gtest.h>

#include "cluster/store/milestone.h"

namespace eshuf {
namespace {

constexpr uint64_t kCluster = uint64_t{5} << 32;

TEST(History, ALostMilestoneStaysLostHoweverFarOtherRunsGoOn) {
  pb::History history;
  AddMilestone(history, 1);
  const pb::Milestone kept = LatestOf(history, kCluster);
  pb::History rolled_back = history;
  AddMilestone(history, 1);
  const pb::Milestone lost = LatestOf(history, kCluster);
  for (int step = 0; step < 1000; ++step) {
    EXPECT_TRUE(Holds(history, lost));
    EXPECT_TRUE(Holds(rolled_back, kept));
    EXPECT_FALSE(Holds(rolled_back, lost));
    AddMilestone(history, 2 + (step % 10));
    AddMilestone(rolled_back, 2 + (step % 10));
  }
}

TEST(History, AMilestoneOfAForgottenRunOrOfAnEndedGenerationIsNoLoss) {
  pb::History history;
  AddMilestone(history, 1);
  const pb::Milestone first = LatestOf(history, kCluster);
  for (uint64_t run = 2; run < 200; ++run) {
    AddMilestone(history, run);
    EXPECT_TRUE(Holds(history, first));
  }
  EXPECT_EQ(history.milestones_size(), kRunsRemembered);
  pb::History next;
  next.set_generation(7);
  EXPECT_TRUE(Holds(next, LatestOf(history, kCluster)));
  EXPECT_TRUE(Holds(next, LatestOf(next, kCluster)));
  EXPECT_FALSE(Holds(history, LatestOf(next, kCluster)));
}

TEST(History, AMilestoneIsReadBackFromItsText) {
  pb::History history;
  EXPECT_EQ(TextOf(LatestOf(history, kCluster)), "");
  AddMilestone(history, UINT64_MAX);
  const std::string text = TextOf(LatestOf(history, kCluster));
  EXPECT_EQ(text, "seen-0000000500000000-0-1-ffffffffffffffff");
  EXPECT_TRUE(Holds(history, MilestoneIn(text).value_or(pb::Milestone())));
  EXPECT_EQ(TextOf(MilestoneIn(text).value_or(pb::Milestone())), text);
  EXPECT_FALSE(MilestoneIn(text + ".bak"));
}

}  // namespace
}  // namespace eshuf
