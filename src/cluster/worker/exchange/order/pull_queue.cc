#include "cluster/worker/exchange/order/pull_queue.h"

#include <algorithm>

#include "cluster/protocol/waves.h"
#include "runtime/base/error.h"

namespace eshuf {

PullQueue::PullQueue(const pb::ExchangeJob& job, const SourceList& list, uint64_t dice)
    : waves_(&job.waves()),
      list_(&list),
      rotation_(dice | 1),
      have_(job.slots()),
      asked_(job.slots()),
      slots_lacked_(std::max(waves_->count(), 1U)) {
  for (uint32_t wave = 0; wave < slots_lacked_.size(); ++wave) {
    slots_lacked_[wave] = SlotsInWave(*waves_, job.slots(), wave);
  }
}

size_t PullQueue::SlotsReceived(SlotRange run) const {
  return std::count(have_.begin() + run.begin, have_.begin() + run.end, true);
}

std::vector<SlotRange> PullQueue::RunsWanted(uint32_t source, const Fits& fits) const {
  std::vector<SlotRange> wanted;
  uint32_t slots = 0;
  for (const uint32_t wave : list_->listed()) {
    if (!Lacks(wave) || set_aside_.contains(wave)) continue;
    for (const SlotRange run : list_->RunsOf(wave, source)) {
      if (have_[run.begin] || asked_[run.begin]) continue;
      if (!wanted.empty() && !fits(wanted.size(), slots, run)) return wanted;
      wanted.push_back(run);
      slots += run.size();
    }
  }
  return wanted;
}

void PullQueue::SetAsked(SlotRange run, bool asked) {
  std::fill_n(asked_.begin() + run.begin, run.size(), asked);
}

void PullQueue::NoteReceived(SlotRange run) {
  CHECK(SlotsReceived(run) == 0);
  std::fill_n(have_.begin() + run.begin, run.size(), true);
  slots_received_ += run.size();
  slots_lacked_[WaveOf(*waves_, run.begin)] -= run.size();
}

bool PullQueue::HasPartOfARun(uint32_t wave) const {
  if (!Lacks(wave) || slots_lacked_[wave] == SlotsInWave(*waves_, have_.size(), wave)) return false;
  const auto is_partial = [this](SlotRange run) { return SlotsReceived(run) % run.size() != 0; };
  return std::ranges::any_of(list_->RunsOf(wave), is_partial);
}

bool PullQueue::FollowList() {
  const auto is_outdated = [this](const auto& one) {
    return list_->VersionOf(one.first) != one.second;
  };
  std::erase_if(lined_up_, is_outdated);
  std::erase_if(set_aside_, is_outdated);
  for (const uint32_t wave : list_->listed()) {
    if (!Lacks(wave) || lined_up_.contains(wave)) continue;
    if (HasPartOfARun(wave)) return false;
    lined_up_[wave] = list_->VersionOf(wave);
    const ptrdiff_t before = std::ssize(line_);
    for (const uint32_t source : list_->SourcesOf(wave)) LineUp(source);
    std::ranges::sort(line_.begin() + before, line_.end(), {},
                      [this](uint32_t source) { return list_->id(source) * rotation_; });
  }
  return true;
}

void PullQueue::LineUp(uint32_t source) {
  is_in_line_.resize(std::max<size_t>(is_in_line_.size(), source + 1));
  if (is_in_line_[source]) return;
  is_in_line_[source] = true;
  line_.push_back(source);
}

// A new driver may have fewer sources.
std::optional<uint32_t> PullQueue::TakeSource(const std::function<bool(uint32_t)>& free) {
  for (size_t left = line_.size(); left > 0; --left) {
    const uint32_t source = line_.front();
    line_.pop_front();
    is_in_line_[source] = false;
    if (source >= list_->sources()) continue;
    if (free(source)) return source;
    LineUp(source);
  }
  return std::nullopt;
}

void PullQueue::PutAllBack() {
  asked_.assign(asked_.size(), false);
  lined_up_.clear();
  set_aside_.clear();
}

}  // namespace eshuf
