#include "cluster/coordinator/fleet/survey.h"

#include <algorithm>
#include <functional>
#include <string_view>

#include "cluster/coordinator/fleet/absence_timing.h"
#include "cluster/store/remote_blobs.h"
#include "records/order/digest.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using Held = std::pair<uint64_t, WorkerId>;

constexpr Duration kPatienceOfAJob = 1s;
constexpr size_t kAskedAtOnce = 32;
constexpr size_t kWorkForEachBlob = 512;  // In bytes that take as long to copy.

uint64_t MachineOf(const Member* member) {
  return member == nullptr ? 0 : std::hash<std::string>()(member->heartbeat.machine());
}

size_t MachinesJustFallenSilent(const Roster& roster) {
  std::set<std::string_view> machines;
  for (const auto& [id, member] : roster.members()) {
    const Duration silence = roster.Silence(id);
    if (silence > 0s && silence <= kRestartMax) machines.insert(member.heartbeat.machine());
  }
  return machines.size();
}

}  // namespace

std::vector<WorkerId> Copies::Readable() const {
  std::vector<WorkerId> workers = good;
  workers.insert(workers.end(), other.begin(), other.end());
  return workers;
}

uint64_t FingerprintOf(const Roster& roster, const Member& worker, uint64_t name_sum) {
  if (name_sum == 0) return 0;
  const uint64_t run = worker.heartbeat.incarnation() + (roster.IsDraining(worker) ? 1 : 0);
  return XXH3_64bits_withSeed(&name_sum, sizeof name_sum, run);
}

Copies Survey::Of(const pb::Blob& blob) const {
  Copies copies;
  const auto is_apart = [&](WorkerId id, const std::vector<WorkerId>& others) {
    return std::ranges::none_of(
        others, [&](WorkerId other) { return WorkerOf(other).machine == WorkerOf(id).machine; });
  };
  const auto add_sound = [&](WorkerId id) {
    const bool stays = WorkerOf(id).word != Worker::kAnsweredDraining;
    (stays && is_apart(id, copies.good) ? copies.good : copies.other).push_back(id);
  };
  const auto found = std::ranges::equal_range(held_, MarkOf(blob), {}, &Held::first);
  for (const WorkerId id : HoldersOf(blob)) {
    const Worker::Word word = WorkerOf(id).word;
    if (word == Worker::kSilent || WorkerOf(id).unreadable.contains(blob.name()))
      copies.gone.push_back(id);
    if (word == Worker::kTrusted || std::ranges::count(found, id, &Held::second) > 0) add_sound(id);
  }
  for (const auto& [mark, id] : found) {
    if (!Lists(blob, id)) add_sound(id);
  }
  const bool is_spared = scope_.beside_jobs && copies.good.size() > 1;
  for (const WorkerId id : std::exchange(copies.gone, {})) {
    const bool may_return = WorkerOf(id).word == Worker::kSilent &&
                            WorkerOf(id).silence <= (is_spared ? kHealingGraceBesideJobs : grace_);
    const bool counts = may_return && is_apart(id, copies.good) && is_apart(id, copies.away);
    (counts ? copies.away : copies.gone).push_back(id);
  }
  return copies;
}

const Survey::Worker& Survey::WorkerOf(WorkerId id) const {
  static const Worker kUnknown;
  const auto found = workers_.find(id);
  return found == workers_.end() ? kUnknown : found->second;
}

bool Survey::CouldMissADocument(const Roster& roster, uint32_t copies) const {
  std::set<std::string_view> seen;
  for (const Member* member : roster.Usable()) seen.insert(member->heartbeat.machine());
  for (const auto& [id, member] : roster.members()) {
    const bool is_silent = workers_.contains(id) ? WorkerOf(id).silence > 0s : !member.live;
    const bool hides =
        (is_silent && roster.Silence(id) < kAbsenceMax) || !WorkerOf(id).unreadable.empty();
    if (hides) seen.erase(member.heartbeat.machine());
  }
  return seen.size() + std::min(copies, (roster.Machines() + 1) / 2) <= roster.Machines();
}

Task<Survey> Survey::Take(Fleet fleet, BlobList blobs, SurveyScope scope) {
  co_await fleet.roster.Settled();
  Survey survey;
  survey.scope_ = std::move(scope);
  survey.grace_ = kHealingGrace;
  std::set<WorkerId> workers = co_await survey.Seek(fleet.host, blobs);
  workers.insert(survey.scope_.others.begin(), survey.scope_.others.end());
  co_await survey.AskAll(fleet, std::exchange(workers, {}), kSurveyStepPatience);

  bool found_all = false;
  co_await MoveBytes(fleet.host, blobs.size() * kWorkForEachBlob, [&] {
    found_all = std::ranges::all_of(survey.sought_, [&](uint64_t mark) {
      return std::ranges::binary_search(survey.held_, mark, {}, &Held::first);
    });
  });
  if (found_all && !survey.scope_.everyone) co_return survey;
  for (const auto& [id, member] : fleet.roster.members()) {
    if (member.live && !survey.workers_.contains(id)) workers.insert(id);
  }
  co_await survey.AskAll(fleet, std::move(workers), kSurveyStepPatience);
  co_return survey;
}

