// The workers that take copies, as a coordinator knows them. See cluster/placement/place.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/placement/place.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

inline Location LocationOf(const Member& worker) {
  return LocationNamed(worker.machine(), worker.rack());
}

// The locations of those `workers` that have been heard of, and not been replaced.
std::vector<Location> LocationsOf(const Membership& membership, const auto& workers) {
  std::vector<Location> locations;
  for (const WorkerId id : workers) {
    const Member* const worker = membership.Find(id);
    if (worker != nullptr && !worker->replaced) locations.push_back(LocationOf(*worker));
  }
  return locations;
}

// Candidates are live and not draining, and their disks can be written. For a job they may stall.
class PlacementCandidates {
 public:
  using BidOf = std::function<std::optional<Bid>(const Member&)>;

  explicit PlacementCandidates(const Membership& membership, bool for_job = false)
      : membership_(&membership), for_job_(for_job) {}

  // Returns null if there is no place for the copy.
  const Member* Place(const CopyWanted& wanted, const BidOf& bid);

  // The reference lasts until the caller waits.
  const Topology& topology();

 private:
  const Membership* membership_;
  bool for_job_;
  std::optional<uint64_t> generation_;
  std::vector<const Member*> workers_;
  Topology topology_;
};

}  // namespace eshuf
