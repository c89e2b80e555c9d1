#include "cluster/coordinator/membership/forgetting.h"

#include <algorithm>

#include "cluster/coordinator/membership/absence_timing.h"

namespace eshuf {

// Forgetting never lowers the copies that are owed.
bool MayForget(const Absentee& absentee, Duration forget_after, uint32_t copies) {
  const Condition& worker = absentee.worker;
  if (worker.live || worker.reach == Reach::kUnreachable || worker.duty == Duty::kMaintained) {
    return false;
  }
  const Duration wait = absentee.gave_notice ? std::min(forget_after, kRestartMax) : forget_after;
  return absentee.silence >= wait && (worker.duty == Duty::kDrained || absentee.machine_writes ||
                                      absentee.machines_writable >= copies);
}

}  // namespace eshuf
