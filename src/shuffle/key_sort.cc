#include "shuffle/key_sort.h"

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <vector>

namespace eshuf {
namespace {

// A group of this many items, and a counter for each, fit in the first-level cache.
constexpr size_t kGroupItems = 1024;
constexpr size_t kGroupsMax = 2048;

// Spreads `from` over ends.size() bins of equal key width in `to`, and notes where each bin ends.
void Spread(std::span<const Keyed> from, KeyBounds bounds, std::span<Keyed> to,
            std::span<uint32_t> ends) {
  const uint64_t low = bounds.low;
  const __uint128_t width = __uint128_t{std::max<uint64_t>(bounds.high - low, ends.size())} + 1;
  const auto scale = static_cast<uint64_t>((__uint128_t{ends.size()} << 64) / width);
  const auto bin_of = [&](const Keyed& item) {
    return static_cast<size_t>((__uint128_t{item.key - low} * scale) >> 64);
  };
  std::ranges::fill(ends, 0);
  for (const Keyed& item : from) ++ends[bin_of(item)];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  for (const Keyed& item : from) {
    Keyed* const place = &to[ends[bin_of(item)]++];
    *place = item;
    __builtin_prefetch(place + 4, 1);  // The bin's next cache line.
  }
}

// Most items that are out of place are so by one, which is put right without a branch.
void InsertionSort(std::span<Keyed> items) {
  Keyed last = items[0];
  for (size_t next = 1; next < items.size(); ++next) {
    Keyed item = items[next];
    const uint64_t swap = -static_cast<uint64_t>(last.key > item.key);
    const Keyed change{.key = (item.key ^ last.key) & swap,
                       .value = (item.value ^ last.value) & swap};
    last = {.key = item.key ^ change.key, .value = item.value ^ change.value};
    item = {.key = items[next - 1].key ^ change.key, .value = items[next - 1].value ^ change.value};
    items[next] = last;
    size_t place = next - 1;
    for (; place > 0 && items[place - 1].key > item.key; --place) items[place] = items[place - 1];
    items[place] = item;
  }
}

}  // namespace

KeyBounds BoundsOf(std::span<const Keyed> items) {
  KeyBounds bounds;
  for (const Keyed& item : items) bounds.Add(item.key);
  return bounds;
}

void SortByKey(std::span<Keyed> items, KeyBounds bounds, std::span<Keyed> scratch) {
  if (items.empty()) return;
  std::vector<uint32_t> group_ends(std::min((items.size() / kGroupItems) + 1, kGroupsMax));
  Spread(items, bounds, scratch, group_ends);
  std::vector<uint32_t> bin_ends;
  size_t begin = 0;
  for (const size_t end : group_ends) {
    if (end == begin) continue;
    // With two bins an item, few items are left out of place.
    const std::span<Keyed> group = items.subspan(begin, end - begin);
    bin_ends.resize(2 * group.size());
    const std::span<const Keyed> unsorted = scratch.subspan(begin, group.size());
    Spread(unsorted, BoundsOf(unsorted), group, bin_ends);
    InsertionSort(group);
    begin = end;
  }
}

}  // namespace eshuf
