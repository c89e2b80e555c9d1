#include "cluster/coordinator/driver/file_readers.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/driver/run_placer.h"
#include "cluster/coordinator/fleet/absence_timing.h"

namespace eshuf {

void FileReaders::NoteRefusal(uint32_t dataset, WorkerId worker, std::string why) {
  Refusals& refusals = refusals_[dataset];
  refusals.why = std::move(why);
  if (!refusals.workers.insert(worker).second) return;
  fleet_.host.Log("files_refused", "by {}: {}", fleet_.roster.Find(worker)->heartbeat.name(),
                  refusals.why);
}

std::vector<const Member*> FileReaders::Of(uint32_t dataset) {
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
    throw Error(ErrorKind::kInvalid, "{}", found->second.why);
  }
  std::erase_if(readers, [this](const Member* one) { return !crew_->Reachable(one->id()); });
  return readers;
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
