// Takes one dataset, upload or epoch through the three steps: see what exists (see.h), plan
// (plan.h), and carry out (rereplicate.h, rearrange.h and gate.h). service.h decides when.
#pragma once

#include <cstdint>
#include <functional>
#include <set>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/agenda.h"
#include "cluster/coordinator/heal/balance.h"
#include "cluster/coordinator/heal/rebuild/rebuilder.h"
#include "cluster/coordinator/heal/room_ledger.h"
#include "cluster/coordinator/heal/see.h"
#include "cluster/coordinator/replicas/copier.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

struct Healer {
  // Restores missing copies, and notes in the finding what is left and when to come back. It waits
  // only for workers. What must be read from a source is read beside the looks.
  Task<> Look(Holding holding, Finding& finding);

  // Whom the holding relies on just now. It copies nothing, so it need not wait for a look.
  Task<Dependence> FindDependence(Holding holding);

  // Moves copies as the finding asks, and deletes the leftovers.
  Task<> Tidy(Holding holding, Finding& finding);

  // Makes an epoch's lost segments again, which may take minutes, and takes it off `rebuilding`.
  Task<> Rebuild(Holding epoch);

  // Moves copies off one worker if the largest lost segment fits on none. Call it at every review.
  void GatherRoom(uint64_t segment_bytes);

  // Gives each worker its fair share, in passes until one moves nothing.
  Task<> EvenOut();

  // Only disks that are filling up unevenly are worth slowing a large job for.
  [[nodiscard]] bool EveningOutWaits() const { return large_jobs_running && !balance.IsLopsided(); }

  // Tells whether the workers have changed since this call.
  [[nodiscard]] std::function<bool()> WatchFleet() const;

  CoordinatorContext& coordinator;
  Rebuilder& rebuilder;
  Agenda agenda;
  RoomLedger ledger{coordinator, agenda};
  BlobSummary blob_summary;
  Copier copier{coordinator.fleet};
  StandingQueues standing{coordinator.host, std::bind_front(&Agenda::MustMakeWay, &agenda)};
  Balance balance{coordinator.fleet.membership};
  std::set<JobId> rebuilding;
  std::set<Holding> rereading;
  Retry gathering;
  bool jobs_running = false;
  bool large_jobs_running = false;
  bool may_regroup = false;
  Instant regrouped_at = coordinator.host.Now();  // When the last pass ended.
  uint64_t fleet_changes = 0;                     // That the agenda has been told of.
  uint64_t copies_moved = 0;                      // To even out the workers.
  TaskGroup rereads{coordinator.host};
};

}  // namespace eshuf
