// Runs the exchange: again and again it compares what exists with what is wanted, and starts the
// tasks that make up the difference. A first run and a recovery are the same thing.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/block_supply.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/plan.h"
#include "cluster/coordinator/driver/run_planner.h"
#include "cluster/coordinator/driver/segment_planner.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/driver/stragglers.h"
#include "cluster/coordinator/driver/wave_turner.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

// Some of the workers that keep a job.
struct JobKeepers {
  // Has them keep it for a while longer, or drop it. Those that miss this drop the job a little
  // later by themselves, so nobody is waited for.
  void Tell(Fleet fleet, bool release) const;

  JobId job;
  std::vector<pb::Peer> workers;
};

class ExchangeDriver {
 public:
  // It refers to the plan's slots.
  ExchangeDriver(Fleet fleet, Plan& plan, SegmentGoal goal,
                 const std::vector<WorkerSurvey>& surveys);

  // Returns the wanted segments, in order, each synced on one worker. Throws as Shuffle does.
  // It may be called again after either of the next two.
  Task<std::vector<pb::Segment>> Run(ShuffleProgress& progress);

  // Returns once the holder of one of those segments has fallen silent.
  Task<> UntilIncomplete();

  [[nodiscard]] Duration slack() const { return job_workers_.slack(); }

  // For a copy that has been made of a segment. A segment with a holder left is not made again.
  void AddHolder(const pb::Segment& segment, WorkerId holder) {
    new_copies_.emplace_back(segment, holder);
  }

  [[nodiscard]] bool HasTasksOn(WorkerId worker) const {
    return job_workers_.Find(worker) != nullptr &&
           job_workers_.Find(worker)->tasks != ByKind<uint32_t>{};
  }

  // For a holder that turns out not to give its segment.
  void DropHolder(CellRange range, WorkerId holder);

  // Tells the workers that they may drop the job's runs.
  void Release();

  // Frees what takes long to free. The driver is then of no more use. A job in waves is not yet
  // released, since only its workers can tell a next driver how its segments were dealt.
  Task<JobKeepers> Finish();

 private:
  Duration Dispatch();
  void TakeNews();
  void NoteFailure(const Attempt& attempt, const Error& failure);
  [[nodiscard]] Duration ReviewInterval() const;
  void Review();
  void ReviewRoom();
  void GiveWayUnlessInputIsNear(ShuffleProgress& progress);
  std::optional<pb::ExchangePace> MeasuredPace();
  void Report(ShuffleProgress& progress);
  Task<> KeepAlive();
  [[nodiscard]] JobKeepers Keepers(bool only_idle) const;

  Fleet fleet_;
  pb::ExchangeJob job_;
  bool all_stored_;
  Signal news_;
  JobWorkers job_workers_;
  Attempts attempts_;
  BlockSupply supply_;
  RunPlanner runs_;
  SegmentPlanner segments_;
  Stragglers stragglers_;
  std::optional<WaveTurner> waves_;  // Unless the job is one wave.

  Instant reviewed_;
  Instant began_;
  Instant moved_ = began_;
  Instant last_busy_ = began_;
  double fraction_ = 0;  // It falls when work is lost.
  double best_fraction_ = 0;
  bool pace_due_ = false;
  std::string last_failure_;  // Of a task, if none has succeeded since.

  // They wait for TakeNews, since another thread may be reading the planner's segments.
  std::vector<std::pair<pb::Segment, WorkerId>> new_copies_;

  TaskGroup keep_alive_;
};

}  // namespace eshuf
