#include "cluster/coordinator/room/survivors.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <span>

#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/coordinator/replicas/overdue.h"

namespace eshuf {
namespace {

using Workers = std::vector<const Member*>;

// A worker that has been silent for longer than a restart takes is as good as drained.
Workers Staying(const Membership& membership) {
  Workers workers = membership.Counted();
  std::erase_if(workers, [&](const Member* worker) {
    return worker->drains() || (!worker->live && !membership.IsInMaintenance(worker->id()) &&
                                membership.Silence(worker->id()) > kRestartMax);
  });
  return workers;
}

size_t CountDomains(const Workers& workers, Domain kind) {
  boost::unordered_flat_set<DomainId> domains;
  for (const Member* worker : workers) domains.insert(DomainOf(LocationOf(*worker), kind));
  return domains.size();
}

// Workers on one file system get equal parts of it.
Survivors RoomOf(const Disks& disks, const Workers& workers, const auto& free_bytes_of) {
  boost::unordered_flat_map<const Disks::Disk*, uint64_t> tenants;
  for (const Member* worker : workers) ++tenants[&disks.Of(worker->id())];
  Survivors survivors;
  for (const Member* worker : workers) {
    const Disks::Disk& disk = disks.Of(worker->id());
    const uint64_t free_bytes = free_bytes_of(worker->id());
    survivors.ids.push_back(worker->id());
    survivors.rooms.push_back(
        {.location = LocationOf(*worker),
         .size_bytes = disk.total_bytes / tenants[&disk],
         .free_bytes = free_bytes / tenants[&disk],
         .reserve_bytes = std::min(free_bytes, disk.reserve_bytes) / tenants[&disk]});
  }
  return survivors;
}

// By how much a rebuild can make a loss's room look too small. Its runs and segments are on the
// disks while the account still has them as lost, and heartbeats show its last runs a little
// longer. What has only been charged may never be written.
uint64_t BytesOfRebuilds(const Disks& disks, const Workers& workers, const Loss& lost_already) {
  const Survivors heard =
      RoomOf(disks, workers, [&](WorkerId id) { return disks.Of(id).free_bytes; });
  uint64_t free_bytes = 0;
  for (const WorkerRoom& room : heard.rooms) free_bytes += room.free_bytes;
  const uint64_t charged_bytes = free_bytes - std::min(free_bytes, lost_already.free_bytes);
  return (2 * lost_already.lost_bytes) + (lost_already.largest_epoch_bytes / 4) + charged_bytes;
}

}  // namespace

Survivors SurvivorsForNewData(const Membership& membership, const pb::RoomAccount& account,
                              const ExposedData& data, uint32_t count) {
  Workers workers = Staying(membership);
  std::erase_if(workers, [](const Member* worker) { return worker->FailedItsTest(); });

  Workers heard = workers;
  std::erase_if(heard, [&](const Member* one) { return membership.Find(one->id()) == nullptr; });
  const Disks& disks = membership.disks();
  Survivors survivors = RoomOf(disks, heard, [&](WorkerId id) { return disks.Of(id).free_bytes; });
  for (const Member* worker : workers) {
    if (membership.Find(worker->id()) != nullptr) continue;
    const auto stored =
        std::ranges::find(account.workers(), worker->id(), &pb::RoomAccount::Worker::id);
    if (stored == account.workers().end()) continue;
    survivors.ids.push_back(worker->id());
    survivors.rooms.push_back({.location = LocationOf(*worker),
                               .size_bytes = stored->size_bytes(),
                               .free_bytes = stored->free_bytes(),
                               .reserve_bytes = stored->reserve_bytes()});
  }
  survivors.losses = PromisedLosses(survivors.rooms, data, count);
  survivors.one_may_remain = std::ranges::any_of(
      survivors.losses, [](const Loss& loss) { return loss.count > 0 && loss.count_left == 1; });
  return survivors;
}

CountedDomains DomainsPresent(const Membership& membership, uint32_t count) {
  Workers workers = membership.Counted();
  std::erase_if(workers, [](const Member* worker) { return worker->drains(); });
  const auto of_kind = [&](Domain kind) {
    return std::min<uint32_t>(CountDomains(workers, kind), count + 1);
  };
  return {.machines = of_kind(Domain::kMachine), .racks = of_kind(Domain::kRack)};
}

bool Answers(const Membership& membership, const Member& worker) {
  return worker.live && !worker.FailedItsTest() && membership.Silence(worker.id()) == 0s &&
         !IsProbablyGone(membership, worker);
}

Survivors SurvivorsForCopies(const Membership& membership, const ExposedData& data, uint32_t count,
                             uint64_t passing_bytes) {
  const Workers staying = Staying(membership);
  Workers answering = staying;
  std::erase_if(answering, [&](const Member* worker) { return !Answers(membership, *worker); });
  const Disks& disks = membership.disks();
  Survivors survivors = RoomOf(disks, answering, [&](WorkerId id) { return disks.RoomOn(id); });
  survivors.losses = PromisedLosses(survivors.rooms, data, count);
  if (survivors.losses.empty()) return survivors;
  passing_bytes += BytesOfRebuilds(disks, answering, survivors.losses.front());
  for (const Domain kind : {Domain::kMachine, Domain::kRack}) {
    const size_t silent = CountDomains(staying, kind) - CountDomains(answering, kind);
    std::erase_if(survivors.losses, [&](const Loss& loss) {
      return loss.kind == kind && loss.count > 0 &&
             (loss.count + silent > count || loss.lost_bytes > loss.free_bytes + passing_bytes);
    });
  }
  return survivors;
}

}  // namespace eshuf
