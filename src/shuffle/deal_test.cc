#include "shuffle/deal.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <vector>

#include "shuffle/packed_keys.h"

namespace eshuf {
namespace {

using Ranges = std::vector<CellRange>;

TEST(Deal, GivesNeighbouringSegmentsToDifferentTasks) {
  const Deal deal{.tasks = 3, .segments = 6};
  EXPECT_EQ(deal.CellsAt(13, {0, 4}), (Ranges{{0, 2}, {6, 8}}));
  EXPECT_EQ(deal.CellsAt(13, {4, 8}), (Ranges{{2, 4}, {8, 10}}));
  EXPECT_EQ(deal.CellsAt(13, {8, 13}), (Ranges{{4, 6}, {10, 13}}));
}

TEST(Deal, FindsNoPlacesForASegmentOfAnotherDeal) {
  const PlaceFinder finder({.tasks = 3, .segments = 6}, 13);
  EXPECT_EQ(finder.PlacesOf({6, 8}), (CellRange{2, 4}));
  EXPECT_EQ(finder.PlacesOf({7, 9}), std::nullopt);
  EXPECT_EQ(finder.PlacesOf({13, 14}), std::nullopt);
  EXPECT_EQ(PlaceFinder({.segments = 6}, 13).PlacesOf({1, 9}), (CellRange{1, 9}));
}

RC_GTEST_PROP(Deal, AnyCutsOfThePlacesHaveEachCellOnceAndLeadBack, ()) {
  const auto cells = *rc::gen::inRange<uint32_t>(1, 300);
  const auto tasks = *rc::gen::inRange<uint32_t>(1, 20);
  const Deal deal{.tasks = tasks, .segments = tasks * *rc::gen::inRange<uint32_t>(1, 20)};
  const PlaceFinder finder(deal, cells);
  std::vector<int> times(cells);
  for (uint32_t place = 0; place < cells;) {
    const CellRange places{.begin = place, .end = *rc::gen::inRange(place + 1, cells + 1)};
    Ranges back;
    for (const CellRange range : deal.CellsAt(cells, places)) {
      for (uint32_t cell = range.begin; cell < range.end; ++cell) ++times.at(cell);
      back.push_back(finder.PlacesOf(range).value_or(CellRange{}));
    }
    std::ranges::sort(back);
    for (const CellRange range : back) {
      RC_ASSERT(range.begin == place);
      place = range.end;
    }
    RC_ASSERT(place == places.end);
  }
  RC_ASSERT(times == std::vector(cells, 1));
}

TEST(PackedKeys, LeaveNoGapAndRefuseKeysFromTheGaps) {
  const Ranges ranges{{.begin = 1, .end = 2}, {.begin = 2, .end = 3}, {.begin = 5, .end = 7}};
  const PackedKeys keys(ranges, 7);
  for (const uint32_t cell : {1, 3, 5}) {
    EXPECT_EQ(CellOf(FirstKeyOf(cell, 7), 7), cell);
    EXPECT_EQ(CellOf(FirstKeyOf(cell, 7) - 1, 7), cell - 1);
  }
  const uint64_t two_cells = FirstKeyOf(3, 7) - FirstKeyOf(1, 7);
  EXPECT_EQ(keys.Pack(FirstKeyOf(1, 7)), 0);
  EXPECT_EQ(keys.Pack(FirstKeyOf(3, 7) - 1), two_cells - 1);
  EXPECT_EQ(keys.Pack(FirstKeyOf(5, 7)), two_cells);
  EXPECT_EQ(keys.Unpack(two_cells - 1), FirstKeyOf(3, 7) - 1);
  EXPECT_EQ(keys.Unpack(two_cells), FirstKeyOf(5, 7));
  EXPECT_EQ(keys.Unpack(keys.Pack(UINT64_MAX).value_or(0)), UINT64_MAX);
  for (const uint64_t key : {FirstKeyOf(1, 7) - 1, FirstKeyOf(3, 7), FirstKeyOf(5, 7) - 1}) {
    EXPECT_EQ(keys.Pack(key), std::nullopt);
  }
}

}  // namespace
}  // namespace eshuf
