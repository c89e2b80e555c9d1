// An order for work on all of an epoch's segments or shards. Neighbours often lie on one worker, so
// taking them as they come would leave most workers idle.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace eshuf {

// The indexes below `count`, such that any few in a row lie about evenly apart. Each round halves
// the gaps that the earlier ones left, in the same order.
inline std::vector<uint64_t> ScatteredOrder(uint64_t count) {
  std::vector<uint64_t> order{0};
  for (uint64_t step = std::bit_ceil(count) / 2; step > 0; step /= 2) {
    for (size_t i = 0, earlier = order.size(); i < earlier; ++i) order.push_back(order[i] + step);
  }
  std::erase_if(order, [&](uint64_t index) { return index >= count; });
  return order;
}

}  // namespace eshuf
