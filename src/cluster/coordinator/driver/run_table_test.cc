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

// Finishes one slot after the other.
int ListsOf(uint32_t slots, bool streams) {
  RunTable table(slots);
  int lists = 0;
  for (uint32_t slot = 0; slot < slots; ++slot) {
    table.Add({slot, slot + 1}, {.worker = kOne});
    table.Finish({slot, slot + 1});
    if (!table.IsListDue(streams)) continue;
    EXPECT_EQ(table.MakeList().at(kOne).size(), slot + 1);
    ++lists;
  }
  EXPECT_FALSE(table.IsListDue(streams));
  return lists;
}

TEST(RunTable, ListsAreFewHoweverManyRunsThereAre) {
  EXPECT_EQ(ListsOf(1000, false), 1);
  EXPECT_EQ(ListsOf(1000, true), 32);
  EXPECT_EQ(ListsOf(5, true), 5);
}

TEST(RunTable, AListIsDueOnceADroppedRunHasBeenMadeAgain) {
  RunTable table(2);
  table.Add({0, 2}, {.worker = kOne, .done = true});
  table.MakeList();
  table.Drop({0, 2});
  table.Add({0, 2}, {.worker = kOther});
  EXPECT_FALSE(table.list_holds());
  EXPECT_FALSE(table.IsListDue(false));
  table.Finish({0, 2});
  EXPECT_TRUE(table.IsListDue(false));
  EXPECT_EQ(table.MakeList().at(kOther), (Ranges{{0, 2}}));
}

}  // namespace
}  // namespace eshuf
