// Whether a block that nobody can read just now is awaited or lost, from what has been observed.
#pragma once

#include <cstdint>

#include "runtime/io/host.h"

namespace eshuf {

// How long a block is sought once nothing is left to wait for: if every copy is known to be lost,
// and if a holder cannot read it or has been drained.
inline constexpr Duration kLostBlockTimeout = 2 * kCallTimeout;
inline constexpr Duration kSilentHolderTimeout = 3 * kRestartMax / 2;

// A source that gives no block for so long may hang, and the job need not keep its turn for it.
inline constexpr Duration kSourceTimeout = 2 * kTransferTimeout;

// Of the files or objects from which a dataset was loaded.
enum class SourceState : uint8_t {
  kNone,  // Or it has changed.
  kBeingRead,
  kAway,
};

struct BlockFacts {
  SourceState source = SourceState::kNone;
  bool holder_is_absent = false;  // See Absentees.
  bool holder_is_live = false;
  bool holder_has_its_disk = false;  // As far as is known.
  Duration sought{};                 // For how long it has been kSought.
  Duration since_any_came{};         // Of the awaited blocks, or since the source was asked.
};

enum class BlockState : uint8_t {
  // Awaited. With the first two a job keeps its turn, and with the others it may stand aside.
  kSought,  // A copy may yet turn up.
  kBeingReread,
  kAwaitsSource,
  kAwaitsHolder,

  // Lost.
  kCopiesLost,
  kCopiesUnreadable,
  kHoldersGivenUp,
};

BlockState JudgeBlock(const BlockFacts& block);

constexpr bool IsLost(BlockState state) { return state >= BlockState::kCopiesLost; }

}  // namespace eshuf
