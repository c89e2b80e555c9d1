// The waits of `eshuf backup` and `eshuf restore`, and of the coordinator that serves them.
#pragma once

#include "cluster/coordinator/membership/register.h"
#include "runtime/io/host.h"

namespace eshuf {

// For one page of a backup, which may have some hundred thousand keys.
inline constexpr Duration kBackupPagePatience = 45s;

// A coordinator that has just started holds a page back for this long, to learn of the workers.
inline constexpr Duration kRegisterPatience = 10s;

// etcd keeps its history for this long after each page but the last.
inline constexpr Duration kHistoryHeld = 90s;

// For one step of a restore, and for the confirmation of a team.
inline constexpr Duration kRestoreStepPatience = 30s;

// The last step waits for this long if it has registered absent workers.
inline constexpr Duration kRegisterSpread = kRegisterReadPeriod + 1s;

// The command outwaits the coordinator, and a backup outlasts one lost request.
static_assert(kRegisterPatience < kBackupPagePatience && 2 * kBackupPagePatience <= kHistoryHeld);
static_assert(2 * kRegisterSpread < kRestoreStepPatience);

}  // namespace eshuf
