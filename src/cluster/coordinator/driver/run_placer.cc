#include "cluster/coordinator/driver/run_placer.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>

namespace eshuf {

RunPlacer::RunPlacer(Fleet fleet, Crew& crew, const JobBlocks& slots, const Sizing& sizing)
    : fleet_(fleet), crew_(&crew), slots_(&slots), given_(slots.size()) {
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    if (slots.in_place(slot)) continue;
    loads_[slots.home(slot)] += slots.bytes(slot);
    share_bytes_ += slots.bytes(slot);
  }
  std::set<std::string_view> hosts;
  for (const Member* worker : crew.Eligible()) hosts.insert(worker->host());
  thin_ = sizing.crowded && hosts.size() < crew.Eligible().size() &&
          share_bytes_ <= hosts.size() * sizing.partition_bytes_max;
  share_bytes_ = thin_ ? sizing.partition_bytes_max
                       : share_bytes_ / std::max<size_t>(crew.Eligible().size(), 1);
}

WorkerId RunPlacer::Choose(uint32_t slot, WorkerId previous) {
  const WorkerId holder = ChooseHolder(slot);
  if (holder == kNobody || !crew_->IsOutgrown(holder)) return FindSeated(holder, previous);
  const WorkerId larger = FindRoom(slot, 0, kNobody);
  return larger != kNobody ? larger : holder;
}

// The block's home, unless that is late or has more than its share. Then the holder with the least
// to do, since all order tasks wait for the last run.
WorkerId RunPlacer::ChooseHolder(uint32_t slot) {
  const WorkerId home = slots_->home(slot);
  const uint64_t counted = given_[slot] ? 0 : slots_->bytes(slot);
  const bool fits_home = loads_[home] - counted < share_bytes_;
  WorkerId best = kNobody;
  const auto cost = [&](WorkerId worker) {
    return std::tuple(crew_->Rank(worker), worker != home || !fits_home,
                      loads_[worker] - (worker == home ? counted : 0), worker != home);
  };
  for (const WorkerId holder : slots_->holders(slot)) {
    if (crew_->Reachable(holder) && (best == kNobody || cost(holder) < cost(best))) best = holder;
  }
  return best;
}

// A holder that gets no tasks has a neighbour read the block from it: that of the slot before, so
// that runs stay long, until it has its share, and then the one with the least to do. In a thin job
// so does any holder.
WorkerId RunPlacer::FindSeated(WorkerId holder, WorkerId previous) {
  if (holder == kNobody || !crew_->IsEligible(holder)) return holder;
  if (crew_->IsSeated(holder) && !thin_) return holder;
  const auto is_neighbour = [&, host = fleet_.roster.Find(holder)->host()](WorkerId other) {
    return fleet_.roster.Find(other)->host() == host;
  };
  if (crew_->IsSeated(previous) && is_neighbour(previous) && loads_[previous] < share_bytes_) {
    return previous;
  }
  if (crew_->IsSeated(holder)) return holder;
  WorkerId best = holder;
  for (const Member* other : crew_->Eligible()) {
    if (is_neighbour(other->id()) && (best == holder || loads_[other->id()] < loads_[best])) {
      best = other->id();
    }
  }
  return best;
}

// It reads the block from a holder. It is the worker of the slot before, so that runs stay long, or
// the one with the least to do.
WorkerId RunPlacer::FindRoom(uint32_t slot, uint64_t run_bytes, WorkerId previous) {
  const auto fits = [&](WorkerId worker) { return crew_->room().Has(worker, run_bytes); };
  if (previous != kNobody && slots_->home(slot) == slots_->home(slot - 1) && fits(previous)) {
    return previous;
  }
  const std::vector<WorkerId> holders = slots_->holders(slot);
  const auto cost = [&](WorkerId worker) {
    return std::tuple(crew_->Rank(worker), std::ranges::count(holders, worker) == 0,
                      loads_[worker]);
  };
  WorkerId best = kNobody;
  for (const Member* other : crew_->Eligible()) {
    if (fits(other->id()) && (best == kNobody || cost(other->id()) < cost(best)))
      best = other->id();
  }
  return best;
}

void RunPlacer::Give(uint32_t slot, WorkerId worker) {
  const uint64_t bytes = slots_->bytes(slot);
  loads_[worker] += bytes;
  if (!slots_->in_place(slot) && !given_[slot]) loads_[slots_->home(slot)] -= bytes;
  given_[slot] = true;
}

}  // namespace eshuf
