// Sees to it that every slot of the open waves is in exactly one run, made on a worker that can
// serve it. BlockSupply says who can read a block, RunPlacer chooses among those, CutRuns cuts, and
// RunTable keeps the books.
//
// In waves a run is listed as soon as it is placed, and a wave opens whenever the senders' queues
// run short. So no wave waits for another. See docs/internals/exchange.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/block_outlook.h"
#include "cluster/coordinator/driver/block_supply.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/run_placer.h"
#include "cluster/coordinator/driver/run_table.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/coordinator/driver/wave_window.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class RunPlanner {
 public:
  RunPlanner(Fleet fleet, JobWorkers& job_workers, Attempts& attempts, JobBlocks& slots,
             BlockSupply& supply, const pb::ExchangeJob& job, const Sizing& sizing);

  // Keeps the runs that an earlier driver had made or begun on a worker.
  void Adopt(const Member& worker, const pb::JobSurvey& survey);

  // Gives out slots that are in no run, and starts what tasks it can. Throws as BlockSupply does.
  // It takes only a moment, so call it again soon if it then `has_more`.
  void Dispatch();
  [[nodiscard]] bool has_more() const { return gaps_to_fill_ || !to_dispatch_.empty(); }

  void Ended(const Attempt& attempt);

  // The places that lack any slot of a wave, ascending.
  using PlacesLacking = std::function<std::vector<CellRange>(uint32_t wave)>;

  // Closes and opens waves, given a flag for each that order tasks need. True if any has closed.
  bool Turn(std::vector<uint8_t> needed, PlacesLacking places_lacking);

  // Gives up runs whose workers are gone, late or restarted, or that a puller found missing.
  void Review();

  [[nodiscard]] bool audited() const { return slots_->audited(); }
  // The open waves are, and no other awaits a block.
  [[nodiscard]] bool complete() const { return table_.complete() && awaited_.empty(); }
  // Whether it waits for a block that nobody gives, or for a mount. A run that waits for memory, a
  // link or its sender's pace does not count.
  [[nodiscard]] bool AwaitsInput() const;
  [[nodiscard]] double fraction() const {
    return (table_.slots_done() + 1.0) / (slots_->size() + 1.0);
  }
  // Whether there has been anything to pull. In waves, runs are listed before they exist.
  [[nodiscard]] bool ever_pullable() const {
    return table_.ever_listed() && (waves_.count() == 0 || table_.ever_made());
  }
  [[nodiscard]] bool lacks_room() const { return placer_.lacks_room(); }

 private:
  // What the partition tasks of one wave have in common.
  struct Details {
    std::string task;  // A serialized RunTask.
    std::string pace;  // The same, for a run that is to wait for its sender's pace.
    double slot_load = 1;
  };

  [[nodiscard]] std::vector<uint32_t> WavesSpent() const;
  [[nodiscard]] size_t WavesToOpen() const;
  void Open(uint32_t wave, bool adopted);
  void Close(uint32_t wave);
  void FillGaps();
  void Add(SlotRange range, WorkerId worker, bool done);
  bool StartTask(WorkerId worker);
  const Details& DetailsOf(uint32_t wave);
  void Publish(uint32_t wave);
  [[nodiscard]] bool ShouldMove(const PlannedRun& run) const;
  std::set<SlotRange> FindStranded();
  [[nodiscard]] bool IsAsListed(const pb::MissingRun& missing) const;
  void Drop(SlotRange range);

  Fleet fleet_;
  JobWorkers* job_workers_;
  Attempts* attempts_;
  JobBlocks* slots_;
  BlockSupply* supply_;
  JobId job_;
  Sizing sizing_;
  uint64_t fixed_bytes_;  // Of a partition task's memory.
  pb::Waves waves_;
  uint32_t cells_;
  RunTable table_;
  RunPlacer placer_;
  WaveWindow window_;
  std::vector<uint8_t> awaited_;         // By wave, or empty. It has a block that nobody holds.
  std::optional<BlockOutlook> outlook_;  // Unless the job is one wave.
  std::set<uint32_t> new_waves_;  // None of their slots has been given out since they opened.
  std::vector<bool> was_ready_;   // By wave. Its blocks have then been reported on.
  std::vector<Instant> opened_;   // By wave.
  PlacesLacking places_lacking_;

  // By wave. No task has a wave before all its runs have begun, so they hold until the wave closes,
  // one of its runs is made again, or an order task begins.
  std::map<uint32_t, Details> details_;
  uint64_t orders_in_details_ = 0;

  // Of the workers that have been given runs, since a restart loses those.
  boost::unordered_flat_map<uint64_t, uint64_t> incarnations_;

  std::deque<WorkerId> to_dispatch_;  // Once for each run that a worker was given or has ended.
  bool gaps_to_fill_ = true;
  bool has_waves_to_open_ = false;
};

}  // namespace eshuf
