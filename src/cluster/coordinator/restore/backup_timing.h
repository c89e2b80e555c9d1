// The waits of `eshuf backup` and `eshuf restore`, and of the coordinator that serves them.
#pragma once

#include "cluster/coordinator/membership/worker_registry.h"
#include "runtime/io/host.h"

namespace eshuf {

// For one page of a backup, which may have some hundred thousand keys.
inline constexpr Duration kBackupPageTimeout = 3 * kTransferTimeout;

// A coordinator that has just started holds a page back for this long, to learn of the workers.
inline constexpr Duration kRegistryTimeout = kRegistryReadPeriod;

// etcd keeps its history for this long after each page but the last.
inline constexpr Duration kHistoryHeld = 2 * kBackupPageTimeout;

// For one step of a restore, and for the confirmation of a team.
inline constexpr Duration kRestoreStepTimeout = 2 * kTransferTimeout;

// The last step waits for this long if it has registered absent workers.
inline constexpr Duration kRegistrySpread = kRegistryReadPeriod + kSlowPoll;

// The command outwaits the coordinator, and a backup outlasts one lost request.
static_assert(kRegistryTimeout < kBackupPageTimeout && 2 * kBackupPageTimeout <= kHistoryHeld);
static_assert(2 * kRegistrySpread < kRestoreStepTimeout);

}  // namespace eshuf
