#include "cluster/coordinator/driver/file_readers.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/driver/run_placer.h"
#include "cluster/coordinator/fleet/absence_timing.h"

namespace eshuf {

void FileReaders::NoteRefusal(uint32_t dataset, uint32_t slot, WorkerId worker, std::string why) {
  if (AwaitsTrial(dataset, slot)) return;
  Refusals& refusals = refusals_[dataset];
  refusals.slot = slot;
  refusals.why = std::move(why);
  if (!refusals.workers.insert(worker).second) return;
  fleet_.host.Log("files_refused", "by {}: {}", fleet_.roster.Find(worker)->heartbeat.name(),
                  refusals.why);
}

bool FileReaders::NoteRead(SlotRange slots) {
  for (auto& [dataset, refusals] : refusals_) {
    if (refusals.slot >= slots.begin && refusals.slot < slots.end) refusals.slot.reset();
  }
  const auto is_acquitted = [](const auto& one) { return one.second.on_trial && !one.second.slot; };
  return std::erase_if(refusals_, is_acquitted) > 0;
}

std::vector<const Member*> FileReaders::Of(uint32_t dataset, uint32_t slot) {
  std::vector<const Member*> readers = crew_->Eligible();
  const auto found = refusals_.find(dataset);
  if (found == refusals_.end()) return readers;
  const auto has_refused = [&](const Member* one) {
    return found->second.workers.contains(one->id());
  };
  std::erase_if(readers, has_refused);
  if (!readers.empty()) return readers;

  const Roster& roster = fleet_.roster;
  readers = roster.Usable();
  std::erase_if(readers, has_refused);
  const auto may_be_restarting = [&](const auto& member) {
    return !member.second.live && !has_refused(&member.second) &&
           roster.Silence(member.first) < kRestartMax;
  };
  if (readers.empty() && 2 * roster.MachinesUsable() > roster.Machines() &&
      std::ranges::none_of(roster.members(), may_be_restarting)) {
    Refusals& refusals = found->second;
    if (refusals.on_trial) throw Error(ErrorKind::kInvalid, "{}", refusals.why);
    refusals = {.why = refusals.why, .slot = refusals.slot.value_or(slot), .on_trial = true};
    readers = crew_->Eligible();
  }
  std::erase_if(readers, [this](const Member* one) { return !crew_->Reachable(one->id()); });
  return readers;
}

bool FileReaders::AwaitsTrial(uint32_t dataset, uint32_t slot) const {
  const auto found = refusals_.find(dataset);
  return found != refusals_.end() && found->second.on_trial && found->second.slot != slot;
}

WorkerId FileReaders::WitnessAmong(uint32_t dataset, const std::vector<const Member*>& readers) {
  const auto found = refusals_.find(dataset);
  if (found == refusals_.end()) return kNobody;
  for (const Member* reader : readers) {
    if (found->second.witnesses.try_emplace(reader->id(), round_).first->second == round_) {
      return reader->id();
    }
  }
  return kNobody;
}

std::string FileReaders::RefusalOf(uint32_t dataset) const {
  const auto found = refusals_.find(dataset);
  return found == refusals_.end() ? "" : found->second.why;
}

}  // namespace eshuf
