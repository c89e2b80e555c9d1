// Sees to it that every slot is in exactly one run, on a worker that can serve it, and that the
// runs of the open waves are made. BlockSupply says who can read a block, RunPlacer chooses among
// those, CutRuns cuts, and RunTable keeps the books.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/block_supply.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/run_placer.h"
#include "cluster/coordinator/driver/run_table.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/coordinator/driver/wave_window.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class RunPlanner {
 public:
  RunPlanner(Fleet fleet, Crew& crew, Attempts& attempts, JobBlocks& slots, BlockSupply& supply,
             const pb::ExchangeJob& job, const Sizing& sizing);

  // Keeps the runs that an earlier driver had made or begun on a worker.
  void Adopt(const Member& worker, const pb::JobSurvey& survey);

  // Gives out slots that are in no run, and starts what tasks it can. Throws as BlockSupply does.
  void Dispatch();

  void Ended(const Attempt& attempt);

  // Closes and opens waves, given a flag for each that order tasks need. True if any has closed.
  bool Turn(std::vector<uint8_t> needed);

  // Gives up runs whose workers are gone, late or restarted, or that a puller found missing.
  void Review();

  [[nodiscard]] bool witnessed() const { return slots_->witnessed(); }
  // The open waves are, and no other awaits a block.
  [[nodiscard]] bool complete() const { return table_.complete() && awaited_.empty(); }
  [[nodiscard]] double fraction() const {
    return (table_.slots_done() + 1.0) / (slots_->size() + 1.0);
  }
  [[nodiscard]] bool ever_listed() const { return table_.ever_listed(); }
  [[nodiscard]] bool has_more_to_place() const { return placer_.has_paused(); }
  [[nodiscard]] bool lacks_room() const { return placer_.lacks_room(); }

 private:
  void FillGaps();
  void Add(SlotRange range, const Member& worker, bool done);
  void StartTasks(WorkerId worker);
  void Announce();
  void Publish();
  void FindLost(WorkerId worker, const std::set<SlotRange>& runs, std::set<SlotRange>& lost);
  [[nodiscard]] bool IsNear(SlotRange range) const;
  [[nodiscard]] bool ShouldMove(SlotRange range, const PlannedRun& run) const;
  void Drop(SlotRange range);

  Fleet fleet_;
  Crew* crew_;
  Attempts* attempts_;
  JobBlocks* slots_;
  BlockSupply* supply_;
  JobId job_;
  Sizing sizing_;
  uint64_t fixed_bytes_;  // Of a partition task's memory.
  pb::Waves waves_;
  RunPlacer placer_;
  RunTable table_;
  WaveWindow window_;
  std::vector<uint8_t> awaited_;  // By wave, or empty. It has a block that nobody holds.
  std::vector<bool> was_ready_;   // By wave. Its blocks have then been reported on.
  std::map<WorkerId, uint64_t> incarnations_;  // A restart loses a worker's runs.

  std::set<WorkerId> to_dispatch_;  // Workers whose queue or whose tasks have changed.
  bool gaps_to_fill_ = true;
};

}  // namespace eshuf
