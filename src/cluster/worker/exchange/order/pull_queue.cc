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
      slots_lacked_(std::max(waves_->count(), 1U)) {
  const uint64_t stripe = job.has_waves() ? waves_->stripe_slots() : job.slots();
  for (uint64_t slot = 0; slot < have_.size(); slot += stripe) {
    slots_lacked_[WaveOf(*waves_, slot)] += std::min(stripe, have_.size() - slot);
  }
}

size_t PullQueue::SlotsReceived(SlotRange run) const {
  return std::count(have_.begin() + run.begin, have_.begin() + run.end, true);
}

std::vector<SlotRange> PullQueue::RunsWanted(uint32_t lot) const {
  std::vector<SlotRange> wanted;
  for (const SlotRange run : list_->runs(lot)) {
    if (!have_[run.begin]) wanted.push_back(run);
  }
  return wanted;
}

uint32_t PullQueue::WaveOfLot(uint32_t lot) const {
  return WaveOf(*waves_, list_->runs(lot).front().begin);
}

void PullQueue::NoteReceived(SlotRange run) {
  CHECK(SlotsReceived(run) == 0);
  std::fill_n(have_.begin() + run.begin, run.size(), true);
  slots_received_ += run.size();
  slots_lacked_[WaveOf(*waves_, run.begin)] -= run.size();
}

bool PullQueue::FollowList() {
  lots_.clear();
  begun_.clear();
  for (uint32_t lot = 0; slots_received_ > 0 && lot < list_->lots().end; ++lot) {
    for (const SlotRange run : list_->runs(lot)) {
      if (SlotsReceived(run) % run.size() != 0) return false;
    }
  }
  return true;
}

bool PullQueue::IsReady(uint32_t wave) const { return std::ranges::count(ready_, wave) > 0; }

void PullQueue::SetReady(std::span<const uint32_t> waves) {
  ready_.assign(waves.begin(), waves.end());
  if (std::erase_if(begun_, [this](uint32_t wave) { return !IsReady(wave); }) == 0) return;
  std::erase_if(lots_, [this](uint32_t lot) { return !IsReady(WaveOfLot(lot)); });
}

bool PullQueue::BeginNextWave() {
  const auto is_new = [this](uint32_t wave) { return std::ranges::count(begun_, wave) == 0; };
  const auto wave = std::ranges::find_if(ready_, is_new);
  if (wave == ready_.end()) return false;
  begun_.push_back(*wave);
  const LotRange lots = list_->LotsOf(*wave);
  for (uint32_t lot = lots.begin; lot < lots.end; ++lot) lots_.push_back(lot);
  std::ranges::sort(lots_.end() - lots.size(), lots_.end(), {},
                    [this](uint32_t lot) { return list_->id(lot) * rotation_; });
  return true;
}

std::optional<uint32_t> PullQueue::TakeLot(const std::function<bool(uint32_t)>& free) {
  ptrdiff_t passed = 0;
  do {
    if (const auto found = std::find_if(lots_.begin() + passed, lots_.end(), std::cref(free));
        found != lots_.end()) {
      const uint32_t lot = *found;
      lots_.erase(found);
      return lot;
    }
    passed = std::ssize(lots_);
  } while (BeginNextWave());
  return std::nullopt;
}

}  // namespace eshuf
