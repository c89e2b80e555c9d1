#include "cluster/coordinator/driver/source_copies.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "cluster/coordinator/replicas/held_blobs.h"

namespace eshuf {
namespace {

// Copies leave a disk room for so many even shares of the job's segments.
constexpr uint64_t kSharesKeptFree = 3;

}  // namespace

SourceCopies::SourceCopies(Fleet fleet, JobWorkers& job_workers, const JobBlocks& slots,
                           CacheSources sources)
    : fleet_(fleet), job_workers_(&job_workers), slots_(&slots), calls_(fleet.host) {
  if (std::ranges::count(sources, nullptr) == std::ssize(sources)) return;
  for (std::shared_ptr<CacheSource>& source : sources) {
    const Source::State state = source ? Source::kUnused : Source::kRefused;
    sources_.push_back({.source = std::move(source), .state = state});
  }
}

std::optional<SourceCopies::Position> SourceCopies::Locate(uint32_t slot) {
  if (!has_sources()) return std::nullopt;
  Source& source = sources_[slots_->dataset(slot)];
  if (source.state == Source::kUnused) {
    source.state = Source::kBeingIndexed;
    calls_.Spawn(Index(source));
  }
  if (source.state != Source::kReady) return std::nullopt;
  const uint32_t block = slots_->index(slot);
  const std::optional<CacheSource::Blocks> stretch = source.source->StretchOf(block);
  if (!stretch) return std::nullopt;
  return Position{.before = block - stretch->begin, .from_here = stretch->end - block};
}

Task<> SourceCopies::Index(Source& source) {
  const Result<> indexed = co_await Try(source.source->Index());
  source.state = indexed.ok() ? Source::kReady : Source::kRefused;
}

// A worker reads about one stretch for each core. One more is ready when a core is.
bool SourceCopies::MayBegin(WorkerId worker, uint32_t slot, uint32_t blocks) const {
  const Member& member = *fleet_.membership.Find(worker);
  const auto found = readers_.find(worker);
  const Reader reader = found != readers_.end() ? found->second : Reader();
  const uint64_t share = slots_->bytes() / std::max(job_workers_->Eligible().size(), 1UL);
  const uint64_t bytes = (blocks * slots_->blob_bytes(slot)) + (kSharesKeptFree * share);
  return !reader.has_failed && reader.under_way <= member.heartbeat.cores() &&
         !member.disk_fails() && fleet_.membership.disks().HasRoom(worker, bytes, DiskUse::kStore);
}

// The blocks of a stretch have consecutive slots as long as they have one home.
void SourceCopies::Begin(uint32_t slot, WorkerId worker) {
  const uint32_t dataset = slots_->dataset(slot);
  const uint32_t end = slots_->index(slot) + Locate(slot).value_or(Position()).from_here;
  const auto goes_on_at = [&](uint32_t next) {
    return next < slots_->size() && slots_->dataset(next) == dataset && slots_->index(next) < end &&
           slots_->index(next) - slots_->index(next - 1) <= 1 && Find(next) == nullptr;
  };
  SlotRange slots{.begin = slot, .end = slot + 1};
  while (goes_on_at(slots.end)) ++slots.end;
  Forget(slots);
  auto next_block = std::make_shared<uint32_t>(slots_->index(slot) - Locate(slot)->before);
  for (; slot < slots.end; ++slot) {
    copies_[slot] = {.copy = {.worker = worker}, .next_block = next_block};
    if (slot == slots_->FirstOfItsBlock(slot))
      fleet_.membership.disks().Charge(worker, slots_->blob_bytes(slot));
  }
  ++readers_[worker].under_way;
  calls_.Spawn(Read(slots, worker, std::move(next_block)));
}

Task<> SourceCopies::Read(SlotRange slots, WorkerId worker, std::shared_ptr<uint32_t> next_block) {
  const Member& member = *fleet_.membership.Find(worker);
  Source& source = sources_[slots_->dataset(slots.begin)];
  const CacheSource::Blocks blocks{.begin = slots_->index(slots.begin),
                                   .end = slots_->index(slots.end - 1) + 1};
  const auto own_entry = [&](uint32_t slot) {
    const auto entry = copies_.find(slot);
    return entry != copies_.end() && entry->second.next_block == next_block ? &entry->second
                                                                            : nullptr;
  };
  const std::function<void(uint32_t)> on_stored = [&](uint32_t block) {
    *next_block = block + 1;
    for (; slots.size() > 0 && slots_->index(slots.begin) <= block; ++slots.begin) {
      Entry* const entry = own_entry(slots.begin);
      if (entry == nullptr) continue;
      StopAwaiting(entry->copy);
      *entry = {.copy = {.worker = worker, .has_arrived = true}};
    }
  };
  const Result<> read =
      co_await Try(Race(fleet_.host, source.source->Copy(blocks, member, on_stored),
                        ThrowOnceMissed(fleet_, member)));
  --readers_[worker].under_way;
  for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
    if (own_entry(slot) != nullptr) Forget({.begin = slot, .end = slot + 1});
  }
  if (read.ok() || !member.live) co_return;
  if (read.Is(ErrorKind::kInvalid) || read.Is(ErrorKind::kConflict))
    source.state = Source::kRefused;
  if (std::exchange(readers_[worker].has_failed, true)) co_return;
  fleet_.host.Log("source_not_copied", "{} leaves a cache's blocks to their holders: {}",
                  member.name(), read.error().what());
}

const SourceCopies::Copy* SourceCopies::Find(uint32_t slot) const {
  const auto entry = copies_.find(slot);
  if (entry == copies_.end()) return nullptr;
  const Copy& copy = entry->second.copy;
  return job_workers_->Reachable(copy.worker) && !job_workers_->IsLate(copy.worker) ? &copy
                                                                                    : nullptr;
}

bool SourceCopies::HasAny(SlotRange slots) const {
  return !copies_.empty() &&
         std::ranges::any_of(std::views::iota(slots.begin, slots.end),
                             [this](uint32_t slot) { return copies_.contains(slot); });
}

bool SourceCopies::ComesWithin(uint32_t slot, uint32_t blocks) const {
  return slots_->index(slot) - *copies_.at(slot).next_block <= blocks;
}

void SourceCopies::Await(uint32_t slot) {
  Copy& copy = copies_.at(slot).copy;
  if (std::exchange(copy.is_awaited, true)) return;
  ++readers_[copy.worker].slots_awaited;
  ++slots_awaited_;
}

void SourceCopies::StopAwaiting(Copy& copy) {
  if (!std::exchange(copy.is_awaited, false)) return;
  --readers_[copy.worker].slots_awaited;
  --slots_awaited_;
}

uint32_t SourceCopies::SlotsAwaitedOf(WorkerId worker) const {
  const auto reader = readers_.find(worker);
  return reader != readers_.end() ? reader->second.slots_awaited : 0;
}

void SourceCopies::Forget(SlotRange slots) {
  for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
    const auto entry = copies_.find(slot);
    if (entry == copies_.end()) continue;
    StopAwaiting(entry->second.copy);
    copies_.erase(entry);
  }
}

}  // namespace eshuf
