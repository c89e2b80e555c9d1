#include "cluster/coordinator/driver/run_placer.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// More would hold up the event loop.
constexpr uint32_t kStepsInARound = 5'000;
constexpr uint32_t kSlotsInAStep = 64;
constexpr size_t kReadersCompared = 8;

// A wave waits for a copy from a source only if so few blocks are read before it, beside its own
// stripe. A load's unit of a plain file has no more.
constexpr uint32_t kBlocksBeforeMax = 8;

// A run for fewer of the places is not worth reading whole blocks.
constexpr double kLoadWorthCopying = 0.41;

uint64_t BytesInPlace(const JobBlocks& slots, SlotRange range) {
  uint64_t bytes = 0;
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots.in_place(slot)) bytes += slots.bytes(slot);
  }
  return bytes;
}

}  // namespace

RunPlacer::RunPlacer(Fleet fleet, JobWorkers& job_workers, const JobBlocks& slots,
                     BlockSupply& supply, const RunTable& table, const pb::ExchangeJob& job,
                     const Sizing& sizing)
    : fleet_(fleet),
      job_workers_(&job_workers),
      slots_(&slots),
      supply_(&supply),
      table_(&table),
      cells_(job.cells()),
      cells_wanted_(PlanOf(job).CellsWanted()),
      stripe_slots_(job.waves().stripe_slots()),
      in_waves_(job.has_waves()),
      runs_fit_memory_(sizing.waves_fit_memory),
      run_bytes_max_(sizing.partition_bytes_max),
      first_reader_(static_cast<uint32_t>(fleet.host.Random())) {
  if (sizing.crowded && !in_waves_) {
    std::set<std::string_view> hosts;
    for (const Member* worker : job_workers.Eligible()) hosts.insert(worker->host());
    thin_ = hosts.size() < job_workers.Eligible().size() &&
            slots.stored_bytes() <= hosts.size() * run_bytes_max_;
  }
  if (!in_waves_ || slots.all_stored()) return;
  for (uint32_t slot = 0; slot < slots.size(); slot += stripe_slots_) {
    const SlotRange stripe{.begin = slot, .end = std::min(slot + stripe_slots_, slots.size())};
    in_place_before_.push_back(in_place_before_.back() + BytesInPlace(slots, stripe));
  }
}

void RunPlacer::BeginRound() {
  lacks_room_ = false;
  steps_in_round_ = 0;
  spare_senders_.reset();
}

bool RunPlacer::has_paused() const { return steps_in_round_ >= kStepsInARound; }

std::vector<RunPlacer::Stretch> RunPlacer::Place(std::span<const SlotRange> gaps, bool is_new,
                                                 double slot_load) {
  slot_load_ = slot_load;
  uint64_t slots = 0;
  for (const SlotRange gap : gaps) slots += gap.size();
  if (is_new && slots > 0) ShareOut(slots);
  std::vector<Stretch> stretches;
  for (const SlotRange gap : gaps) PlaceGap(gap, is_new, stretches);
  return stretches;
}

// A home is charged the same part of its blocks for each wave, whichever of them are in it. So one
// with too many gives them away evenly, and one with its share keeps all.
void RunPlacer::ShareOut(uint64_t wave_slots) {
  const auto part_of = [&](uint64_t bytes) {
    return static_cast<int64_t>(ShareStart(bytes, wave_slots, slots_->size()));
  };
  const int64_t workers = std::max<int64_t>(std::ssize(job_workers_->Eligible()), 1);
  const int64_t share = thin_ ? part_of(run_bytes_max_) : part_of(slots_->stored_bytes()) / workers;
  int64_t mean = 0;
  for (const Member* worker : job_workers_->Eligible()) mean += leads_[worker->id()];
  mean /= workers;
  if (in_waves_) MeasureQueues();
  for (const JobBlocks::Home& home : slots_->homes()) leads_.try_emplace(home.worker);
  // A link cannot make up for the time that it stood idle, nor should one that has just recovered.
  for (auto& [worker, lead] : leads_) {
    lead = (job_workers_->IsSelected(WorkerId(worker)) ? std::max(lead - mean, -share) : 0) - share;
  }
  for (const JobBlocks::Home& home : slots_->homes()) leads_[home.worker] += part_of(home.bytes);
}

