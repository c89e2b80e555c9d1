#include "cluster/coordinator/driver/job_room.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"

namespace eshuf {
namespace {

// Longer than it takes for room that was freed to be heard of, and for a full disk to be retried.
constexpr Duration kTimeoutMin = 6 * kHeartbeatInterval;

}  // namespace

bool JobRoom::Has(WorkerId worker, uint64_t bytes) {
  const bool has = fleet_.membership.disks().HasRoom(worker, bytes, DiskUse::kWork);
  if (has) return true;
  refused_ = fleet_.host.Now();
  refusers_.insert(worker);
  return false;
}

void JobRoom::NoteFull(WorkerId worker, std::string_view why) {
  fleet_.membership.disks().NoteFull(worker);
  cause_ = fmt::format("{}: {}", fleet_.membership.Find(worker)->heartbeat.name(), why);
  fleet_.host.Log("disk_full", "{}", cause_);
}

void JobRoom::Review(double fraction, bool idle) {
  const Instant now = fleet_.host.Now();
  const bool refused = refusing();
  const Instant before = std::exchange(reviewed_, now);
  if (fraction > fraction_) {
    fraction_ = fraction;
    moved_ = now;
    starved_ = 0s;
  } else if (idle && refused) {
    starved_ += now - before;
  }
  if (starved_ > std::min(kTimeoutMin + (moved_ - began_), kRoomTimeout)) {
    throw Error(ErrorKind::kExhausted, "the workers' disks are too full for this job ({})", cause_);
  }
}

}  // namespace eshuf
