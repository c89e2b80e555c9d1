// GET /v1/capacity: how much the workers' disks hold, and how well they keep up with the cores.
#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/jobs/admission.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/protocol/disk_speed.pb.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kHostsMeasured = 3;

// A disk that takes longer counts as having no speed at all.
constexpr Duration kMeasuringTimeout = kPingTimeout;

struct Probe {
  pb::Peer worker;
  uint32_t cores = 1;                            // Of its host.
  std::optional<uint64_t> bytes_per_second = 0;  // For each core. No value for a disk in memory.
};

Task<> Measure(Fleet fleet, Probe& probe) {
  const pb::MeasureDisk request;
  Result<pb::DiskSpeed> speed =
      co_await Try(fleet.rpc.Ask<pb::DiskSpeed>(probe.worker, request, kMeasuringTimeout));
  if (!speed.ok()) co_return;
  probe.bytes_per_second = speed.value().bytes_per_second() / probe.cores;
  if (speed.value().in_memory()) probe.bytes_per_second.reset();
}

Task<HttpResponse> Get(CoordinatorContext& coordinator, const ApiCall& /*call*/) {
  Membership& membership = coordinator.fleet.membership;
  co_await membership.Settled();
  std::map<std::string, Probe> by_host;
  for (const Member* worker : membership.Unstuck()) {
    if (by_host.size() == kHostsMeasured) break;
    const uint32_t cores =
        std::max({worker->heartbeat.host_cores(), worker->heartbeat.cores(), 1U});
    by_host.try_emplace(std::string(worker->host()),
                        Probe{.worker = worker->peer(), .cores = cores});
  }
  std::vector<Probe> probes;
  probes.reserve(by_host.size());
  for (const auto& [host, probe] : by_host) probes.push_back(probe);
  co_await ForEach(coordinator.host, probes.size(), kHostsMeasured,
                   [&](size_t index) { return Measure(coordinator.fleet, probes[index]); });
  nlohmann::json slowest;
  for (const Probe& probe : probes) {
    if (probe.bytes_per_second && (slowest.is_null() || *probe.bytes_per_second < slowest))
      slowest = *probe.bytes_per_second;
  }
  const Capacity capacity = MeasureCapacity(membership, coordinator.options.DocumentCopies());
  // Clients fill a third of it with a cache. The survivors of a loss must hold that cache, and
  // rebuild an epoch of its size.
  const RoomKeeper& room = coordinator.room;
  const uint64_t left = std::max<int64_t>(room.headroom().Left(room.owed()), 0);
  const uint64_t cache_bytes = left / (4 + RoomToRebuild(4)) * 4;
  const uint64_t free_bytes = std::min(capacity.disk_free_bytes, 3 * cache_bytes);
  co_return JsonResponse(
      {{"disk_free_bytes", free_bytes}, {"disk_bytes_per_core_second", slowest}});
}

}  // namespace

void AddCapacityRoute(CoordinatorContext& coordinator) {
  coordinator.router.Add("GET", "/v1/capacity", Access::kRead, coordinator, Get);
}

}  // namespace eshuf