void RunPlacer::MeasureQueues() {
  std::vector<SenderQueues::Report> reports;
  for (const Member* member : job_workers_->Eligible()) {
    const WorkerId worker = member->id();
    const double unsent = SlotsUnsent(worker);
    reports.push_back({.worker = worker,
                       .queued = table_->LoadOwed(worker) + unsent,
                       .sent = table_->LoadMade(worker) - unsent,
                       .coming = 1.0 * supply_->copies().SlotsAwaitedOf(worker)});
  }
  queues_.Measure(reports);
  spare_senders_.reset();
}

// A worker without tasks is not asked, so what it last said may be long past.
double RunPlacer::SlotsUnsent(WorkerId worker) const {
  const WorkerState* const state = job_workers_->Find(worker);
  if (state == nullptr || state->tasks == ByKind<uint32_t>{}) return 0;
  return static_cast<double>(state->unsent_bytes) * slots_->size() /
         static_cast<double>(slots_->bytes() + 1);
}

double RunPlacer::SlotsQueued(WorkerId worker) const {
  return table_->LoadOwed(worker) + SlotsUnsent(worker);
}

int64_t RunPlacer::Lead(WorkerId worker) const {
  const auto lead = leads_.find(worker);
  return lead != leads_.end() ? lead->second : 0;
}

void RunPlacer::PlaceGap(SlotRange gap, bool is_new, std::vector<Stretch>& stretches) {
  const uint64_t to_share = slots_->all_stored() || in_waves_ ? 0 : BytesInPlace(*slots_, gap);
  Deal deal{
      .is_whole_stripe = in_waves_ && is_new,
      .needs_room = !is_new || !runs_fit_memory_,
      .share = std::max(DivideUp(to_share, std::max(job_workers_->Eligible().size(), 1UL)), kMiB)};
  const bool may_pause = slots_->all_stored() && !deal.is_whole_stripe;
  while (gap.size() > 0 && !(may_pause && has_paused())) {
    Stretch next = AtHome(gap, deal.needs_room);
    if (next.worker == kNobody) next.worker = FindReader(gap.begin, deal);
    if (next.worker != kNobody) {
      Give(next);
      if (next.worker != deal.previous) stretches.push_back(next);
      stretches.back().slots.end = next.slots.end;
    }
    deal.previous = next.worker;
    gap.begin = next.slots.end;
  }
  next_reader_ += DivideUp(deal.dealt, deal.share);
}

WorkerId RunPlacer::FindReader(uint32_t slot, Deal& deal) {
  const std::span<const WorkerId> readers = supply_->ReadersOf(slot);
  WorkerId worker = kNobody;
  if (!readers.empty()) {
    worker = slots_->in_place(slot) ? DealOut(slot, readers, deal)
                                    : Choose(slot, readers, deal.previous);
  }
  if (supply_->copies().has_sources()) worker = Relieve(slot, worker);
  if (worker == kNobody) return kNobody;
  if (deal.needs_room && !job_workers_->room().Has(worker, RunBytes(slot))) {
    worker = lacks_room_ ? kNobody : FindReaderWithRoom(slot, readers, deal.previous);
    lacks_room_ = worker == kNobody;
  }
  return worker;
}

// Returns the worker with a copy from the source if that should send the block, and otherwise
// `holder`, which may be kNobody. While the copy is on its way, the slot stays out of its wave. So
// the holder still gets it if it runs out of work first.
WorkerId RunPlacer::Relieve(uint32_t slot, WorkerId holder) {
  SourceCopies& copies = supply_->copies();
  if (copies.Find(slot) == nullptr) OfferCopy(slot, holder);
  const SourceCopies::Copy* const copy = copies.Find(slot);
  if (copy == nullptr) return holder;
  if (!IsAway(holder)) {
    if (!copy->is_awaited && queues_.IsClearlyQuicker(holder, copy->worker)) return holder;
    if (!copy->has_arrived &&
        (slot_load_ < kLoadWorthCopying || SlotsQueued(holder) < stripe_slots_ / 2.0))
      return holder;
  }
  if (copy->has_arrived) return copy->worker;
  if (!copies.ComesWithin(slot, stripe_slots_ + kBlocksBeforeMax)) return holder;
  if (!copy->is_awaited) queues_.Give(copy->worker, slot_load_);
  copies.Await(slot);
  return kNobody;
}

