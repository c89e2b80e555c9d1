#include "cluster/coordinator/driver/run_table.h"

#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

using Ranges = std::vector<SlotRange>;

constexpr WorkerId kOne(1);
constexpr WorkerId kOther(2);

RunTable OneWave(uint32_t slots) {
  RunTable table(slots);
  table.Open(0);
  return table;
}

TEST(RunTable, NoSlotIsInTwoRuns) {
  RunTable table = OneWave(10);
  ASSERT_TRUE(table.Add({.slots = {3, 6}, .worker = kOne}));
  for (const SlotRange range : Ranges{{3, 6}, {0, 4}, {5, 9}, {4, 5}, {0, 10}, {7, 7}, {9, 11}}) {
    EXPECT_FALSE(table.Add({.slots = range, .worker = kOther}))
        << range.begin << " to " << range.end;
  }
  EXPECT_EQ(table.Gaps(0), (Ranges{{0, 3}, {6, 10}}));
  EXPECT_TRUE(table.Add({.slots = {0, 3}, .worker = kOther}));
  EXPECT_TRUE(table.has_gaps());
  EXPECT_TRUE(table.Add({.slots = {6, 10}, .worker = kOther}));
  EXPECT_FALSE(table.has_gaps());
}

TEST(RunTable, AWorkersQueueHasItsUnfinishedRunsInOrder) {
  RunTable table = OneWave(4);
  table.Add({.slots = {2, 3}, .worker = kOne, .bytes = 1});
  table.Add({.slots = {0, 1}, .worker = kOne, .bytes = 10});
  table.Add({.slots = {1, 2}, .worker = kOne, .bytes = 100, .done = true});
  table.Add({.slots = {3, 4}, .worker = kOne, .bytes = 1000});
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
  RunTable table = OneWave(10);
  table.Add({.slots = {3, 6}, .worker = kOne, .done = true});
  EXPECT_EQ(table.Drop({3, 6}), kOne);
  EXPECT_EQ(table.slots_done(), 0);
  EXPECT_EQ(table.Gaps(0), (Ranges{{0, 10}}));
  for (uint32_t slot = 0; slot < 10; ++slot) {
    EXPECT_EQ(table.IsBorder(slot), slot == 3 || slot == 6) << slot;
    EXPECT_EQ(table.Moves(slot), slot >= 3 && slot < 6 ? 1 : 0) << slot;
  }
}

// Wave 0 has slots 0, 1, 4 and 5, and wave 1 has 2, 3 and 6.
RunTable TwoWaves() {
  pb::Waves waves;
  waves.set_count(2);
  waves.set_stripe_slots(2);
  return RunTable(7, waves);
}

void MakeAll(RunTable& table, uint32_t wave) {
  for (const SlotRange gap : table.Gaps(wave)) {
    table.Add({.slots = gap, .worker = kOne, .done = true});
  }
}

TEST(RunTable, OnlyOpenWavesHaveRuns) {
  RunTable table = TwoWaves();
  table.Open(1);
  EXPECT_EQ(table.Gaps(1), (Ranges{{2, 4}, {6, 7}}));
  EXPECT_FALSE(table.Add({.slots = {0, 2}, .worker = kOne}));
  EXPECT_FALSE(table.Add({.slots = {3, 5}, .worker = kOne}));
  table.Add({.slots = {2, 4}, .worker = kOne});
  MakeAll(table, 1);
  EXPECT_FALSE(table.IsReady(1));
  table.Finish({2, 4});
  EXPECT_TRUE(table.IsReady(1));
  EXPECT_FALSE(table.IsReady(0));
  EXPECT_TRUE(table.complete());
}

TEST(RunTable, AWavesListHoldsUntilOneOfItsRunsGoes) {
  RunTable table = TwoWaves();
  for (const uint32_t wave : {0, 1}) {
    table.Open(wave);
    MakeAll(table, wave);
    table.NoteListed(wave);
  }
  table.Drop({0, 2});
  MakeAll(table, 0);
  EXPECT_TRUE(table.IsReady(0));
  EXPECT_FALSE(table.ListHolds(0));
  EXPECT_TRUE(table.ListHolds(1));
}

TEST(RunTable, AClosedWaveKeepsOnlyItsBorders) {
  RunTable table = TwoWaves();
  table.Open(0);
  table.Add({.slots = {0, 1}, .worker = kOther});
  MakeAll(table, 0);
  EXPECT_EQ(table.Close(0).size(), 3);
  EXPECT_EQ(table.TakeNext(kOther), std::nullopt);
  EXPECT_TRUE(table.runs().empty());
  EXPECT_TRUE(table.complete());
  table.Open(0);
  EXPECT_EQ(table.Gaps(0), (Ranges{{0, 2}, {4, 6}}));
  EXPECT_TRUE(table.IsBorder(1));
  EXPECT_EQ(table.Moves(0), 0);
}

TEST(RunTable, RemembersWhatWasMadeWhileAnyTaskHasPartOfTheWave) {
  RunTable table = TwoWaves();
  table.Open(0);
  table.Add({.slots = {0, 2}, .worker = kOne, .done = true});
  table.Close(0);
  table.Open(0);
  EXPECT_TRUE(table.WasMade(0));
  EXPECT_FALSE(table.WasMade(4));
  table.Close(0);
  table.ForgetBorders(0);
  table.Open(0);
  EXPECT_FALSE(table.WasMade(0));
}

}  // namespace
}  // namespace eshuf
