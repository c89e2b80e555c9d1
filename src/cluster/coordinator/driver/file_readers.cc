#include "cluster/coordinator/driver/file_readers.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/membership/absentees.h"

namespace eshuf {
namespace {

// Fewer may be the fault of one machine's mount.
constexpr int kFailuresOfAll = 3;

}  // namespace

void FileReaders::NoteRefusal(uint32_t dataset, uint32_t slot, WorkerId worker, std::string why) {
  if (AwaitsTrial(dataset, slot)) return;
  causes_.erase(dataset);
  Refusals& refusals = refusals_[dataset];
  refusals.slot = slot;
  refusals.why = std::move(why);
  if (!refusals.workers.insert(worker).second) return;
  fleet_.host.Log("files_refused", "by {}: {}", fleet_.membership.Find(worker)->heartbeat.name(),
                  refusals.why);
}

void FileReaders::NoteFailure(uint32_t dataset, uint32_t slot, std::string why) {
  causes_[dataset] = std::move(why);
  if (++failures_[slot] >= kFailuresOfAll) silent_slot_ = slot;
}

void FileReaders::NoteRead(SlotRange slots) {
  const auto forget_if_read = [slots](std::optional<uint32_t>& slot) {
    if (slot >= slots.begin && slot < slots.end) slot.reset();
  };
  failures_.erase(failures_.lower_bound(slots.begin), failures_.lower_bound(slots.end));
  if (failures_.empty()) causes_.clear();
  forget_if_read(silent_slot_);
  for (auto& [dataset, refusals] : refusals_) forget_if_read(refusals.slot);
  std::erase_if(refusals_, [](const auto& one) { return one.second.on_trial && !one.second.slot; });
}

void FileReaders::PutOffTrial(SlotRange slots) {
  for (auto& [dataset, refusals] : refusals_) {
    if (refusals.slot < slots.begin || refusals.slot >= slots.end) continue;
    refusals.slot.reset();
    refusals.on_trial = false;
  }
}

// Late workers, small ones and those that the job has not selected are tried last.
std::vector<const Member*> FileReaders::Untried(const Refusals& refusals) const {
  const auto has_refused = [&](const Member* one) { return refusals.workers.contains(one->id()); };
  std::vector<const Member*> workers = job_workers_->Eligible();
  if (std::ranges::all_of(workers, has_refused)) workers = fleet_.membership.Usable();
  std::erase_if(workers, has_refused);
  return workers;
}

// Their names.
std::string FileReaders::UntriedAbsentees(const Refusals& refusals) const {
  std::vector<WorkerId> untried;
  for (const auto& [name, member] : fleet_.membership.ByName()) {
    if (!refusals.workers.contains(member->id())) untried.push_back(member->id());
  }
  return Absentees(fleet_.membership, Absentees::WantedFor::kTasks).Names(untried);
}

std::span<const WorkerId> FileReaders::Of(uint32_t dataset, uint32_t slot) {
  const auto [readers, is_new] = readers_.try_emplace(dataset);
  if (!is_new) return readers->second;
  std::vector<const Member*> workers = job_workers_->Eligible();
  if (IsRefused(dataset)) {
    Refusals& refusals = refusals_.at(dataset);
    if (Untried(refusals).empty() && !fleet_.membership.HasUnheard() &&
        UntriedAbsentees(refusals).empty() && !refusals.workers.empty()) {
      if (refusals.on_trial) throw Error(ErrorKind::kInvalid, "{}", refusals.why);
      refusals = {.why = refusals.why, .slot = refusals.slot.value_or(slot), .on_trial = true};
    }
    workers = Untried(refusals);
  }
  for (const Member* worker : workers) {
    if (job_workers_->Reachable(worker->id())) readers->second.push_back(worker->id());
  }
  return readers->second;
}

bool FileReaders::AwaitsTrial(uint32_t dataset, uint32_t slot) const {
  const auto found = refusals_.find(dataset);
  return found != refusals_.end() && found->second.on_trial && found->second.slot != slot;
}

WorkerId FileReaders::PickProbeAmong(uint32_t dataset, std::span<const WorkerId> readers) {
  const auto found = refusals_.find(dataset);
  if (found == refusals_.end()) return kNobody;
  for (const WorkerId reader : readers) {
    if (found->second.probes.try_emplace(reader, round_).first->second == round_) return reader;
  }
  return kNobody;
}

void FileReaders::EndRound() {
  readers_.clear();
  ++round_;
}

std::string FileReaders::FailureOf(uint32_t dataset) const {
  if (causes_.contains(dataset)) return causes_.at(dataset);
  if (!IsRefused(dataset)) return "";
  const Refusals& refusals = refusals_.at(dataset);
  const std::string absent = UntriedAbsentees(refusals);
  if (absent.empty()) return refusals.why;
  return fmt::format(
      "a worker that can read this: {}. Bring back, or give up with `eshuf drain`: {}",
      refusals.why, absent);
}

}  // namespace eshuf