// Most stalls end sooner. The supply itself replaces a holder that is cut off, for later jobs too.
bool RunPlacer::IsAway(WorkerId holder) const {
  return holder == kNobody || (job_workers_->LateFor(holder) > kDeadAfter / 2 &&
                               !job_workers_->cut_off().contains(holder));
}

// While the job goes on without a holder, waves wait for its blocks, and the others' queues say
// nothing of their speed. Those then copy only what was lost.
bool RunPlacer::IsWorthCopying(WorkerId from, WorkerId to) const {
  const bool is_home =
      std::ranges::binary_search(slots_->homes(), to, {}, &JobBlocks::Home::worker);
  const auto sends = std::bind_front(&JobWorkers::SendsItsBlocks, job_workers_);
  return queues_.IsWorthCopying(from, to, /*has_joined=*/!is_home) &&
         (!is_home || std::ranges::all_of(slots_->homes(), sends, &JobBlocks::Home::worker));
}

// For a holder that is away, a long stretch is left to the supply, which has it read once for all
// jobs. For one that is only behind, half of what is read must be of use.
std::optional<SourceCopies::Position> RunPlacer::LocateForCopy(uint32_t slot, bool is_away) const {
  const std::optional<SourceCopies::Position> place = supply_->copies().Locate(slot);
  if (!place) return std::nullopt;
  const bool pays = is_away ? place->before + place->from_here <= 2 * kBlocksBeforeMax
                            : place->before <= place->from_here;
  return pays ? place : std::nullopt;
}

bool RunPlacer::MayBeRelieved(WorkerId holder, uint32_t slot) {
  if (!supply_->copies().has_sources() || slot_load_ < kLoadWorthCopying) return false;
  if (!queues_.has_spare()) return false;
  const WorkerId spare = FindSpareSender(slot, 1);
  return spare != kNobody && IsWorthCopying(holder, spare);
}

void RunPlacer::OfferCopy(uint32_t slot, WorkerId holder) {
  const bool is_away = IsAway(holder);
  if (is_away ? supply_->DoubtsAny({.begin = slot, .end = slot + 1})
              : !MayBeRelieved(holder, slot)) {
    return;
  }
  const std::optional<SourceCopies::Position> place = LocateForCopy(slot, is_away);
  const WorkerId spare = place ? FindSpareSender(slot, place->from_here) : kNobody;
  if (spare != kNobody && (is_away || (IsWorthCopying(holder, spare)))) {
    supply_->copies().Begin(slot, spare);
  }
}

// The one with the shortest queue, of those that may begin a copy.
WorkerId RunPlacer::FindSpareSender(uint32_t slot, uint32_t blocks) {
  if (!spare_senders_) {
    spare_senders_.emplace();
    for (const Member* worker : job_workers_->Eligible()) {
      if (job_workers_->IsOnTime(worker->id()) && !worker->drains())
        spare_senders_->emplace(queues_.WavesToSend(worker->id()), worker->id());
    }
  }
  while (!spare_senders_->empty()) {
    const auto [waves, worker] = *spare_senders_->begin();
    const bool may_begin = supply_->copies().MayBegin(worker, slot, blocks);
    if (may_begin && queues_.WavesToSend(worker) <= waves) return worker;
    spare_senders_->erase(spare_senders_->begin());
    if (may_begin) spare_senders_->emplace(queues_.WavesToSend(worker), worker);
  }
  return kNobody;
}

