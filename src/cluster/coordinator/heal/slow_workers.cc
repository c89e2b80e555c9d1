#include "cluster/coordinator/heal/slow_workers.h"

#include <algorithm>
#include <array>
#include <vector>

#include "cluster/protocol/echo.pb.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kCalls = 5;
constexpr size_t kCallBytes = 16 * kKiB;
constexpr size_t kWorkersAtOnce = 64;

// Half of a machine's speed, or a longer way to it, is no reason to leave its disk empty.
constexpr int kSlownessMin = 3;

Task<> TimeCalls(Fleet fleet, const Member& worker, Duration& median) {
  pb::Echo echo;
  echo.mutable_padding()->resize(kCallBytes);
  std::array<Duration, kCalls> times{};
  for (Duration& time : times) {
    co_await fleet.host.Sleep(kReviewInterval);
    const Instant began = fleet.host.Now();
    (void)co_await Try(fleet.rpc.Ask<pb::Echo>(worker.peer(), echo, kDeadAfter));
    time = fleet.host.Now() - began;
  }
  std::ranges::sort(times);
  median = times[kCalls / 2];
}

}  // namespace

Task<std::set<WorkerId>> FindSlowWorkers(Fleet fleet) {
  const std::vector<const Member*> workers = fleet.membership.Usable();
  std::vector<Duration> times(workers.size());
  co_await ForEach(fleet.host, workers.size(), kWorkersAtOnce,
                   [&](size_t index) { return TimeCalls(fleet, *workers[index], times[index]); });
  std::vector<Duration> sorted = times;
  std::ranges::sort(sorted);
  std::set<WorkerId> slow;
  for (size_t index = 0; index < workers.size(); ++index) {
    const Duration usual = sorted[(sorted.size() - 1) / 2];
    if (times[index] > LateAfter(kSlownessMin * usual)) slow.insert(workers[index]->id());
  }
  co_return slow;
}

}  // namespace eshuf
