#include "cluster/coordinator/driver/block_state.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace eshuf {
namespace {

using enum BlockState;

TEST(BlockState, ABlockIsSoughtForAWhileBeforeItIsLost) {
  const std::vector<std::pair<BlockFacts, BlockState>> cases{
      {{.sought = 9s}, kSought},
      {{.sought = 10s}, kCopiesLost},
      {{.holder_has_its_disk = true, .sought = 89s}, kSought},
      {{.holder_has_its_disk = true, .sought = 90s}, kHoldersGivenUp},
      {{.holder_is_live = true, .holder_has_its_disk = true, .sought = 89s}, kSought},
      {{.holder_is_live = true, .holder_has_its_disk = true, .sought = 90s}, kCopiesUnreadable},
  };
  for (int row = 0; const auto& [facts, state] : cases)
    EXPECT_EQ(JudgeBlock(facts), state) << row++;
}

TEST(BlockState, NoBlockIsLostWhileAHolderOrItsSourceMayBringItBack) {
  const std::vector<std::pair<BlockFacts, BlockState>> cases{
      {{.holder_is_absent = true}, kAwaitsHolder},
      {{.source = SourceState::kAway}, kAwaitsSource},
      {{.source = SourceState::kAway, .holder_is_absent = true}, kAwaitsSource},
      {{.source = SourceState::kBeingRead}, kBeingReread},
      {{.source = SourceState::kBeingRead, .holder_is_absent = true}, kBeingReread},
      {{.source = SourceState::kBeingRead, .since_any_came = 29s}, kBeingReread},
      {{.source = SourceState::kBeingRead, .since_any_came = 30s}, kAwaitsSource},
  };
  for (auto [facts, state] : cases) {
    EXPECT_FALSE(IsLost(state));
    for (const Duration sought : {Duration(0s), Duration(24h)}) {
      facts.sought = sought;
      EXPECT_EQ(JudgeBlock(facts), state);
    }
  }
}

}  // namespace
}  // namespace eshuf
