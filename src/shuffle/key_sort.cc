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

// Bins of equal key width.
class Bins {
 public:
  Bins(KeyBounds bounds, size_t count)
      : low_(bounds.low),
        scale_((__uint128_t{count} << 64) /
               (__uint128_t{std::max(bounds.high - low_, count)} + 1)) {}

  void Count(std::span<const Keyed> items, std::span<uint32_t> counts) const {
    for (const Keyed& item : items) ++counts[Of(item)];
  }

  // `places` says where each bin goes on.
  void Spread(std::span<const Keyed> from, std::span<Keyed> to, std::span<uint32_t> places) const {
    for (const Keyed& item : from) {
      Keyed* const place = &to[places[Of(item)]++];
      *place = item;
      __builtin_prefetch(place + 4, 1);  // The bin's next cache line.
    }
  }

 private:
  [[nodiscard]] size_t Of(const Keyed& item) const {
    return (__uint128_t{item.key - low_} * scale_) >> 64;
  }

  uint64_t low_;
  uint64_t scale_;
};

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

// With two bins an item, few items are left out of place.
void SortGroup(std::span<const Keyed> from, std::span<Keyed> to, std::vector<uint32_t>& places) {
  if (from.empty()) return;
  places.assign(2 * from.size(), 0);
  const Bins bins(BoundsOf(from), places.size());
  bins.Count(from, places);
  std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
  bins.Spread(from, to, places);
  InsertionSort(to);
}

}  // namespace

KeyBounds BoundsOf(std::span<const Keyed> items) {
  KeyBounds bounds;
  for (const Keyed& item : items) bounds.Add(item.key);
  return bounds;
}

KeySort::KeySort(std::span<Keyed> items, KeyBounds bounds, std::span<Keyed> scratch, size_t lanes)
    : items_(items),
      bounds_(bounds),
      scratch_(scratch),
      lanes_(lanes),
      counts_(lanes,
              std::vector<uint32_t>(std::min((items.size() / kGroupItems) + 1, kGroupsMax))) {}

bool KeySort::NextStep() {
  step_ = static_cast<Step>(static_cast<int>(step_) + 1);
  return step_ != Step::kDone;
}

std::vector<uint32_t> KeySort::StartsOf(size_t lane) const {
  std::vector<uint32_t> starts(counts_.front().size());
  for (uint32_t group = 0, next = 0; group < starts.size(); ++group) {
    for (size_t other = 0; other < lane; ++other) next += counts_[other][group];
    starts[group] = next;
    for (size_t other = lane; other < lanes_; ++other) next += counts_[other][group];
  }
  return starts;
}

void KeySort::Work(size_t lane) {
  const std::span<const Keyed> own = ShareOf(items_, lane, lanes_);
  const size_t groups = counts_[lane].size();
  const Bins bins(bounds_, groups);
  if (step_ == Step::kCount) return bins.Count(own, counts_[lane]);
  std::vector<uint32_t> starts = StartsOf(step_ == Step::kSpread ? lane : 0);
  if (step_ == Step::kSpread) return bins.Spread(own, scratch_, starts);
  starts.push_back(items_.size());
  std::vector<uint32_t> places;
  for (size_t group = lane; group < groups; group += lanes_) {
    const size_t size = starts[group + 1] - starts[group];
    SortGroup(scratch_.subspan(starts[group], size), items_.subspan(starts[group], size), places);
  }
}

}  // namespace eshuf
