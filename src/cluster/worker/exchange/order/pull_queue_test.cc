#include "cluster/worker/exchange/order/pull_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "cluster/worker/exchange/test_calls.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Waves = std::vector<uint32_t>;

class PullQueueTest : public testing::Test {
 protected:
  bool SetReady(const std::vector<RunList>& lists) {
    list_.Follow(CallWith(++serial_, lists), job_);
    return queue_.FollowList();
  }

  Waves TakeAllBut(uint64_t busy_worker) {
    Waves waves;
    const auto is_free = [&](Lot lot) { return list_.id(lot) != WorkerId(busy_worker); };
    for (const uint64_t worker : {1, 2}) queue_.Release(WorkerId(worker));
    while (const auto lot = queue_.TakeLot(is_free)) waves.push_back(lot->wave);
    return waves;
  }

  pb::ExchangeJob job_ = JobOfThreeWaves();
  SourceList list_;
  PullQueue queue_{job_, list_, 7};
  uint64_t serial_ = 0;
};

TEST_F(PullQueueTest, GivesReadyWavesInOrderAndRunsAheadOfABusySource) {
  SetReady({EvenList(2, 1), EvenList(0, 2)});
  EXPECT_THAT(TakeAllBut(1), ElementsAre(2, 0));
  EXPECT_THAT(TakeAllBut(0), ElementsAre(2, 0));
  EXPECT_THAT(TakeAllBut(0), IsEmpty());
}

TEST_F(PullQueueTest, AWaveThatClosesComesRoundAgainWithoutWhatHasBeenReceived) {
  SetReady({EvenList(0, 1)});
  EXPECT_THAT(TakeAllBut(2), ElementsAre(0));
  queue_.NoteReceived({0, 2});
  SetReady({EvenList(1, 2)});
  EXPECT_THAT(TakeAllBut(0), ElementsAre(1, 1));
  SetReady({EvenList(1, 2), EvenList(0, 3)});
  EXPECT_THAT(TakeAllBut(0), ElementsAre(0, 0));
  EXPECT_THAT(queue_.RunsWanted({.wave = 0, .index = 0}), IsEmpty());
  EXPECT_THAT(queue_.RunsWanted({.wave = 0, .index = 1}), ElementsAre(SlotRange{6, 8}));
  EXPECT_TRUE(queue_.Lacks(0));
  queue_.NoteReceived({6, 8});
  EXPECT_FALSE(queue_.Lacks(0));
}

TEST_F(PullQueueTest, AWavesNewListTakesThePlaceOfItsOldOne) {
  SetReady({EvenList(0, 1)});
  EXPECT_THAT(TakeAllBut(2), ElementsAre(0));
  SetReady({{.version = 2, .runs = {{0, {0, 2}}, {0, {6, 8}}}}});
  EXPECT_THAT(TakeAllBut(0), ElementsAre(0));
  EXPECT_THAT(TakeAllBut(0), IsEmpty());
}

TEST_F(PullQueueTest, AWaveThatIsSetAsideComesBackWithItsNextList) {
  SetReady({EvenList(0, 1), EvenList(1, 2)});
  EXPECT_THAT(TakeAllBut(2), ElementsAre(0, 1));
  queue_.SetAside(0);
  EXPECT_THAT(TakeAllBut(0), ElementsAre(1));
  SetReady({EvenList(0, 3), EvenList(1, 2)});
  EXPECT_THAT(TakeAllBut(0), ElementsAre(0, 0));
}

TEST_F(PullQueueTest, RefusesAListWithARunThatIsPartlyInHand) {
  queue_.NoteReceived({2, 3});
  EXPECT_FALSE(SetReady({EvenList(1, 1)}));
  queue_.NoteReceived({3, 4});
  EXPECT_TRUE(SetReady({EvenList(1, 1)}));
}

}  // namespace
}  // namespace eshuf
