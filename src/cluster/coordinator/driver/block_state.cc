#include "cluster/coordinator/driver/block_state.h"

namespace eshuf {

BlockState JudgeBlock(const BlockFacts& block) {
  if (block.source == SourceState::kBeingRead && block.since_any_came < kSourceTimeout) {
    return BlockState::kBeingReread;
  }
  if (block.source != SourceState::kNone) return BlockState::kAwaitsSource;
  if (block.holder_is_absent) return BlockState::kAwaitsHolder;
  if (block.sought < kLostBlockTimeout) return BlockState::kSought;
  if (!block.holder_has_its_disk) return BlockState::kCopiesLost;
  if (block.sought < kSilentHolderTimeout) return BlockState::kSought;
  return block.holder_is_live ? BlockState::kCopiesUnreadable : BlockState::kHoldersGivenUp;
}

}  // namespace eshuf
