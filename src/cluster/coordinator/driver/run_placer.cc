#include "cluster/coordinator/driver/run_placer.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>

#include "cluster/protocol/task_memory.h"

namespace eshuf {
namespace {

constexpr uint32_t kSlotsInARoundAmple = 200'000;

uint64_t BytesInPlace(const JobBlocks& slots, SlotRange range) {
  uint64_t bytes = 0;
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots.in_place(slot)) bytes += slots.bytes(slot);
  }
  return bytes;
}

}  // namespace

RunPlacer::RunPlacer(Fleet fleet, Crew& crew, const JobBlocks& slots, BlockSupply& supply,
                     const pb::ExchangeJob& job, const Sizing& sizing)
    : fleet_(fleet),
      crew_(&crew),
      slots_(&slots),
      supply_(&supply),
      cells_(job.cells()),
      cells_wanted_(PlanOf(job).CellsWanted()),
      in_waves_(job.has_waves()),
      next_reader_(static_cast<uint32_t>(fleet.host.Random())),
      given_(slots.size()) {
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    if (slots.in_place(slot)) continue;
    loads_[slots.home(slot)] += slots.bytes(slot);
    share_bytes_ += slots.bytes(slot);
  }
  std::set<std::string_view> hosts;
  for (const Member* worker : crew.Eligible()) hosts.insert(worker->host());
  thin_ = sizing.crowded && !in_waves_ && hosts.size() < crew.Eligible().size() &&
          share_bytes_ <= hosts.size() * sizing.partition_bytes_max;
  share_bytes_ = thin_ ? sizing.partition_bytes_max
                       : share_bytes_ / std::max<size_t>(crew.Eligible().size(), 1);
}

std::vector<RunPlacer::Stretch> RunPlacer::Place(std::span<const SlotRange> gaps) {
  lacks_room_ = has_paused_ = false;
  given_in_round_ = 0;
  std::vector<Stretch> stretches;
  for (const SlotRange gap : gaps) PlaceGap(gap, stretches);
  supply_->EndRound();
  return stretches;
}

void RunPlacer::PlaceGap(SlotRange gap, std::vector<Stretch>& stretches) {
  // Blocks left in place can be read by anyone, so they are dealt out in equal shares. Waves
  // wait for the busiest worker, so there the blocks that change hands are dealt out one by one.
  const uint64_t to_share =
      slots_->all_stored() || (in_waves_ && given_[gap.begin]) ? 0 : BytesInPlace(*slots_, gap);
  const uint64_t share =
      std::max(DivideUp(to_share, std::max(crew_->Eligible().size(), 1UL)), kMiB);
  uint64_t dealt = 0;
  WorkerId previous = kNobody;
  for (uint32_t slot = gap.begin; slot < gap.end; ++slot) {
    if (IsRoundOver(slot)) break;
    const std::span<const WorkerId> readers = supply_->ReadersOf(slot);
    WorkerId worker = kNobody;
    if (!readers.empty() && slots_->in_place(slot)) {
      worker = readers[(next_reader_ + (dealt / share)) % readers.size()];
      dealt += slots_->bytes(slot);
    } else if (!readers.empty()) {
      worker = Choose(slot, readers, previous);
    }
    if (worker != kNobody && !crew_->room().Has(worker, RunBytes(slot))) {
      worker = lacks_room_ ? kNobody : FindReaderWithRoom(slot, readers, previous);
      lacks_room_ = worker == kNobody;
    }
    if (worker != kNobody) {
      Give(slot, worker);
      if (worker != previous) stretches.push_back({.slots = {.begin = slot}, .worker = worker});
      stretches.back().slots.end = GiveOwn({.begin = slot + 1, .end = gap.end}, worker);
      slot = stretches.back().slots.end - 1;
    }
    previous = worker;
  }
  next_reader_ += DivideUp(dealt, share);
}

// A round holds up the event loop. Blocks that are left in place must be dealt out in one go.
bool RunPlacer::IsRoundOver(uint32_t slot) {
  has_paused_ |= given_in_round_ >= kSlotsInARoundAmple && slots_->all_stored() &&
                 slots_->home(slot) != slots_->home(slot - 1);
  return has_paused_;
}

