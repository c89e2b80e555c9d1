#include "cluster/coordinator/driver/awaited_blocks.h"

#include <algorithm>

#include "cluster/protocol/waves.h"

namespace eshuf {

void AwaitedBlocks::Put(uint32_t slot, Group& group) const {
  group.slots.push_back(slot);
  group.waves.resize(std::max(waves_.count(), 1U));
  group.waves[WaveOf(waves_, slot)] = 1;
}

void AwaitedBlocks::Add(uint32_t slot, WaitKey wait_key, Instant now) {
  if (has_[slot]) return;
  has_[slot] = true;
  ++size_;
  Put(slot, groups_[{std::move(wait_key), now}]);
}

void AwaitedBlocks::EraseIf(const std::function<bool(const WaitKey&)>& is_over) {
  std::erase_if(groups_, [&](const auto& one) {
    const auto& [key, group] = one;
    if (!is_over(key.first)) return false;
    for (const uint32_t slot : group.slots) has_[slot] = false;
    size_ -= group.slots.size();
    return true;
  });
}

void AwaitedBlocks::Regroup(const std::function<WaitKey(uint32_t slot)>& wait_key_of) {
  for (const auto& [key, old] : std::exchange(groups_, {})) {
    for (const uint32_t slot : old.slots) {
      Group& group = groups_.try_emplace({wait_key_of(slot), key.second}, Group{.wait = old.wait})
                         .first->second;
      group.wait.sought = std::min(group.wait.sought, old.wait.sought);
      Put(slot, group);
    }
  }
}

std::vector<uint8_t> AwaitedBlocks::WavesAwaitedFor(Duration time) const {
  std::vector<uint8_t> waves;
  for (const auto& [key, group] : groups_) {
    if (group.wait.in_all <= time) continue;
    waves.resize(group.waves.size());
    std::ranges::transform(waves, group.waves, waves.begin(), std::bit_or());
  }
  return waves;
}

}  // namespace eshuf
