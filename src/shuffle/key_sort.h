// Sorts by keys that are spread evenly, in time proportional to their number.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace eshuf {

struct Keyed {
  uint64_t key;
  uint64_t value;
};

// The lowest and the highest of some keys.
struct KeyBounds {
  uint64_t low = UINT64_MAX;
  uint64_t high = 0;

  void Add(uint64_t key) {
    low = std::min(low, key);
    high = std::max(high, key);
  }
};

// What falls to one of so many lanes.
template <typename T>
std::span<T> ShareOf(std::span<T> all, size_t lane, size_t lanes) {
  return all.first(all.size() * (lane + 1) / lanes).subspan(all.size() * lane / lanes);
}

KeyBounds BoundsOf(std::span<const Keyed> items);

// Equal keys end up side by side, in no stated order.
class KeySort {
 public:
  // `scratch` is as long as `items`.
  KeySort(std::span<Keyed> items, KeyBounds bounds, std::span<Keyed> scratch, size_t lanes);

  // False once the items are sorted. Otherwise call Work for each lane, on any threads.
  bool NextStep();
  void Work(size_t lane);

 private:
  enum class Step : uint8_t { kNone, kCount, kSpread, kSortGroups, kDone };

  // Where this lane's items of each group go.
  [[nodiscard]] std::vector<uint32_t> StartsOf(size_t lane) const;

  std::span<Keyed> items_;
  KeyBounds bounds_;
  std::span<Keyed> scratch_;
  size_t lanes_;
  std::vector<std::vector<uint32_t>> counts_;  // For each lane and group.
  Step step_ = Step::kNone;
};

}  // namespace eshuf
