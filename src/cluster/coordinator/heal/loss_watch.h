// Notices that the metadata has been lost while the workers still hold the data.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

class LossWatch {
 public:
  // How many datasets and epochs on the workers the metadata does not know. What the workers hold
  // may be from a while ago.
  Task<size_t> CountOrphans(CoordinatorContext& coordinator);

  // The same, but none after a restore, where they are no sign that the metadata is lost.
  Task<size_t> CountForgotten(CoordinatorContext& coordinator);

 private:
  std::vector<OwnerId> held_;
  uint64_t workers_ = 0;  // As HashOfWorkers was then.
  std::optional<Instant> asked_;
};

}  // namespace eshuf
