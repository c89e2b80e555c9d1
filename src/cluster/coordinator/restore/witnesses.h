// A backup does not know of later withdrawals, so a restore asks the workers. These two rules make
// it hear at least one machine that has recorded each confirmed withdrawal.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "cluster/coordinator/restore/witnesses.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"

namespace eshuf {

using MachineOfWorker = std::map<WorkerId, std::string>;

MachineOfWorker Listed(const pb::Register& workers);
std::set<std::string> MachinesOf(const MachineOfWorker& workers);

// What a backup says of the cluster before its metadata was lost. One of 0.2.0 says nothing.
struct FormerCluster {
  uint64_t machines = 0;
  bool recounted = false;    // `machines` is the operator's count, with any that joined later.
  bool needs_all = false;    // Most of `machines` are not enough.
  bool provisional = false;  // The catalog stays shut, and a later step hears the rest.
  pb::Register workers;
};

// The rule of restores: throws kUnavailable unless these workers are on most of the former
// machines. One that has come back with an empty disk is no witness, but is not waited for.
void RequireMostMachines(const MachineOfWorker& answered, const FormerCluster& former);

// The rule of withdrawals: throws kUnavailable if the machines that have not recorded one could
// serve the restore of some backup. `present` has the workers that are not drained.
void RequireWitnessOfEachBackup(const pb::BackedUpWorkers& backups, const MachineOfWorker& present,
                                const std::set<std::string>& recorded);

// Also drops the workers that have left the cluster, so the result is no larger than the register.
pb::BackedUpWorkers WithBackup(const pb::BackedUpWorkers& earlier, const FormerCluster& backup);

}  // namespace eshuf
