#include "cluster/worker/exchange/runs/outbox.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Those who lack a run lag behind once so many times the unsent bytes have been made after it.
constexpr uint64_t kPacesToLag = 3;

uint32_t SizeOf(const std::vector<CellRange>& ranges) {
  uint32_t size = 0;
  for (const CellRange range : ranges) size += range.size();
  return size;
}

void Remove(std::vector<CellRange>& ranges, CellRange gone) {
  auto next = std::ranges::upper_bound(ranges, gone.begin, {}, &CellRange::end);
  while (next != ranges.end() && next->begin < gone.end) {
    const CellRange range = *next;
    next = ranges.erase(next);
    if (gone.end < range.end) next = ranges.insert(next, {.begin = gone.end, .end = range.end});
    if (range.begin < gone.begin)
      next = ranges.insert(next, {.begin = range.begin, .end = gone.begin}) + 1;
  }
}

}  // namespace

uint64_t Outbox::Run::BytesOn(bool disk) const {
  uint64_t bytes = 0;
  for (const RunPart& part : *parts) bytes += part.on_disk == disk ? part.bytes : 0;
  return bytes;
}

uint64_t Outbox::unsent_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [slots, run] : runs_) bytes += run.is_unsent() ? run.bytes_made : 0;
  return bytes;
}

// A sender whose link stands idle goes on in any case, since those that lack its unsent runs may be
// waiting for the next one, or be gone. If nobody asks for a run, they may all just be slow.
// That is waited for once, and not again for each run in the queue.
Task<std::unique_ptr<Counted>> Outbox::AwaitPace(uint64_t bytes, uint64_t unsent_bytes_max) {
  Host& host = worker_->host;
  const Semaphore::Permit turn = co_await line_.Acquire();
  last_busy_ = host.Now();
  unsent_bytes_max_ = unsent_bytes_max;
  while (unsent_bytes() + bytes_being_made_ + (bytes / 2) > unsent_bytes_max) {
    if (pulls_ > 0 || bytes_being_made_ > 0) last_busy_ = host.Now();
    const Duration timeout = pulls_held_ > 0 ? kStatusWait : kDeadAfter;
    is_unheeded_ |= host.Now() - last_busy_ >= kDeadAfter;
    if (is_unheeded_ || host.Now() - last_busy_ >= timeout) break;
    if (unsent_bytes() + bytes_being_made_ == 0) break;
    co_await WaitAtMost(host, changed_, kReviewInterval);
  }
  co_return std::make_unique<Counted>(bytes_being_made_, bytes);
}

std::vector<SlotRange> Outbox::Movable() const {
  std::vector<SlotRange> movable;
  for (const auto& [slots, run] : runs_) {
    if (run.is_sent() && run.parts.use_count() == 1 && run.BytesOn(/*disk=*/false) > 0) {
      movable.push_back(slots);
    }
  }
  std::ranges::sort(movable, {}, [this](SlotRange slots) { return runs_.at(slots).places_lacked; });
  return movable;
}

Task<> Outbox::Pack(uint64_t bytes_wanted) {
  for (const SlotRange slots : Movable()) {
    if (room_->Has(bytes_wanted)) break;
    const auto run = runs_.find(slots);
    if (run != runs_.end() && 2 * run->second.places_lacked <= run->second.places_held) {
      co_await Thin(slots, /*to_disk=*/false);
    }
  }
}

// Runs are packed a little early, while there is still memory to pack them into. The disk gets
// first what has waited longest. Unless that is a laggard's, a new run rather waits a moment for
// room while the link has other work.
Task<RunPart> Outbox::TakeRoom(uint64_t bytes, uint64_t bytes_to_follow) {
  Host& host = worker_->host;
  const Instant deadline = host.Now() + 2 * kStatusWait;
  co_await Pack(2 * bytes);
  while (room_->CouldHave(bytes) && !room_->Has(bytes)) {
    const std::vector<SlotRange> movable = Movable();
    const auto serial = [this](SlotRange slots) { return runs_.at(slots).serial; };
    const auto oldest = std::ranges::min_element(movable, {}, serial);
    const bool lags = oldest != movable.end() &&
                      (runs_added_ - serial(*oldest)) * bytes > kPacesToLag * unsent_bytes_max_;
    if (!lags && unsent_bytes() > 0 && host.Now() < deadline) {
      co_await WaitAtMost(host, changed_, kReviewInterval / 4);
      co_await Pack(bytes);
    } else if (oldest != movable.end()) {
      co_await Thin(*oldest, /*to_disk=*/true);
    } else {
      break;
    }
  }
  BoundLeftovers();
  if (unsent_bytes_max_ > 0) {
    if (std::optional<RunPart> part = room_->TryTake(bytes)) co_return std::move(*part);
  }
  co_return co_await room_->Take(worker_->host, files_, bytes, bytes_to_follow);
}

