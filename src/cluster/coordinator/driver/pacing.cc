#include "cluster/coordinator/driver/pacing.h"

#include <algorithm>
#include <chrono>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// So many make about 10,000 calls a second.
constexpr size_t kUnpacedTasksMax = 4096;

}  // namespace

// A partition task's fraction leaves out its sorting, and all order tasks wait for the last one.
Duration PauseAfter(pb::TaskId::Kind kind, const pb::TaskStatus& status, size_t under_way) {
  const bool well = status.fraction() > 0 && status.failure_kind() == 0 &&
                    status.stuck_on().empty() && status.runs_missing().empty();
  if (under_way <= kUnpacedTasksMax || kind == pb::TaskId::PARTITION || status.done() || !well) {
    return 0s;
  }
  const double seconds_left = (status.seconds() / status.fraction()) - status.seconds();
  return std::chrono::duration_cast<Duration>(
      1s * std::clamp(seconds_left / 2, 0.0, Seconds(kTaskPauseMax)));
}

Duration ReviewInterval(size_t under_way) {
  return kReviewInterval * std::min<size_t>(1 + (under_way / kUnpacedTasksMax), 4);
}

}  // namespace eshuf