// Blocks left in place can be read by anyone, so they are dealt out in equal shares. In waves a
// reader's stripes follow each other in the files. Waves wait for the busiest worker, so there the
// blocks that change hands are dealt out one by one.
WorkerId RunPlacer::DealOut(uint32_t slot, std::span<const WorkerId> readers, Deal& deal) const {
  size_t turn = next_reader_ + (deal.dealt / deal.share);
  if (deal.is_whole_stripe) {
    turn = first_reader_ + ShareStart(readers.size(), in_place_before_[slot / stripe_slots_],
                                      in_place_before_.back());
  }
  deal.dealt += slots_->bytes(slot);
  const WorkerId reader = readers[turn % readers.size()];
  if (!IsBehind(reader)) return reader;
  const auto after = [&](size_t steps) { return readers[(turn + steps) % readers.size()]; };
  const WorkerId quickest =
      std::ranges::min(std::views::iota(0UL, kReadersCompared) | std::views::transform(after), {},
                       std::bind_front(&SenderQueues::WavesToSend, &queues_));
  return queues_.IsClearlyQuicker(quickest, reader, slot_load_) ? quickest : reader;
}

// A wave for a few places is too light to be worth cutting its stripes for even shares.
bool RunPlacer::FitsHome(uint32_t slot) const {
  return slot_load_ < 1 || std::cmp_less(Lead(slots_->home(slot)), slots_->bytes(slot));
}

// Nearly all blocks go to their home, and this spares asking Choose about each. Returns the first
// of these slots, or else just one and kNobody.
RunPlacer::Stretch RunPlacer::AtHome(SlotRange range, bool needs_room) {
  const JobBlocks::Home& home = slots_->HomeOf(range.begin);
  const WorkerId worker = home.worker;
  range.end = std::min({range.end, home.slots.end, range.begin + kSlotsInAStep});
  if (!thin_ && home.holds_all && FitsHome(range.begin) && job_workers_->IsSelected(worker) &&
      job_workers_->IsOnTime(worker) && !IsBehind(worker) && !supply_->DoubtsAny(range) &&
      !supply_->copies().HasAny(range) && !MayBeRelieved(worker, range.begin) &&
      (!needs_room || fleet_.membership.disks().HasRoom(worker, RunBytes(range), DiskUse::kWork))) {
    return {.slots = range, .worker = worker};
  }
  return {.slots = {.begin = range.begin, .end = range.begin + 1}, .worker = kNobody};
}

// The block's home, unless that is late or has more than its share. Then the holder with the least
// to do, since all order tasks wait for the last run.
WorkerId RunPlacer::Choose(uint32_t slot, std::span<const WorkerId> holders, WorkerId previous) {
  const WorkerId home = slots_->home(slot);
  const auto counted = static_cast<int64_t>(slots_->bytes(slot));
  const bool fits_home = FitsHome(slot);
  WorkerId holder = std::ranges::min(holders, {}, [&](WorkerId worker) {
    return std::tuple(job_workers_->Rank(worker), worker != home || !fits_home,
                      Lead(worker) - (worker == home ? counted : 0), worker != home);
  });
  if (in_waves_) {
    const WorkerId quickest = std::ranges::min(holders, {}, [this](WorkerId worker) {
      return std::tuple(job_workers_->Rank(worker), queues_.WavesToSend(worker));
    });
    if (queues_.IsClearlyQuicker(quickest, holder, slot_load_)) {
      // The shares stay as they were, or later waves would try to give the block back.
      leads_[quickest] -= counted;
      leads_[std::exchange(holder, quickest)] += counted;
    }
    // Each change of worker makes one more run.
    if (holder != home && std::ranges::count(holders, previous) > 0 && previous != home &&
        job_workers_->Rank(previous) <= job_workers_->Rank(holder) &&
        !queues_.IsClearlyQuicker(quickest, previous, slot_load_)) {
      holder = previous;
    }
  }
  if (!job_workers_->IsOutgrown(holder)) return FindSelected(holder, previous);
  const WorkerId larger = FindRoom(slot, 0, kNobody);
  return larger != kNobody ? larger : holder;
}

