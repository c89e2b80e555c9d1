#include "cluster/worker/exchange/order/pull_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Waves = std::vector<uint32_t>;

// Three waves, each with a run of two slots on worker 1 and on worker 2.
class PullQueueTest : public testing::Test {
 protected:
  static pb::ExchangeJob Job() {
    pb::ExchangeJob job;
    job.set_slots(12);
    job.mutable_waves()->set_count(3);
    job.mutable_waves()->set_stripe_slots(2);
    return job;
  }

  static pb::RunSources Sources() {
    pb::RunSources sources;
    for (uint32_t slot = 0; slot < 12; slot += 2) {
      if (slot % 6 == 0) sources.add_sources()->mutable_peer()->set_id(1 + (slot / 6));
      SetRange(*sources.mutable_sources()->rbegin()->add_runs(), SlotRange{slot, slot + 2});
    }
    return sources;
  }

  Waves TakeAllBut(uint64_t busy_worker) {
    Waves waves;
    const auto is_free = [&](uint32_t lot) { return list_.id(lot) != WorkerId(busy_worker); };
    while (const auto lot = queue_.TakeLot(is_free)) waves.push_back(queue_.WaveOfLot(*lot));
    return waves;
  }

  pb::ExchangeJob job_ = Job();
  SourceList list_{Sources(), job_};
  PullQueue queue_{job_, list_, 7};
};

TEST_F(PullQueueTest, GivesReadyWavesInOrderAndRunsAheadOfABusySource) {
  queue_.SetReady(Waves{2, 0});
  EXPECT_THAT(TakeAllBut(1), ElementsAre(2, 0));
  EXPECT_FALSE(queue_.empty());
  EXPECT_THAT(TakeAllBut(0), ElementsAre(2, 0));
  EXPECT_TRUE(queue_.empty());
}

TEST_F(PullQueueTest, AWaveThatClosesComesRoundAgainWithoutWhatHasBeenReceived) {
  queue_.SetReady(Waves{0});
  EXPECT_THAT(TakeAllBut(2), ElementsAre(0));
  queue_.NoteReceived({0, 2});
  queue_.SetReady(Waves{1});
  EXPECT_THAT(TakeAllBut(0), ElementsAre(1, 1));
  queue_.SetReady(Waves{1, 0});
  EXPECT_THAT(TakeAllBut(0), ElementsAre(0, 0));
  EXPECT_THAT(queue_.RunsWanted(0), IsEmpty());
  EXPECT_THAT(queue_.RunsWanted(1), ElementsAre(SlotRange{6, 8}));
  EXPECT_TRUE(queue_.Lacks(0));
  queue_.NoteReceived({6, 8});
  EXPECT_FALSE(queue_.Lacks(0));
}

TEST_F(PullQueueTest, RefusesAListWithARunThatIsPartlyInHand) {
  queue_.NoteReceived({2, 3});
  EXPECT_FALSE(queue_.FollowList());
  queue_.NoteReceived({3, 4});
  EXPECT_TRUE(queue_.FollowList());
}

}  // namespace
}  // namespace eshuf