Task<Survey> Survey::Recall(Fleet fleet, BlobList blobs) {
  Roster& roster = fleet.roster;
  co_await roster.Settled();
  Survey survey;
  survey.scope_.draining_count = true;
  std::set<WorkerId> in_doubt;
  const auto recall = [&](WorkerId id) {
    const Member* const member = roster.Find(id);
    if (member == nullptr || member->replaced) return;
    if (roster.IsTrusted(*member)) {
      survey.workers_[id] = {.word = Worker::kTrusted, .machine = MachineOf(member)};
    } else {
      in_doubt.insert(id);
    }
  };
  if (blobs.size() < roster.members().size()) {
    blobs.ForEach([&](const pb::Blob& blob) { std::ranges::for_each(HoldersOf(blob), recall); });
  } else {
    for (const auto& [id, member] : roster.members()) recall(id);
  }
  if (in_doubt.empty()) co_return survey;
  if (std::ranges::any_of(in_doubt, std::bind_front(&Roster::IsLive, &roster))) {
    const std::set<WorkerId> listed = co_await survey.Seek(fleet.host, blobs);
    std::erase_if(in_doubt, [&](WorkerId id) { return !listed.contains(id); });
  }
  co_await survey.AskAll(fleet, std::move(in_doubt), kPatienceOfAJob);
  if (MachinesJustFallenSilent(roster) == 1) survey.grace_ = kRestartMax;
  co_return survey;
}

// Returns the listed holders.
Task<std::set<WorkerId>> Survey::Seek(Host& host, const BlobList& blobs) {
  std::set<WorkerId> workers;
  co_await MoveBytes(host, blobs.size() * kWorkForEachBlob, [&] {
    blobs.ForEach([&](const pb::Blob& blob) {
      scope_.owner = OwnerId(blob.owner());
      sought_.push_back(MarkOf(blob));
      workers.insert(blob.holders().begin(), blob.holders().end());
    });
    std::ranges::sort(sought_);
  });
  co_return workers;
}

Task<> Survey::AskAll(Fleet fleet, std::set<WorkerId> workers, Duration patience) {
  auto next = workers.begin();
  co_await ForEach(fleet.host, workers.size(), kAskedAtOnce,
                   [&](size_t) { return Ask(fleet, *next++, patience); });
  co_await MoveBytes(fleet.host, held_.size() * kWorkForEachBlob,
                     [&] { std::ranges::sort(held_); });
}

Task<> Survey::Ask(Fleet fleet, WorkerId id, Duration patience) {
  Roster& roster = fleet.roster;
  const Member* const member = roster.Find(id);
  Worker& worker = workers_[id] = {.machine = member == nullptr ? id : MachineOf(member)};
  if (member != nullptr && member->live) {
    pb::ListBlobs request;
    request.set_owner(scope_.owner);
    request.set_permit(scope_.permit);
    auto held = co_await Try(fleet.rpc.Ask<pb::HeldBlobs>(member->peer(), request, patience));
    roster.NoteAnswer(id, held.ok());
    if (held.ok()) {
      const bool leaves = !scope_.draining_count && roster.IsDraining(*member);
      worker.word = leaves ? Worker::kAnsweredDraining : Worker::kAnswered;
      worker.silence = 0s;
      worker.name_sum = held.value().name_sum();
      fingerprint_ += FingerprintOf(roster, *member, worker.name_sum);
      co_return Note(id, std::move(held.value()));
    }
  }
  all_answered_ = false;
  worker.silence = std::max<Duration>(roster.Silence(id), 1us);
}

void Survey::Note(WorkerId worker, pb::HeldBlobs held) {
  if (held.readable_size() + held.unreadable_size() > 0) holders_.push_back(worker);
  const auto add_stray = [&](const std::string& name, bool is_document) {
    has_stray_data_ |= !is_document;
    if (scope_.permit != 0) strays_[name].push_back(worker);
  };
  for (const std::string& name : held.unreadable()) {
    add_stray(name, false);
    workers_.at(worker).unreadable.insert(name);
    all_answered_ = false;
  }
  for (pb::Blob& blob : *held.mutable_readable()) {
    const uint64_t mark = MarkOf(blob);
    if (std::ranges::binary_search(sought_, mark)) {
      held_.emplace_back(mark, worker);
      continue;
    }
    add_stray(blob.name(), IsDocumentName(blob.name()));
    if (!IsDocumentName(blob.name())) continue;
    blob.set_owner(scope_.owner);
    documents_.try_emplace(mark, blob).first->second.add_holders(worker);
  }
}

Task<Redundancy> RedundancyOf(Fleet fleet, BlobList blobs) {
  const Survey survey = co_await Survey::Recall(fleet, blobs);
  Redundancy fewest;
  co_await MoveBytes(fleet.host, blobs.size() * kWorkForEachBlob, [&] {
    blobs.ForEach([&](const pb::Blob& blob) {
      const Copies copies = survey.Of(blob);
      fewest.good = std::min(fewest.good, copies.good.size());
      fewest.with_away = std::min(fewest.with_away, copies.good.size() + copies.away.size());
    });
  });
  co_return fewest;
}

}  // namespace eshuf