// A holder that gets no tasks has a neighbour read the block from it: that of the slot before, so
// that runs stay long, until it has its share or the stripe ends, and then the one with the least
// to do. In a thin job so does any holder.
WorkerId RunPlacer::FindSelected(WorkerId holder, WorkerId previous) {
  if (!job_workers_->IsEligible(holder)) return holder;
  if (job_workers_->IsSelected(holder) && !thin_) return holder;
  const auto is_neighbour = [&, host = fleet_.membership.Find(holder)->host()](WorkerId other) {
    return fleet_.membership.Find(other)->host() == host;
  };
  if (job_workers_->IsSelected(previous) && is_neighbour(previous) &&
      (in_waves_ || Lead(previous) < 0)) {
    return previous;
  }
  if (job_workers_->IsSelected(holder)) return holder;
  WorkerId best = holder;
  for (const Member* other : job_workers_->Eligible()) {
    if (is_neighbour(other->id()) && (best == holder || Lead(other->id()) < Lead(best))) {
      best = other->id();
    }
  }
  return best;
}

// It reads the block from a holder. It is the worker of the slot before, so that runs stay long, or
// the one with the least to do.
WorkerId RunPlacer::FindRoom(uint32_t slot, uint64_t run_bytes, WorkerId previous) {
  const auto fits = [&](WorkerId worker) { return job_workers_->room().Has(worker, run_bytes); };
  if (previous != kNobody && slots_->home(slot) == slots_->home(slot - 1) && fits(previous)) {
    return previous;
  }
  const JobBlocks::Holders holders = slots_->holders(slot);
  const auto cost = [&](WorkerId worker) {
    return std::tuple(job_workers_->Rank(worker), std::ranges::count(holders, worker) == 0,
                      Lead(worker));
  };
  WorkerId best = kNobody;
  for (const Member* other : job_workers_->Eligible()) {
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
    if (job_workers_->room().Has(reader, RunBytes(slot))) return reader;
  }
  return supply_->PickProbeAmong(slot, readers);
}

bool RunPlacer::HasBetterThan(WorkerId worker, SlotRange range) const {
  const auto better = [&, rank = job_workers_->Rank(worker)](WorkerId other) {
    return other != worker && job_workers_->Reachable(other) && job_workers_->Rank(other) < rank &&
           fleet_.membership.disks().HasRoom(other, RunBytes(range.begin), DiskUse::kWork);
  };
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots_->in_place(slot) ? !job_workers_->IsEligible(worker)
                               : std::ranges::any_of(slots_->holders(slot), better)) {
      return true;
    }
    const SourceCopies::Copy* const copy = supply_->copies().Find(slot);
    if (copy != nullptr || (IsAway(worker) && LocateForCopy(slot, /*is_away=*/true))) return true;
  }
  return false;
}

// A label is a little longer than a block's note of a size.
uint64_t RunPlacer::RunBytes(SlotRange range) const {
  const uint64_t bytes = slots_->bytes(range);
  return ShareStart(bytes + (bytes / 64), cells_wanted_, cells_);
}

// Without waves, what the worker has spent on the run still counts.
void RunPlacer::TakeBack(SlotRange range, WorkerId worker) {
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    const auto bytes = static_cast<int64_t>(slots_->bytes(slot));
    if (in_waves_) leads_[worker] -= bytes;
    if (!slots_->in_place(slot)) leads_[slots_->home(slot)] += bytes;
  }
}

// The slots have one home, and are all stored or all in place.
void RunPlacer::Give(const Stretch& stretch) {
  const auto [range, worker] = stretch;
  if (!in_waves_) job_workers_->room().Take(worker, RunBytes(range));
  const auto bytes = static_cast<int64_t>(slots_->bytes(range));
  leads_[worker] += bytes;
  queues_.Give(worker, slot_load_ * range.size());
  if (!slots_->in_place(range.begin)) leads_[slots_->home(range.begin)] -= bytes;
  ++steps_in_round_;
}

}  // namespace eshuf
