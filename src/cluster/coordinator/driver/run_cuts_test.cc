#include "cluster/coordinator/driver/run_cuts.h"

#include <gtest/gtest.h>

#include <string_view>
#include <vector>

#include "cluster/protocol/task_memory.h"

namespace eshuf {
namespace {

TEST(RunCuts, RunsAreAsLongAsTheirLimitsAndBordersAllow) {
  struct Case {
    std::string_view what;
    std::vector<SlotToCut> slots;
    std::vector<SlotRange> runs;
  };
  const SlotToCut plain{.cost = {30, 1}};
  const std::vector<Case> cases{
      {"nothing", {}, {}},
      {"an exact fit", {plain, plain, plain}, {{0, 3}}},
      {"the fixed part counts", {plain, plain, {.cost = {31, 1}}}, {{0, 2}, {2, 3}}},
      {"the heap binds", {{.cost = {1, 6}}, {.cost = {1, 4}}, plain}, {{0, 2}, {2, 3}}},
      {"too large for any run", {plain, {.cost = {500, 1}}, plain}, {{0, 1}, {1, 2}, {2, 3}}},
      {"a border", {plain, {.cost = {30, 1}, .is_border = true}, plain}, {{0, 1}, {1, 3}}},
  };
  for (const Case& one : cases) {
    const SlotRange stretch{0, static_cast<uint32_t>(one.slots.size())};
    const auto slot = [&](uint32_t index) { return one.slots.at(index); };
    EXPECT_EQ(CutRuns(stretch, {.pool_bytes = 100, .heap_bytes = 10}, 10, slot), one.runs)
        << one.what;
  }
}

TEST(RunCuts, ARunThatOrderTasksWaitForFitsBesideThem) {
  for (const uint64_t total_bytes : {64 * kMiB, kGiB, 16 * kGiB}) {
    const WorkerMemory memory{total_bytes};
    const Sizing sizing{.memory = memory, .partition_bytes_max = LargeTaskBytesMax(memory)};
    EXPECT_EQ(RunCostMax(sizing, RunMemory::kAll).pool_bytes, sizing.partition_bytes_max);
    EXPECT_TRUE(IsSmallTask(memory, RunCostMax(sizing, RunMemory::kBesideLarge).pool_bytes));
  }
}

}  // namespace
}  // namespace eshuf
