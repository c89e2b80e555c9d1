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
  for (uint32_t wave = 0; wave < slots_lacked_.size(); ++wave) {
    slots_lacked_[wave] = SlotsInWave(*waves_, job.slots(), wave);
  }
}

size_t PullQueue::SlotsReceived(SlotRange run) const {
  return std::count(have_.begin() + run.begin, have_.begin() + run.end, true);
}

std::vector<SlotRange> PullQueue::RunsWanted(Lot lot) const {
  std::vector<SlotRange> wanted;
  for (const SlotRange run : list_->runs(lot)) {
    if (!have_[run.begin]) wanted.push_back(run);
  }
  return wanted;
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
  return std::ranges::any_of(list_->LotsOf(wave), [&](Lot lot) {
    return std::ranges::any_of(list_->runs(lot), is_partial);
  });
}

bool PullQueue::FollowList() {
  const auto is_outdated = [this](const auto& one) {
    return list_->VersionOf(one.first) != one.second;
  };
  if (std::erase_if(begun_, is_outdated) > 0) {
    EraseLots([this](Lot lot) { return !begun_.contains(lot.wave); });
  }
  return std::ranges::none_of(list_->listed(), [this](uint32_t wave) {
    return !begun_.contains(wave) && HasPartOfARun(wave);
  });
}

bool PullQueue::BeginNextWave() {
  const auto is_new = [this](uint32_t wave) { return !begun_.contains(wave); };
  const auto wave = std::ranges::find_if(list_->listed(), is_new);
  if (wave == list_->listed().end()) return false;
  begun_[*wave] = list_->VersionOf(*wave);
  if (!Lacks(*wave)) return true;
  std::vector<Lot> lots = list_->LotsOf(*wave);
  std::ranges::sort(lots, {}, [this](Lot lot) { return list_->id(lot) * rotation_; });
  lots_.insert(lots_.end(), lots.begin(), lots.end());
  return true;
}

void PullQueue::PutAllBack() {
  begun_.clear();
  lots_.clear();
  passed_over_.clear();
}

std::optional<Lot> PullQueue::TakeLot(const std::function<bool(Lot)>& free) {
  do {
    while (!lots_.empty()) {
      const Lot lot = lots_.front();
      lots_.pop_front();
      if (free(lot)) return lot;
      passed_over_[list_->id(lot)].push_back(lot);
    }
  } while (BeginNextWave());
  return std::nullopt;
}

void PullQueue::Release(WorkerId source) {
  if (const auto lots = passed_over_.extract(source)) {
    lots_.insert(lots_.begin(), lots.mapped().begin(), lots.mapped().end());
  }
}

void PullQueue::SetAside(uint32_t wave) {
  EraseLots([wave](Lot lot) { return lot.wave == wave; });
}

void PullQueue::EraseLots(const std::function<bool(Lot)>& unwanted) {
  std::erase_if(lots_, std::cref(unwanted));
  for (auto& [source, lots] : passed_over_) std::erase_if(lots, std::cref(unwanted));
}

}  // namespace eshuf
