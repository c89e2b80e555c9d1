// Notices that the metadata has been lost while the workers still hold the data.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// What the workers have said that they hold is believed for so long, unless they change.
inline constexpr Duration kSummaryLasts = 4 * kUpkeepPeriod;

class LossWatch {
 public:
  // How many datasets and epochs on the workers the metadata does not know. What the workers hold
  // may be from a while ago.
  Task<size_t> CountOrphans(CoordinatorContext& coordinator);

  // The same, but none after a restore, where they are no sign that the metadata is lost.
  Task<size_t> CountForgotten(CoordinatorContext& coordinator);

  // Whether a worker had blobs of this owner at the last count.
  [[nodiscard]] bool IsHeld(OwnerId owner) const { return std::ranges::count(held_, owner) > 0; }

 private:
  std::vector<OwnerId> held_;
  uint64_t workers_ = 0;  // As HashOfWorkers was then.
  std::optional<Instant> asked_;
};

}  // namespace eshuf
