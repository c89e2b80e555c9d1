#include "cluster/coordinator/driver/run_table.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr uint8_t kMovesCounted = 8;

}  // namespace

RunTable::RunTable(uint32_t slots, pb::Waves waves)
    : layout_(std::move(waves)),
      waves_(std::max(layout_.count(), 1U)),
      moves_(slots),
      is_border_(slots + 1) {
  if (layout_.count() == 0) {
    waves_.front() = {.slots = slots, .slots_missing = slots, .open = true};
    slots_open_ = slots;
    return;
  }
  for (uint32_t slot = 0; slot < slots; slot += layout_.stripe_slots()) {
    Wave& wave = waves_[WaveOf(layout_, slot)];
    wave.slots_missing = wave.slots += std::min(layout_.stripe_slots(), slots - slot);
    is_border_[slot] = true;
  }
}

RunTable::Wave& RunTable::WaveWith(SlotRange range) { return waves_[WaveOf(layout_, range.begin)]; }

bool RunTable::Add(SlotRange range, const PlannedRun& run) {
  if (Gaps(range) != std::vector{range}) return false;
  runs_[range] = run;
  shares_[run.worker].runs.insert(range);
  is_border_[range.begin] = is_border_[range.end] = true;
  slots_placed_ += range.size();
  list_holds_ = false;
  if (run.done) {
    Finish(range);
  } else if (WaveWith(range).open) {
    Queue(range, run);
  }
  return true;
}

void RunTable::Queue(SlotRange range, const PlannedRun& run) {
  Share& share = shares_.at(run.worker);
  share.queue.push_back(range);
  share.bytes_queued += run.bytes;
}

std::optional<SlotRange> RunTable::TakeNext(WorkerId worker) {
  Share& share = shares_[worker];
  if (share.queue.empty()) return std::nullopt;
  const SlotRange range = share.queue.front();
  share.queue.pop_front();
  share.bytes_queued -= runs_.at(range).bytes;
  return range;
}

uint64_t RunTable::BytesQueued(WorkerId worker) const {
  const auto share = shares_.find(worker);
  return share != shares_.end() ? share->second.bytes_queued : 0;
}

void RunTable::Finish(SlotRange range) {
  CHECK(WaveWith(range).open);
  runs_.at(range).done = true;
  WaveWith(range).slots_missing -= range.size();
  slots_done_ += range.size();
}

void RunTable::Undo(SlotRange range, PlannedRun& run) {
  if (std::exchange(run.done, false)) {
    WaveWith(range).slots_missing += range.size();
    slots_done_ -= range.size();
  } else if (Share& share = shares_.at(run.worker); std::erase(share.queue, range) > 0) {
    share.bytes_queued -= run.bytes;
  }
}

WorkerId RunTable::Drop(SlotRange range) {
  PlannedRun run = runs_.extract(range).mapped();
  Undo(range, run);
  shares_.at(run.worker).runs.erase(range);
  slots_placed_ -= range.size();
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    moves_[slot] = std::min<uint8_t>(moves_[slot] + 1, kMovesCounted);
  }
  list_holds_ = false;
  return run.worker;
}

std::vector<std::pair<SlotRange, WorkerId>> RunTable::ForRunsOf(uint32_t wave, const auto& change) {
  std::vector<std::pair<SlotRange, WorkerId>> changed;
  const uint32_t width = layout_.stripe_slots();
  for (uint32_t slot = wave * width; slot < moves_.size(); slot += layout_.count() * width) {
    for (auto run = runs_.lower_bound({.begin = slot});
         run != runs_.end() && run->first.begin < slot + width; ++run) {
      change(run->first, run->second);
      changed.emplace_back(run->first, run->second.worker);
    }
  }
  return changed;
}

std::vector<std::pair<SlotRange, WorkerId>> RunTable::Open(uint32_t wave) {
  CHECK(!std::exchange(waves_[wave].open, true));
  slots_open_ += waves_[wave].slots;
  return ForRunsOf(wave, [this](SlotRange range, const PlannedRun& run) { Queue(range, run); });
}

std::vector<std::pair<SlotRange, WorkerId>> RunTable::Close(uint32_t wave) {
  CHECK(std::exchange(waves_[wave].open, false));
  slots_open_ -= waves_[wave].slots;
  return ForRunsOf(wave, [this](SlotRange range, PlannedRun& run) { Undo(range, run); });
}

std::vector<SlotRange> RunTable::Gaps(SlotRange within) const {
  std::vector<SlotRange> gaps;
  auto run = runs_.lower_bound({.begin = within.begin, .end = 0});
  if (run != runs_.begin()) --run;
  for (; run != runs_.end() && run->first.begin < within.end; ++run) {
    if (run->first.begin > within.begin) {
      gaps.push_back({.begin = within.begin, .end = run->first.begin});
    }
    within.begin = std::max(within.begin, run->first.end);
  }
  if (within.begin < within.end) gaps.push_back(within);
  return gaps;
}

}  // namespace eshuf
