// For tests in which machines of one worker each go away, and the copies on the disks are counted.
#pragma once

#include <cstddef>
#include <string>

#include "cluster/worker/notice.h"
#include "sim/script.h"

namespace eshuf::sim {

void PlaySeeds(const ClusterPlan& plan, const Script& script);  // A few.

Server& WorkerOn(Cluster& cluster, size_t machine);
void Destroy(Cluster& cluster, size_t machine);

// Of every coordinator, which must agree.
Task<std::string> Problems(Cluster& cluster);

size_t FewestCopies(const Cluster& cluster);
size_t HolderOfFirstBlock(const Cluster& cluster);
void Wipe(Server& worker);
void RestartCoordinators(Cluster& cluster);

// As `node --drain-on-term` does, but for the stop. It must end by itself within `limit`.
Task<> Leave(Cluster& cluster, size_t machine, Duration limit);

LeavingNode AsLeavingHost(const Cluster& cluster, size_t index);          // It has no workers.
Task<> StopMetadataHost(Cluster& cluster, size_t index, Duration limit);  // With the stop.
Task<> LeaveForGood(Cluster& cluster, size_t machine);
Task<> Maintain(ApiClient& api, std::string worker, Duration length);
Task<> GoAwayInMaintenance(Cluster& cluster, ApiClient& api, size_t machine);

// When it has drained, or its notice is up.
Task<> BeTakenAway(Cluster& cluster, size_t machine, Duration notice);

// Takes the claim of the block's cache, so that the healer waits as it does for a slow store.
Task<> HangSourceOf(Cluster& cluster, std::string block);

}  // namespace eshuf::sim
