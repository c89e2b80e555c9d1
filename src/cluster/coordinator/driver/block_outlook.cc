#include "cluster/coordinator/driver/block_outlook.h"

#include <algorithm>
#include <utility>

namespace eshuf {
namespace {

constexpr uint32_t kSlotsInARound = 50'000;

}  // namespace

BlockOutlook::BlockOutlook(const Membership& membership, const JobWorkers& job_workers,
                           const JobBlocks& slots, BlockSupply& supply)
    : membership_(&membership),
      job_workers_(&job_workers),
      slots_(&slots),
      supply_(&supply),
      within_reach_(WithinReach()) {}

std::vector<WorkerId> BlockOutlook::WithinReach() const {
  std::vector<WorkerId> workers;
  for (const auto& [id, member] : membership_->members()) {
    if (job_workers_->Reachable(id)) workers.push_back(id);
  }
  return workers;
}

void BlockOutlook::Review() {
  const std::vector<WorkerId> before = std::exchange(within_reach_, WithinReach());
  if (!std::ranges::includes(within_reach_, before)) next_ = 0;
}

void BlockOutlook::Watch(SlotRange slots) {
  for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
    if (!slots_->in_place(slot)) supply_->ReadersOf(slot);
  }
}

void BlockOutlook::Ask() {
  for (uint32_t asked = 0; is_looking() && asked < kSlotsInARound; ++asked) {
    const JobBlocks::Home& home = slots_->HomeOf(next_);
    if (home.bytes == 0 || (home.holds_all && job_workers_->Reachable(home.worker))) {
      next_ = home.slots.end;
      continue;
    }
    if (!slots_->in_place(next_)) supply_->ReadersOf(next_);
    ++next_;
  }
}

}  // namespace eshuf
