// Chooses the worker that makes each slot's run, and keeps count of what each has been given.
#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/driver/block_supply.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class RunPlacer {
 public:
  struct Stretch {
    SlotRange slots;
    WorkerId worker;
  };

  RunPlacer(Fleet fleet, Crew& crew, const JobBlocks& slots, BlockSupply& supply,
            const pb::ExchangeJob& job, const Sizing& sizing);

  // One round of the supply, and throws as that does. It takes disk space for the runs of one wave,
  // and leaves out the blocks that are awaited or find no room.
  std::vector<Stretch> Place(std::span<const SlotRange> gaps);

  // For a run that its worker will not make, in this lap or a later one.
  void TakeBack(SlotRange range, WorkerId worker);

  // Whether a run had no room on any worker in the last round.
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }

  // Whether the last round ended before it had come to all slots.
  [[nodiscard]] bool has_paused() const { return has_paused_; }

  // Other jobs keep the workers busy, and one task could take a host's share of this one. So one
  // worker on each host makes its runs, which saves most of the job's tasks and pulls.
  [[nodiscard]] bool thin() const { return thin_; }

  // Whether some of these slots would now be given to a worker that is less late.
  [[nodiscard]] bool HasBetterThan(WorkerId worker, SlotRange range) const;

  // About what the run of these slots takes on a disk.
  [[nodiscard]] uint64_t RunBytes(SlotRange range) const;

 private:
  // Each returns kNobody if there is none. `previous` has the slot before.
  WorkerId Choose(uint32_t slot, std::span<const WorkerId> holders, WorkerId previous);
  WorkerId FindSeated(WorkerId holder, WorkerId previous);
  WorkerId FindRoom(uint32_t slot, uint64_t run_bytes, WorkerId previous);
  WorkerId FindReaderWithRoom(uint32_t slot, std::span<const WorkerId> readers, WorkerId previous);

  void PlaceGap(SlotRange gap, std::vector<Stretch>& stretches);
  bool IsRoundOver(uint32_t slot);
  uint32_t GiveOwn(SlotRange range, WorkerId worker);
  void Give(uint32_t slot, WorkerId worker);
  [[nodiscard]] uint64_t RunBytes(uint32_t slot) const {
    return RunBytes({.begin = slot, .end = slot + 1});
  }

  Fleet fleet_;
  Crew* crew_;
  const JobBlocks* slots_;
  BlockSupply* supply_;
  uint32_t cells_;
  uint32_t cells_wanted_;
  bool in_waves_;
  bool thin_ = false;
  bool lacks_room_ = false;
  bool has_paused_ = false;
  uint32_t given_in_round_ = 0;
  uint64_t share_bytes_ = 0;  // Of stored blocks, for one worker that gets tasks.
  size_t next_reader_;        // It starts anywhere, or each attempt would try the same mounts.

  // In bytes. At first each block counts for its home.
  std::unordered_map<WorkerId, uint64_t> loads_;
  std::vector<bool> given_;  // By slot.
};

}  // namespace eshuf
