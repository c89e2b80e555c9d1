#include "cluster/coordinator/driver/run_table.h"

#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

using Ranges = std::vector<SlotRange>;

constexpr WorkerId kOne(1);
constexpr WorkerId kOther(2);

TEST(RunTable, NoSlotIsInTwoRuns) {
  RunTable table(10);
  ASSERT_TRUE(table.Add({3, 6}, {.worker = kOne}));
  for (const SlotRange range : Ranges{{3, 6}, {0, 4}, {5, 9}, {4, 5}, {0, 10}, {7, 7}}) {
    EXPECT_FALSE(table.Add(range, {.worker = kOther})) << range.begin << " to " << range.end;
  }
  EXPECT_EQ(table.Gaps({0, 10}), (Ranges{{0, 3}, {6, 10}}));
  EXPECT_EQ(table.Gaps({4, 8}), (Ranges{{6, 8}}));
  EXPECT_TRUE(table.Add({0, 3}, {.worker = kOther}));
  EXPECT_TRUE(table.has_gaps());
  EXPECT_TRUE(table.Add({6, 10}, {.worker = kOther}));
  EXPECT_FALSE(table.has_gaps());
}

TEST(RunTable, AWorkersQueueHasItsUnfinishedRunsInOrder) {
  RunTable table(4);
  table.Add({2, 3}, {.worker = kOne, .bytes = 1});
  table.Add({0, 1}, {.worker = kOne, .bytes = 10});
  table.Add({1, 2}, {.worker = kOne, .bytes = 100, .done = true});
  table.Add({3, 4}, {.worker = kOne, .bytes = 1000});
  EXPECT_EQ(table.TakeNext(kOther), std::nullopt);
  EXPECT_EQ(table.TakeNext(kOne), (SlotRange{2, 3}));
  EXPECT_EQ(table.BytesQueued(kOne), 1010);
  table.Drop({2, 3});
  table.Drop({0, 1});
  EXPECT_EQ(table.BytesQueued(kOne), 1000);
  EXPECT_EQ(table.TakeNext(kOne), (SlotRange{3, 4}));
  EXPECT_EQ(table.TakeNext(kOne), std::nullopt);
}

TEST(RunTable, ADroppedRunLeavesAGapAndItsBorders) {
  RunTable table(10);
  table.Add({3, 6}, {.worker = kOne, .done = true});
  EXPECT_EQ(table.Drop({3, 6}), kOne);
  EXPECT_EQ(table.slots_done(), 0);
  EXPECT_EQ(table.Gaps({0, 10}), (Ranges{{0, 10}}));
  for (uint32_t slot = 0; slot < 10; ++slot) {
    EXPECT_EQ(table.IsBorder(slot), slot == 3 || slot == 6) << slot;
    EXPECT_EQ(table.Moves(slot), slot >= 3 && slot < 6 ? 1 : 0) << slot;
  }
}

TEST(RunTable, TheListHoldsUntilARunComesOrGoes) {
  RunTable table(2);
  table.Add({0, 2}, {.worker = kOne, .done = true});
  table.NoteListed();
  table.Drop({0, 2});
  EXPECT_FALSE(table.list_holds());
  table.NoteListed();
  table.Add({0, 2}, {.worker = kOther});
  EXPECT_FALSE(table.list_holds());
  EXPECT_FALSE(table.IsReady(0));
  table.Finish({0, 2});
  EXPECT_TRUE(table.IsReady(0));
  EXPECT_TRUE(table.shares().at(kOne).runs.empty());
  EXPECT_EQ(table.shares().at(kOther).runs, (std::set<SlotRange>{{0, 2}}));
}

// Wave 0 has slots 0, 1, 4 and 5, and wave 1 has 2, 3 and 6.
RunTable TwoWaves() {
  pb::Waves waves;
  waves.set_count(2);
  waves.set_stripe_slots(2);
  RunTable table(7, waves);
  for (const SlotRange range : Ranges{{0, 2}, {2, 4}}) table.Add(range, {.worker = kOne});
  for (const SlotRange range : Ranges{{4, 6}, {6, 7}}) table.Add(range, {.worker = kOther});
  return table;
}

TEST(RunTable, OnlyTheRunsOfOpenWavesAreMade) {
  RunTable table = TwoWaves();
  EXPECT_EQ(table.TakeNext(kOne), std::nullopt);
  EXPECT_EQ(table.Open(1).size(), 2);
  EXPECT_EQ(table.TakeNext(kOne), (SlotRange{2, 4}));
  EXPECT_EQ(table.TakeNext(kOne), std::nullopt);
  table.Finish({2, 4});
  EXPECT_FALSE(table.IsReady(1));
  table.Finish({6, 7});
  EXPECT_TRUE(table.IsReady(1));
  EXPECT_FALSE(table.IsReady(0));
  EXPECT_TRUE(table.complete());
}

TEST(RunTable, AClosedWavesRunsKeepTheirPlacesAndHaveNotMoved) {
  RunTable table = TwoWaves();
  table.NoteListed();
  table.Open(0);
  EXPECT_EQ(table.TakeNext(kOne), (SlotRange{0, 2}));
  table.Finish({0, 2});
  table.Close(0);
  EXPECT_EQ(table.TakeNext(kOther), std::nullopt);
  EXPECT_EQ(table.slots_done(), 0);
  EXPECT_EQ(table.Moves(0), 0);
  EXPECT_TRUE(table.list_holds());
  table.Open(0);
  EXPECT_EQ(table.TakeNext(kOne), (SlotRange{0, 2}));
  EXPECT_EQ(table.TakeNext(kOther), (SlotRange{4, 6}));
}

}  // namespace
}  // namespace eshuf
