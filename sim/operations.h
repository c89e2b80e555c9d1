// What an operator does to a cluster on purpose. None of it may cost a copy that is owed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>

#include "cluster/worker/notice.h"
#include "runtime/base/task.h"
#include "sim/cluster.h"
#include "sim/strikes.h"

namespace eshuf::sim {

// Asks for it as `eshuf drain` or `eshuf undrain` would, of all the machine's workers.
Task<> SetDraining(Cluster& cluster, Machine& machine, bool draining);

// Until cancelled, does what the manual asks of an operator: drains the machines that are lost, if
// the others are too few for all copies, and drains one again that has come back empty. It drains
// one that a job awaits only after losses beyond the promise, since until then no job needs it.
Task<> Operate(Cluster& cluster, const LossBudget& losses, Host& clock);

// Waits as `eshuf drain --wait` does. False if the machine is still needed after `limit`.
Task<bool> AwaitDrained(Cluster& cluster, Host& host, Machine& machine, Duration limit);

// Drains the machine, gives it empty disks, and takes it back.
Task<> ReplaceDisks(Cluster& cluster, Machine& machine);

LeavingNode AsLeaving(const Cluster& cluster, const Machine& machine);

// Waits as a node with --drain-on-term does, but for its deadline.
Task<> GiveNotice(Cluster& cluster, LeavingNode node);
Task<> GiveNotice(Cluster& cluster, const Machine& machine);

// As `eshuf restore` does, unless it is interrupted after that many entries.
Task<> Restore(ApiClient& api, const nlohmann::json& backup, size_t entries_max = SIZE_MAX);

// The kinds of fault that operations are.
Task<> DrainMachine(Strike& strike);
Task<> DrainAndStopMachine(Strike& strike);
Task<> DrainTwiceAndStopMachine(Strike& strike);
Task<> DrainBesideAReboot(Strike& strike);
Task<> RebootWithNotice(Strike& strike);
Task<> RebootInMaintenance(Strike& strike);
Task<> PauseUsers(Strike& strike);
Task<> RestartMachinesInTurn(Strike& strike);

}  // namespace eshuf::sim
