#pragma once

#include <cstdint>
#include <numbers>
#include <numeric>

namespace eshuf {

// Steps of this length go once through all `count` places of a circle, and any few of them in a
// row lie spread all over it.
constexpr uint64_t SpreadingStride(uint64_t count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

}  // namespace eshuf