Task<> Outbox::GiveBackMemory() {
  const auto must_go = [this](const auto& one) {
    const auto is_wanted = [this](const RunPart& part) { return room_->MustGiveBack(part); };
    return one.second.parts && std::ranges::any_of(*one.second.parts, is_wanted);
  };
  for (auto run = std::ranges::find_if(runs_, must_go); run != runs_.end();
       run = std::ranges::find_if(runs_, must_go)) {
    co_await Thin(run->first, /*to_disk=*/true);
  }
}

// Keeps only the places that are lacked. A run stays as it is if memory has no room for those, and
// is given up if the disk has none.
Task<> Outbox::Thin(SlotRange slots, bool to_disk) {
  const std::shared_ptr<KeptRun> before = runs_.at(slots).parts;
  const std::vector<CellRange> places = runs_.at(slots).lacked;
  if (!before) co_return;
  const CellFilter filter(places, cells_);
  auto after = std::make_shared<KeptRun>();
  bool failed = false;
  for (const RunPart& part : *before) {
    if (part.on_disk) {
      after->push_back(part);
      continue;
    }
    const uint64_t bytes = BytesOfPlaces(part, places);
    std::optional<RunPart> copy = to_disk ? std::nullopt : room_->TryTake(bytes);
    if (!to_disk && !copy) co_return;
    if (to_disk) {
      Result<RunPart> file = co_await Try(room_->TakeFile(worker_->host, files_, bytes));
      if (failed = !file.ok(); failed) break;
      copy = std::move(file.value());
      worker_->counters.bytes_spilled += bytes;
    }
    copy->places = filter;
    const RunPart& to = after->emplace_back(std::move(*copy));
    const Result<> copied =
        co_await Try(worker_->host.Offload([&] { CopyPlaces(part, places, cells_, to); }));
    if (failed = !copied.ok(); failed) break;
  }
  const auto run = runs_.find(slots);
  if (run == runs_.end() || run->second.parts != before) co_return;
  run->second.parts = failed ? nullptr : std::move(after);
  run->second.places_held = SizeOf(places);
}

// Receivers that are so far behind get their pieces when the waves open again.
void Outbox::BoundLeftovers() {
  std::vector<Run*> on_disk;
  uint64_t bytes = 0;
  for (auto& [slots, run] : runs_) {
    if (!run.is_sent() || run.BytesOn(/*disk=*/true) == 0) continue;
    on_disk.push_back(&run);
    bytes += run.BytesOn(/*disk=*/true);
  }
  std::ranges::sort(on_disk, {}, &Run::serial);
  const uint64_t bound =
      std::max(worker_->memory.DiskReserveBytes(worker_->counters.disk_space.total_bytes),
               unsent_bytes_max_);
  for (auto oldest = on_disk.begin(); bytes > bound; ++oldest) {
    bytes -= (*oldest)->BytesOn(/*disk=*/true);
    GiveUp(**oldest);
  }
}

void Outbox::GiveUp(Run& run) {
  std::shared_ptr<KeptRun> parts = std::move(run.parts);
  if (parts && worker_->counters.disk_space.in_memory) room_->TakeBack(files_, std::move(parts));
}

void Outbox::Add(SlotRange slots, NewRun run) {
  const uint32_t places = SizeOf(run.places);
  Run& added = runs_[slots] = {.parts = std::make_shared<KeptRun>(std::move(run.parts)),
                               .lacked = std::move(run.places),
                               .places_made = places,
                               .places_held = places,
                               .places_lacked = places,
                               .serial = runs_added_++,
                               .appearances = std::move(run.appearances),
                               .is_acknowledged = run.is_acknowledged,
                               .is_paced = run.is_paced};
  added.bytes_made = added.BytesOn(/*disk=*/true) + added.BytesOn(/*disk=*/false);
  changed_.NotifyAll();
}

void Outbox::Drop(SlotRange slots) {
  if (auto run = runs_.extract(slots)) GiveUp(run.mapped());
  changed_.NotifyAll();
}

pb::PullReply::Run Outbox::StateOf(SlotRange slots, CellRange places) const {
  const auto run = runs_.find(slots);
  if (run == runs_.end()) return pb::PullReply::COMING;
  const bool holds = run->second.parts && Holds(*run->second.parts, places);
  return holds ? pb::PullReply::READY : pb::PullReply::LACKS_PLACES;
}

void Outbox::Acknowledge(SlotRange slots, CellRange places) {
  last_busy_ = worker_->host.Now();
  is_unheeded_ = false;
  const auto found = runs_.find(slots);
  if (found == runs_.end() || !found->second.is_acknowledged) return;
  Run& run = found->second;
  const bool was_unsent = run.is_unsent();
  Remove(run.lacked, places);
  run.places_lacked = SizeOf(run.lacked);
  if (run.lacked.empty()) GiveUp(run);
  if (was_unsent && !run.is_unsent()) changed_.NotifyAll();
}

}  // namespace eshuf
