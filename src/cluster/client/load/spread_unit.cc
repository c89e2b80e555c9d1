#include "cluster/client/load/spread_unit.h"

#include <algorithm>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A worker takes only small requests. The blocks past these are stored once more.
constexpr int kBoundsMax = 1000;

}  // namespace

void SpreadUnit::Prepare(const pb::BlockList& latest,
                         const std::function<bool(WorkerId)>& is_present, pb::LoadUnit& request) {
  blocks_.resize(std::max<size_t>(blocks_.size(), latest.blocks().size()));
  std::ranges::copy(latest.blocks(), blocks_.begin());
  for (size_t index = 0; index <= blocks_.size() && request.held_bounds_size() < kBoundsMax;
       ++index) {
    const bool is_held = index < blocks_.size() &&
                         std::ranges::any_of(HoldersOf(blocks_[index].block().blob()), is_present);
    if (is_held != (request.held_bounds_size() % 2 == 1)) request.add_held_bounds(index);
  }
}

void SpreadUnit::FillIn(size_t first, pb::BlockList& found) const {
  for (size_t index = first; pb::LoadedBlock & loaded : *found.mutable_blocks()) {
    if (index >= blocks_.size()) return;
    const pb::LoadedBlock& stored = blocks_[index++];
    const pb::Digest& earlier = DecodedDigestOf(stored.block());
    const pb::Digest& now = DecodedDigestOf(loaded.block());
    if (FromMessage(earlier) != FromMessage(now) || earlier.sequence() != now.sequence()) {
      throw Error(ErrorKind::kNotFound,
                  "the workers cannot read the input: two of them find different records in {}",
                  found.files(0).path());
    }
    if (loaded.receipts().empty()) loaded = stored;
  }
}

}  // namespace eshuf
