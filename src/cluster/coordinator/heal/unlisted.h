// Saves from draining workers the blobs that no recorded document lists: the blocks of loads that
// are under way, and what is newer than a restored backup. Nothing records where the copies go.
// A loading client looks for them before it seals its part, and the healer does after a restore.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "cluster/coordinator/heal/healer.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class UnlistedRescue {
 public:
  explicit UnlistedRescue(Healer& healer) : healer_(&healer) {}

  // Copies what the healer's blob summary shows, and returns the workers that are still needed.
  // Cheap unless there is something new to copy.
  Task<std::set<WorkerId>> Run();

  // Nothing tells what those lack, so a silent worker may have their last copies.
  Task<bool> AnyOrphans();

 private:
  Healer* healer_;
  Semaphore turns_{1};
  std::map<OwnerId, uint64_t> settled_;  // Each with a mark of what draining workers then had.
};

}  // namespace eshuf
