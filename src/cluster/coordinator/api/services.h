// The parts of a coordinator's API. A task adds its routes and handlers before it first waits, and
// runs until cancelled. One that keeps no state may return once it has added them.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/coordinator/jobs/dispatcher.h"
#include "cluster/coordinator/jobs/presence.h"
#include "runtime/base/task.h"

namespace eshuf {

Task<> ServeJobs(CoordinatorContext& coordinator, Board& board, Presence& presence);
Task<> ServeMetrics(CoordinatorContext& coordinator, const Board& board,
                    const Dispatcher& dispatcher);
Task<> ServeMixtures(CoordinatorContext& coordinator, const Presence& presence);
Task<> ServeMembership(CoordinatorContext& coordinator);
Task<> ServeNotices(CoordinatorContext& coordinator);
Task<> ServeEvents(CoordinatorContext& coordinator);
Task<> ServeLoadApi(CoordinatorContext& coordinator);
Task<> ServeReadApi(CoordinatorContext& coordinator, const Board& board);

// Once for each team of 0.2.0 or earlier, whose roots may have links in them. Then it returns.
Task<> ResolveOldRoots(CoordinatorContext& coordinator);

// For such a team in a backup, once the revocations have been gathered.
Task<> ResolveAsTheUpgradeDid(CoordinatorContext& coordinator, std::string& team_record);

void AddStatusPage(Router& router);
void AddDatasetRoutes(CoordinatorContext& coordinator);
void AddLeaseRoutes(CoordinatorContext& coordinator);
void AddSharingRoutes(CoordinatorContext& coordinator);
void AddTeamRoutes(CoordinatorContext& coordinator);
void AddConfirmationRoute(CoordinatorContext& coordinator);
void AddWorkerRoutes(CoordinatorContext& coordinator, Presence& presence);
void AddCapacityRoute(CoordinatorContext& coordinator);
void AddBackupRoutes(CoordinatorContext& coordinator);
void AddOrphanRoutes(CoordinatorContext& coordinator);

}  // namespace eshuf
