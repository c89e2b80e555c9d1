// Chooses the worker that reads a stored block, and keeps count of what each has been given.
#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

inline constexpr WorkerId kNobody(0);

class RunPlacer {
 public:
  RunPlacer(Fleet fleet, Crew& crew, const JobBlocks& slots, const Sizing& sizing);

  // Other jobs keep the workers busy, and one task could take a host's share of this one. So one
  // worker on each host makes its runs, which saves most of the job's tasks and pulls.
  [[nodiscard]] bool thin() const { return thin_; }

  // Both return kNobody if there is none. `previous` has the slot before. The second is for when
  // the chosen worker has no room for the run.
  WorkerId Choose(uint32_t slot, WorkerId previous);
  WorkerId FindRoom(uint32_t slot, uint64_t run_bytes, WorkerId previous);

  void Give(uint32_t slot, WorkerId worker);
  void CountAdopted(WorkerId worker, uint32_t slots) { loads_[worker] += slots; }

 private:
  WorkerId ChooseHolder(uint32_t slot);
  WorkerId FindSeated(WorkerId holder, WorkerId previous);

  Fleet fleet_;
  Crew* crew_;
  const JobBlocks* slots_;
  bool thin_ = false;
  uint64_t share_bytes_ = 0;  // Of stored blocks, for one worker that gets tasks.
  std::unordered_map<WorkerId, uint64_t>
      loads_;                // In bytes. At first each block counts for its home.
  std::vector<bool> given_;  // By slot.
};

}  // namespace eshuf
