#include "cluster/coordinator/driver/run_table.h"

#include <algorithm>
#include <span>
#include <utility>

#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr uint8_t kMovesCounted = 8;

}  // namespace

RunTable::RunTable(uint32_t slots, pb::Waves waves)
    : layout_(std::move(waves)), size_(slots), slots_(slots + 1) {
  for (uint32_t wave = 0; wave < std::max(layout_.count(), 1U); ++wave) {
    waves_.push_back({.slots = SlotsInWave(layout_, slots, wave)});
  }
}

RunTable::Wave& RunTable::WaveWith(SlotRange range) { return waves_[WaveOf(layout_, range.begin)]; }

void RunTable::Open(uint32_t wave) {
  CHECK(!std::exchange(waves_[wave].open, true));
  slots_open_ += waves_[wave].slots;
}

std::vector<PlannedRun> RunTable::Close(uint32_t wave) {
  CHECK(std::exchange(waves_[wave].open, false));
  slots_open_ -= waves_[wave].slots;
  std::vector<PlannedRun> runs = RunsOf(wave);
  for (const PlannedRun& run : runs) Remove(run);
  return runs;
}

void RunTable::ForgetBorders(uint32_t wave) {
  for (const SlotRange stripe : StripesOf(layout_, size_, wave)) {
    for (uint32_t slot = stripe.begin + 1; slot < stripe.end; ++slot)
      slots_[slot].is_border = false;
    for (Slot& slot : std::span(slots_).subspan(stripe.begin, stripe.size())) slot.was_made = false;
  }
}

bool RunTable::Add(const PlannedRun& run) {
  const SlotRange range = run.slots;
  if (!IsInOneStripe(layout_, size_, range) || !WaveWith(range).open) return false;
  const std::span<Slot> slots = std::span(slots_).subspan(range.begin, range.size());
  if (std::ranges::any_of(slots, [](Slot slot) { return slot.is_placed; })) return false;
  for (Slot& slot : slots) slot.is_placed = true;
  slots_[range.begin].is_border = slots_[range.end].is_border = true;
  runs_[range.begin] = run;
  slots_placed_ += range.size();
  WaveWith(range).slots_placed += range.size();
  WaveWith(range).list_holds = false;
  Queue& queue = queues_[run.worker];
  queue.load_owed += run.load;
  if (run.done) {
    Finish(range);
  } else {
    queue.runs.push_back(range);
    queue.bytes += run.bytes;
  }
  return true;
}

std::optional<SlotRange> RunTable::TakeNext(WorkerId worker) {
  Queue& queue = queues_[worker];
  if (queue.runs.empty()) return std::nullopt;
  const SlotRange range = queue.runs.front();
  queue.runs.erase(queue.runs.begin());
  queue.bytes -= runs_.at(range.begin).bytes;
  return range;
}

uint64_t RunTable::BytesQueued(WorkerId worker) const {
  const auto queue = queues_.find(worker);
  return queue != queues_.end() ? queue->second.bytes : 0;
}

double RunTable::LoadOwed(WorkerId worker) const {
  const auto queue = queues_.find(worker);
  return queue != queues_.end() ? queue->second.load_owed : 0;
}

double RunTable::LoadMade(WorkerId worker) const {
  const auto queue = queues_.find(worker);
  return queue != queues_.end() ? queue->second.load_made : 0;
}

std::optional<WorkerId> RunTable::Redo(SlotRange range) {
  PlannedRun& run = runs_.at(range.begin);
  if (!std::exchange(run.done, false)) return std::nullopt;
  WaveWith(range).slots_missing += range.size();
  slots_done_ -= range.size();
  Queue& queue = queues_.at(run.worker);
  queue.runs.insert(queue.runs.begin(), range);
  queue.bytes += run.bytes;
  queue.load_owed += run.load;
  return run.worker;
}

void RunTable::Finish(SlotRange range) {
  PlannedRun& run = runs_.at(range.begin);
  run.done = true;
  ever_made_ = true;
  for (Slot& slot : std::span(slots_).subspan(range.begin, range.size())) slot.was_made = true;
  Queue& queue = queues_.at(run.worker);
  queue.load_owed -= run.load;
  queue.load_made += run.load;
  WaveWith(range).slots_missing -= range.size();
  slots_done_ += range.size();
}

void RunTable::Remove(PlannedRun run) {
  const SlotRange range = run.slots;
  Wave& wave = WaveWith(range);
  if (run.done) {
    wave.slots_missing += range.size();
    slots_done_ -= range.size();
  } else {
    Queue& queue = queues_.at(run.worker);
    queue.load_owed -= run.load;
    if (std::erase(queue.runs, range) > 0) queue.bytes -= run.bytes;
  }
  for (uint32_t slot = range.begin; slot < range.end; ++slot) slots_[slot].is_placed = false;
  runs_.erase(range.begin);
  slots_placed_ -= range.size();
  wave.slots_placed -= range.size();
  wave.list_holds = false;
}

WorkerId RunTable::Drop(SlotRange range) {
  const PlannedRun run = runs_.at(range.begin);
  Remove(run);
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots_[slot].moves < kMovesCounted) ++slots_[slot].moves;
  }
  return run.worker;
}

bool RunTable::Has(SlotRange run) const {
  const auto found = runs_.find(run.begin);
  return found != runs_.end() && found->second.slots == run;
}

std::vector<PlannedRun> RunTable::RunsOf(uint32_t wave) const {
  std::vector<PlannedRun> runs;
  for (const SlotRange stripe : StripesOf(layout_, size_, wave)) {
    for (uint32_t slot = stripe.begin; slot < stripe.end;) {
      slot = slots_[slot].is_placed ? runs.emplace_back(runs_.at(slot)).slots.end : slot + 1;
    }
  }
  return runs;
}

std::vector<SlotRange> RunTable::Gaps(uint32_t wave) const {
  std::vector<SlotRange> gaps;
  if (waves_[wave].slots_placed == waves_[wave].slots) return gaps;
  for (const SlotRange stripe : StripesOf(layout_, size_, wave)) {
    for (uint32_t slot = stripe.begin; slot < stripe.end; ++slot) {
      if (slots_[slot].is_placed) continue;
      if (slot == stripe.begin || slots_[slot - 1].is_placed) gaps.push_back({.begin = slot});
      gaps.back().end = slot + 1;
    }
  }
  return gaps;
}

}  // namespace eshuf
