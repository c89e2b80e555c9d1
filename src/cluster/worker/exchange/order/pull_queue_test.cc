#include "cluster/worker/exchange/order/pull_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "cluster/worker/exchange/test_calls.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class PullQueueTest : public testing::Test {
 protected:
  bool SetReady(const std::vector<RunList>& lists) {
    list_.Follow(CallWith(++serial_, lists), job_);
    return queue_.FollowList();
  }

  // The first slots of the runs that it asks for, source by source.
  std::vector<uint32_t> AskAllBut(uint32_t busy_source, size_t runs_max = SIZE_MAX) {
    std::vector<uint32_t> asked;
    const auto is_free = [&](uint32_t source) { return source != busy_source; };
    const auto fits = [&](size_t runs, uint32_t /*slots*/, SlotRange /*next*/) {
      return runs < runs_max;
    };
    while (const auto source = queue_.TakeSource(is_free)) {
      for (const SlotRange run : queue_.RunsWanted(*source, fits)) {
        queue_.SetAsked(run, true);
        asked.push_back(run.begin);
      }
    }
    return asked;
  }

  pb::ExchangeJob job_ = JobOfThreeWaves();
  SourceList list_;
  PullQueue queue_{job_, list_, 7};
  uint64_t serial_ = 0;
};

constexpr uint32_t kNone = 9;

TEST_F(PullQueueTest, AsksASourceForItsOldestWavesFirstAndPassesABusyOne) {
  SetReady({EvenList(2, 1), EvenList(0, 2)});
  EXPECT_THAT(AskAllBut(0), ElementsAre(10, 6));
  EXPECT_THAT(AskAllBut(kNone, 1), ElementsAre(4));
  EXPECT_THAT(AskAllBut(kNone), IsEmpty());
  queue_.LineUp(0);
  EXPECT_THAT(AskAllBut(kNone), ElementsAre(0));
}

TEST_F(PullQueueTest, AWaveThatClosesComesRoundAgainWithoutWhatHasBeenReceived) {
  SetReady({EvenList(0, 1)});
  queue_.NoteReceived({0, 2});
  SetReady({EvenList(1, 2)});
  EXPECT_THAT(AskAllBut(kNone), UnorderedElementsAre(2, 8));
  SetReady({EvenList(1, 2), EvenList(0, 3)});
  EXPECT_THAT(AskAllBut(kNone), ElementsAre(6));
  EXPECT_TRUE(queue_.Lacks(0));
  queue_.NoteReceived({6, 8});
  EXPECT_FALSE(queue_.Lacks(0));
}

TEST_F(PullQueueTest, AWavesNewListTakesThePlaceOfItsOldOne) {
  SetReady({EvenList(0, 1)});
  EXPECT_THAT(AskAllBut(1), ElementsAre(0));
  SetReady({{.version = 2, .runs = {{0, {0, 2}}, {0, {6, 8}}}}});
  EXPECT_THAT(AskAllBut(0), IsEmpty());
  EXPECT_THAT(AskAllBut(kNone), ElementsAre(6));
}

TEST_F(PullQueueTest, AWaveThatIsSetAsideComesBackWithItsNextList) {
  SetReady({EvenList(0, 1), EvenList(1, 2)});
  queue_.SetAside(0);
  EXPECT_THAT(AskAllBut(kNone), UnorderedElementsAre(2, 8));
  SetReady({EvenList(0, 3), EvenList(1, 2)});
  EXPECT_THAT(AskAllBut(kNone), UnorderedElementsAre(0, 6));
  EXPECT_THAT(queue_.set_aside(), IsEmpty());
}

TEST_F(PullQueueTest, RefusesAListWithARunThatIsPartlyInHand) {
  queue_.NoteReceived({2, 3});
  EXPECT_FALSE(SetReady({EvenList(1, 1)}));
  queue_.NoteReceived({3, 4});
  EXPECT_TRUE(SetReady({EvenList(1, 1)}));
}

}  // namespace
}  // namespace eshuf
