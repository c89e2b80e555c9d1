// Chooses the worker that reads a stored block, and keeps count of what each has been given.
#pragma once

#include <cstdint>
#include <map>
#include <tuple>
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
  RunPlacer(Fleet fleet, Crew& crew, const JobBlocks& slots, const Sizing& sizing, bool in_waves);

  // Other jobs keep the workers busy, and one task could take a host's share of this one. So one
  // worker on each host makes its runs, which saves most of the job's tasks and pulls.
  [[nodiscard]] bool thin() const { return thin_; }

  // Lower for a better worker.
  [[nodiscard]] std::tuple<Late, double, bool> Rank(WorkerId worker) const;

  // Until then it reads only the blocks that no better worker holds.
  void Spare(WorkerId worker, Instant until) { spared_until_[worker] = until; }
  [[nodiscard]] bool Spares(WorkerId worker) const;

  // Both return kNobody if there is none. `previous` has the slot before. The second is for when
  // the chosen worker has no room for the run.
  WorkerId Choose(uint32_t slot, WorkerId previous, bool first_lap);
  WorkerId FindRoom(uint32_t slot, uint64_t run_bytes, WorkerId previous);

  void Give(uint32_t slot, WorkerId worker);
  void CountAdopted(WorkerId worker, uint32_t slots) { loads_[worker].own += slots; }

 private:
  // In bytes of blocks. At first each block counts for its home.
  struct Load {
    uint64_t own = 0;
    uint64_t standing_in = 0;  // In waves, for workers that were late or lost.
  };

  uint64_t LoadOf(WorkerId worker) { return loads_[worker].own + loads_[worker].standing_in; }
  WorkerId ChooseHolder(uint32_t slot, bool first_lap);
  WorkerId FindSeated(WorkerId holder, WorkerId previous);

  Fleet fleet_;
  Crew* crew_;
  const JobBlocks* slots_;
  bool in_waves_;
  bool thin_ = false;
  uint64_t share_bytes_ = 0;  // Of stored blocks, for one worker that gets tasks.
  std::unordered_map<WorkerId, Load> loads_;
  std::vector<bool> given_;  // By slot.
  std::map<WorkerId, Instant> spared_until_;
};

}  // namespace eshuf
