#include "cluster/worker/exchange/source_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/worker/exchange/test_calls.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SourceListTest : public testing::Test {
 protected:
  bool Follow(const pb::FollowTasks& call) { return list_.Follow(call, JobOfThreeWaves()); }

  SourceList list_;
};

TEST_F(SourceListTest, GroupsAWavesRunsBySource) {
  ASSERT_TRUE(
      Follow(CallWith(5, {{.version = 4, .runs = {{1, {2, 3}}, {0, {3, 4}}, {1, {8, 10}}}}})));
  EXPECT_THAT(list_.listed(), ElementsAre(1));
  EXPECT_EQ(list_.VersionOf(1), 4);
  EXPECT_EQ(list_.VersionOf(0), 0);
  EXPECT_THAT(list_.SourcesOf(1), ElementsAre(0, 1));
  EXPECT_EQ(list_.id(0), WorkerId(1));
  EXPECT_THAT(list_.RunsOf(1, 0), ElementsAre(SlotRange{3, 4}));
  EXPECT_EQ(list_.peer(1).address(), "host2:1");
  EXPECT_THAT(list_.RunsOf(1, 1), ElementsAre(SlotRange{2, 3}, SlotRange{8, 10}));
  EXPECT_THAT(list_.RunsOf(1, 2), IsEmpty());
}

TEST_F(SourceListTest, KeepsAListForAsLongAsCallsNameIt) {
  Follow(CallWith(3, {EvenList(0, 2), EvenList(1, 3)}));
  pb::FollowTasks later = CallWith(5, {EvenList(0, 5), EvenList(1, 3)});
  later.clear_run_lists();
  Follow(later);
  EXPECT_THAT(list_.listed(), ElementsAre(1));
  EXPECT_TRUE(list_.Opened(0));
  EXPECT_FALSE(list_.has_all());
}

TEST_F(SourceListTest, TakesFromACallThatWasOvertakenOnlyWhatStillHolds) {
  pb::FollowTasks later = CallWith(5, {EvenList(1, 3)});
  later.clear_run_lists();
  later.clear_sources();
  Follow(later);
  EXPECT_THAT(list_.listed(), IsEmpty());
  Follow(CallWith(3, {EvenList(0, 2), EvenList(1, 3)}));
  EXPECT_THAT(list_.listed(), ElementsAre(1));
  EXPECT_FALSE(list_.Opened(0));
  EXPECT_TRUE(list_.has_all());
  EXPECT_FALSE(Follow(later));
}

TEST_F(SourceListTest, UsesNoListWithTheSourcesOfAnotherDriver) {
  Follow(CallWith(2, {EvenList(0, 2)}));
  const pb::FollowTasks next = CallWith(12, {EvenList(0, 12)}, 11);
  pb::FollowTasks without_sources = next;
  without_sources.clear_sources();
  Follow(without_sources);
  EXPECT_THAT(list_.listed(), IsEmpty());
  Follow(next);
  EXPECT_EQ(list_.peer(list_.SourcesOf(0).front()).address(), "host1:11");
}

TEST_F(SourceListTest, UsesNoListThatNamesAnUnknownSource) {
  Follow(CallWith(2, {{.version = 2, .runs = {{2, {0, 2}}}}}));
  EXPECT_THAT(list_.listed(), IsEmpty());
}

TEST_F(SourceListTest, RefusesRunsThatDoNotFitTheJob) {
  for (const SlotRange run : {SlotRange{6, 6}, {12, 13}, {7, 9}, {8, 9}}) {
    EXPECT_THROW(Follow(CallWith(2, {{.version = 2, .runs = {{0, {0, 2}}, {0, run}}}})), Error);
  }
}

}  // namespace
}  // namespace eshuf
