// The stored blocks that a job awaits. A lost tenth can be millions, so they are kept in groups
// that fare alike. This only keeps the books: it has no clock, and calls nobody.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "cluster/protocol/block_sheet.h"
#include "cluster/protocol/exchange.pb.h"
#include "runtime/io/host.h"

namespace eshuf {

struct BlockWait {
  Duration in_all{};
  Duration sought{};  // See BlockFacts.
};

class AwaitedBlocks {
 public:
  struct WaitKey {
    uint32_t dataset = 0;
    decltype(BlockPlace::holders) holders;
    bool is_doubted = false;  // Its holders must be asked before another try.

    bool operator==(const WaitKey&) const = default;
    std::weak_ordering operator<=>(const WaitKey&) const = default;
  };
  struct Group {
    std::vector<uint32_t> slots;
    std::vector<uint8_t> waves;  // A flag for each that has one of those.
    BlockWait wait;
  };

  // Blocks that were missed at different times stay apart, so that each has its own wait.
  using Groups = std::map<std::pair<WaitKey, Instant>, Group>;

  AwaitedBlocks(uint32_t slots, pb::Waves waves) : waves_(std::move(waves)), has_(slots) {}

  // Does nothing for one that it has.
  void Add(uint32_t slot, WaitKey wait_key, Instant now);

  void EraseIf(const std::function<bool(const WaitKey&)>& is_over);

  // After wait keys have changed. The blocks keep their waits.
  void Regroup(const std::function<WaitKey(uint32_t slot)>& wait_key_of);

  Groups& groups() { return groups_; }
  [[nodiscard]] size_t size() const { return size_; }

  // A flag for each wave with a block that has been awaited for longer. Empty if there is none.
  [[nodiscard]] std::vector<uint8_t> WavesAwaitedFor(Duration time) const;

 private:
  void Put(uint32_t slot, Group& group) const;

  pb::Waves waves_;
  std::vector<bool> has_;  // By slot.
  size_t size_ = 0;
  Groups groups_;
};

}  // namespace eshuf
