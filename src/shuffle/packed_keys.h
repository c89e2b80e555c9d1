// Closes the gaps between the keys of several ranges of cells. The keys keep their order, and are
// then spread evenly, as KeySort needs them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "shuffle/cells.h"

namespace eshuf {

class PackedKeys {
 public:
  // There is at least one range. They ascend, and none is empty.
  PackedKeys(std::span<const CellRange> ranges, uint32_t cells) {
    for (const CellRange range : ranges) {
      const uint64_t first = FirstKeyOf(range.begin, cells);
      const uint64_t gap = spans_.empty() ? first : first - spans_.back().last - 1;
      if (spans_.empty() || gap > 0) {
        spans_.push_back({.first = first, .gaps = gap + (spans_.empty() ? 0 : spans_.back().gaps)});
      }
      spans_.back().last = FirstKeyOf(range.end, cells) - 1;
    }
  }

  // Nothing if the key is in none of the ranges.
  [[nodiscard]] std::optional<uint64_t> Pack(uint64_t key) const {
    // A binary search without branches, which would be mispredicted half of the time.
    const Span* span = spans_.data();
    for (size_t count = spans_.size(); count > 1; count -= count / 2) {
      span += static_cast<size_t>(span[count / 2].first <= key) * (count / 2);
    }
    if (key < span->first || key > span->last) return std::nullopt;
    return key - span->gaps;
  }

  [[nodiscard]] uint64_t Unpack(uint64_t packed) const {
    const auto last_packed = [](const Span& span) { return span.last - span.gaps; };
    return packed + std::ranges::lower_bound(spans_, packed, {}, last_packed)->gaps;
  }

 private:
  struct Span {
    uint64_t first = 0;
    uint64_t last = 0;
    uint64_t gaps = 0;  // The keys before it that are in no span.
  };

  std::vector<Span> spans_;
};

}  // namespace eshuf
