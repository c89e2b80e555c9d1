// The workers that take copies, as a coordinator knows them. See cluster/placement/place.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/coordinator/membership/roster.h"
#include "cluster/placement/place.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

inline Location LocationOf(const Member& worker) {
  return LocationNamed(worker.machine(), worker.rack());
}

// Of those that have been heard of, and not been replaced.
std::vector<Location> LocationsOf(const Roster& roster, const auto& workers) {
  std::vector<Location> locations;
  for (const WorkerId id : workers) {
    const Member* const worker = roster.Find(id);
    if (worker != nullptr && !worker->replaced) locations.push_back(LocationOf(*worker));
  }
  return locations;
}

// They are live and not draining, and their disks can be written. For a job they may also stall.
class Takers {
 public:
  using BidOf = std::function<std::optional<Bid>(const Member&)>;

  explicit Takers(const Roster& roster, bool for_job = false)
      : roster_(&roster), for_job_(for_job) {}

  // Null if there is no place for it.
  const Member* Place(const CopyWanted& wanted, const BidOf& bid);

  // It lasts until the caller waits.
  const Topology& topology();

 private:
  const Roster* roster_;
  bool for_job_;
  std::optional<uint64_t> generation_;
  std::vector<const Member*> workers_;
  Topology topology_;
};

}  // namespace eshuf
