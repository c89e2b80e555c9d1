// The blocks of a dataset that somebody wants to have read from its source again.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "cluster/coordinator/replicas/copy_count.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

struct BlocksWanted {
  std::vector<uint32_t> places;  // In the dataset.

  // Of every block of the dataset, or empty. A job can use a wave once it has all its blocks.
  std::vector<uint32_t> waves{};

  // Other workers cannot reach these. So their copies are of no use, and they get no new ones.
  std::set<WorkerId> cut_off{};

  [[nodiscard]] bool IsAnyOfUse(const Copies& copies) const {
    return std::ranges::any_of(copies.Readable(),
                               [this](WorkerId holder) { return !cut_off.contains(holder); });
  }
};

}  // namespace eshuf
