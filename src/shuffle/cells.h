// The key space is cut into equal cells. A record's cell is its independent, uniform choice of a
// destination, and since cells follow key order, no choice of cuts can change the output.
#pragma once

#include <cstdint>

#include "shuffle/range.h"

namespace eshuf {

// The cell, of `cells`, that holds the keys whose high half is `key_prefix`.
constexpr uint32_t CellOf(uint64_t key_prefix, uint32_t cells) {
  return static_cast<uint32_t>((static_cast<__uint128_t>(key_prefix) * cells) >> 64);
}

// The lowest key prefix of a cell. For the end of all cells it wraps round to 0.
constexpr uint64_t FirstKeyOf(uint32_t cell, uint32_t cells) {
  return static_cast<uint64_t>(((static_cast<__uint128_t>(cell) << 64) + cells - 1) / cells);
}

using CellRange = Range<struct CellUnit>;

}  // namespace eshuf
