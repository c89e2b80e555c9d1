// The blocks of a dataset that somebody wants to have read from its source again.
#pragma once

#include <cstdint>
#include <vector>

namespace eshuf {

struct BlocksWanted {
  std::vector<uint32_t> places;  // In the dataset.

  // Of every block of the dataset, or empty. A job can use a wave once it has all its blocks.
  std::vector<uint32_t> waves{};
};

}  // namespace eshuf
