#include "cluster/coordinator/driver/run_table.h"

#include <algorithm>
#include <iterator>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr uint8_t kMovesCounted = 8;
constexpr uint32_t kListsWhileStreaming = 32;

}  // namespace

bool RunTable::Add(SlotRange range, const PlannedRun& run) {
  if (Gaps(range) != std::vector{range}) return false;
  runs_[range] = run;
  is_border_[range.begin] = is_border_[range.end] = true;
  slots_placed_ += range.size();
  if (run.done) {
    slots_done_ += range.size();
  } else {
    queues_[run.worker].ranges.push_back(range);
    queues_[run.worker].bytes += run.bytes;
  }
  return true;
}

std::optional<SlotRange> RunTable::TakeNext(WorkerId worker) {
  Queue& queue = queues_[worker];
  if (queue.ranges.empty()) return std::nullopt;
  const SlotRange range = queue.ranges.front();
  queue.ranges.pop_front();
  queue.bytes -= runs_.at(range).bytes;
  return range;
}

uint64_t RunTable::BytesQueued(WorkerId worker) const {
  return queues_.contains(worker) ? queues_.at(worker).bytes : 0;
}

void RunTable::Finish(SlotRange range) {
  runs_.at(range).done = true;
  slots_done_ += range.size();
}

WorkerId RunTable::Drop(SlotRange range) {
  const PlannedRun run = runs_.extract(range).mapped();
  slots_placed_ -= range.size();
  if (run.done) slots_done_ -= range.size();
  if (Queue& queue = queues_[run.worker]; std::erase(queue.ranges, range) > 0) {
    queue.bytes -= run.bytes;
  }
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    moves_[slot] = std::min<uint8_t>(moves_[slot] + 1, kMovesCounted);
  }
  slots_listed_ = std::min(slots_listed_, slots_done_);
  list_holds_ = false;
  return run.worker;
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

bool RunTable::IsListDue(bool streams) const {
  if (complete()) return !list_holds_ || slots_listed_ != slots_done_;
  return streams && slots_done_ >= slots_listed_ + DivideUp(moves_.size(), kListsWhileStreaming);
}

std::map<WorkerId, std::vector<SlotRange>> RunTable::MakeList() {
  std::map<WorkerId, std::vector<SlotRange>> list;
  for (const auto& [range, run] : runs_) {
    if (run.done) list[run.worker].push_back(range);
  }
  list_holds_ = ever_listed_ = true;
  slots_listed_ = slots_done_;
  return list;
}

}  // namespace eshuf
