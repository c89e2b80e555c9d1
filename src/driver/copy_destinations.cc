#include "driver/copy_destinations.h"

namespace eshuf {

void CopyDestinations::Rebuild() {
  by_load_.clear();
  places_.clear();
  for (const Member* worker : crew_->Takers()) {
    places_[worker->id()] = by_load_.emplace(LoadOf(worker->id()), worker);
  }
}

void CopyDestinations::LoadChanged(uint64_t worker) {
  const auto place = places_.find(worker);
  if (place == places_.end()) return;
  auto entry = by_load_.extract(place->second);
  entry.key() = LoadOf(worker);
  place->second = by_load_.insert(std::move(entry));
}

const Member* CopyDestinations::Choose(std::span<const uint64_t> holders,
                                       const std::set<uint64_t>& failed) const {
  for (const bool has_failed : {false, true}) {
    for (const auto& [load, worker] : by_load_) {
      if (failed.contains(worker->id()) == has_failed &&
          !roster_->SharesMachine(*worker, holders)) {
        return worker;
      }
    }
  }
  return nullptr;
}

CopyDestinations::Load CopyDestinations::LoadOf(uint64_t worker) const {
  const auto hand = crew_->hands().find(worker);
  if (hand == crew_->hands().end()) return {};
  return {hand->second.whole_copies, hand->second.tasks[pb::TaskId::COPY], hand->second.copy_bytes};
}

}  // namespace eshuf
