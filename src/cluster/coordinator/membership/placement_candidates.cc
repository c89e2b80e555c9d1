#include "cluster/coordinator/membership/placement_candidates.h"

#include <utility>

namespace eshuf {

const Topology& PlacementCandidates::topology() {
  const uint64_t generation =
      for_job_ ? membership_->usable_generation() : membership_->generation();
  if (std::exchange(generation_, generation) == generation) return topology_;
  workers_ = for_job_ ? membership_->UsableOrStalling() : membership_->Usable();
  std::erase_if(workers_, [](const Member* worker) { return worker->disk_fails(); });
  std::vector<Location> locations;
  locations.reserve(workers_.size());
  for (const Member* worker : workers_) locations.push_back(LocationOf(*worker));
  topology_ = Topology(std::move(locations));
  return topology_;
}

const Member* PlacementCandidates::Place(const CopyWanted& wanted, const BidOf& bid) {
  const std::optional<size_t> chosen =
      PlaceCopy(topology(), wanted, [&](size_t worker) { return bid(*workers_[worker]); });
  return chosen ? workers_[*chosen] : nullptr;
}

}  // namespace eshuf