// Nearly all blocks go to their home, and this spares asking Choose about each. Returns the first
// slot that it leaves.
uint32_t RunPlacer::GiveOwn(SlotRange range, WorkerId worker) {
  if (thin_ || !crew_->IsSeated(worker) || std::get<Late>(crew_->Rank(worker)) != Late::kNothing) {
    return range.begin;
  }
  const uint64_t load = loads_[worker];
  uint32_t slot = range.begin;
  for (; slot < range.end && !given_[slot] && !slots_->in_place(slot) &&
         slots_->home(slot) == worker && load - slots_->bytes(slot) < share_bytes_ &&
         supply_->IsHeldBy(slot, worker) && crew_->room().Has(worker, RunBytes(slot));
       ++slot) {
    Give(slot, worker);
  }
  return slot;
}

// The block's home, unless that is late or has more than its share. Then the holder with the least
// to do, since all order tasks wait for the last run.
WorkerId RunPlacer::Choose(uint32_t slot, std::span<const WorkerId> holders, WorkerId previous) {
  const WorkerId home = slots_->home(slot);
  const uint64_t counted = given_[slot] ? 0 : slots_->bytes(slot);
  const bool fits_home = loads_[home] - counted < share_bytes_;
  const WorkerId holder = std::ranges::min(holders, {}, [&](WorkerId worker) {
    return std::tuple(crew_->Rank(worker), worker != home || !fits_home,
                      loads_[worker] - (worker == home ? counted : 0), worker != home);
  });
  if (!crew_->IsOutgrown(holder)) return FindSeated(holder, previous);
  const WorkerId larger = FindRoom(slot, 0, kNobody);
  return larger != kNobody ? larger : holder;
}

// A holder that gets no tasks has a neighbour read the block from it: that of the slot before, so
// that runs stay long, until it has its share, and then the one with the least to do. In a thin job
// so does any holder.
WorkerId RunPlacer::FindSeated(WorkerId holder, WorkerId previous) {
  if (!crew_->IsEligible(holder)) return holder;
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
  const JobBlocks::Holders holders = slots_->holders(slot);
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

WorkerId RunPlacer::FindReaderWithRoom(uint32_t slot, std::span<const WorkerId> readers,
                                       WorkerId previous) {
  const WorkerId best = FindRoom(slot, RunBytes(slot), previous);
  if (!slots_->in_place(slot) || std::ranges::count(readers, best) > 0) return best;
  for (const WorkerId reader : readers) {
    if (crew_->room().Has(reader, RunBytes(slot))) return reader;
  }
  return supply_->WitnessAmong(slot, readers);
}

bool RunPlacer::HasBetterThan(WorkerId worker, SlotRange range) const {
  const auto better = [&, rank = crew_->Rank(worker)](WorkerId other) {
    return crew_->Reachable(other) && crew_->Rank(other) < rank &&
           fleet_.roster.disks().HasRoom(other, RunBytes(range.begin), DiskUse::kWork);
  };
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots_->in_place(slot) ? !crew_->IsEligible(worker)
                               : std::ranges::any_of(slots_->holders(slot), better)) {
      return true;
    }
  }
  return false;
}

// A label is a little longer than a block's note of a size.
uint64_t RunPlacer::RunBytes(SlotRange range) const {
  uint64_t bytes = 0;
  for (uint32_t slot = range.begin; slot < range.end; ++slot) bytes += slots_->bytes(slot);
  return ShareStart(bytes + (bytes / 64), cells_wanted_, cells_);
}

void RunPlacer::TakeBack(SlotRange range, WorkerId worker) {
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (given_[slot]) loads_[worker] -= slots_->bytes(slot);
  }
}

void RunPlacer::Give(uint32_t slot, WorkerId worker) {
  if (!in_waves_) crew_->room().Take(worker, RunBytes(slot));
  const uint64_t bytes = slots_->bytes(slot);
  loads_[worker] += bytes;
  if (!slots_->in_place(slot) && !given_[slot]) loads_[slots_->home(slot)] -= bytes;
  given_[slot] = true;
  ++given_in_round_;
}

}  // namespace eshuf
