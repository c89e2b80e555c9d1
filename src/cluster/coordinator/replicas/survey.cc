#include "cluster/coordinator/replicas/survey.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <string_view>
#include <unordered_map>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/store/remote_blobs.h"
#include "records/order/digest.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kMarksAtOnce = 2048;

// A worker reads the end of each blob, which takes seconds if it has many. So more workers are then
// asked at once, as far as the memory for their answers allows.
size_t AskedAtOnce(size_t blobs, size_t workers) {
  constexpr size_t kBlobsUnderWayMax = 4'000'000;
  const size_t each = 1 + (blobs / std::max<size_t>(workers, 1));
  return std::max<size_t>(32, std::min(each / 2, kBlobsUnderWayMax / each));
}

// A disk that fails its test may have lost any copy, though no read has met that yet.
bool IsSound(const Member& member) { return member.live && !member.disk_fails(); }

bool MayBeTrusted(const Member& member) {
  return IsSound(member) && member.reach == Reach::kAnswers;
}

// Returns whether all listed holders that answer have their copies.
Task<bool> Count(Fleet fleet, const Survey& survey, Redundancy& found) {
  const Membership& membership = fleet.membership;
  std::unordered_map<WorkerId, uint64_t> machine_of;
  std::set<WorkerId> silent;
  if (membership.MachinesWritable() < membership.MachinesInAll()) {
    for (const auto& [name, member] : membership.ByName()) {
      machine_of[member->id()] = LocationOf(*member).machine;
      const bool hangs = member->disk_fails() && member->reach == Reach::kNoBlobReport;
      if ((!member->live || hangs || member->FailedItsTest()) && !member->drains())
        silent.insert(member->id());
    }
  }
  const auto on_silent_machines = [&](const Copies& copies) {
    std::set<uint64_t> machines;
    for (const auto* some : {&copies.gone, &copies.other}) {
      for (const WorkerId id : *some) {
        if (silent.contains(id)) machines.insert(machine_of[id]);
      }
    }
    for (const WorkerId id : copies.good) machines.erase(machine_of[id]);
    return machines.size();
  };
  const RoomByRack racks = RoomInRacks(membership);
  bool as_listed = true;
  co_await survey.ForEachGroup(fleet.host, [&](const BlobGroup& group, const Copies& copies) {
    const pb::Blob& blob = group.blob;
    const size_t good = CountListed(blob, copies.good);
    found.good = std::min(found.good, good);
    found.with_silent = std::min(found.with_silent, good + on_silent_machines(copies));
    const std::vector<Location> locations = survey.LocationsOf(copies.good);
    const size_t apart = CopiesApart(std::span(locations).first(good), racks);
    found.apart = std::min(found.apart, apart);
    found.bytes[apart] += group.bytes;
    as_listed &= std::cmp_greater_equal(CountListed(blob, copies.Readable()) + copies.gone.size(),
                                        blob.holders_size());
  });
  co_return as_listed;
}

// Files can be deleted under a running worker, which keeps its state. One that does not answer is
// judged as by Survey::Recall.
Task<> CompareNames(Fleet fleet, OwnerId owner, const Member& holder, uint64_t shown_sum,
                    bool& any_differs) {
  pb::TakeStock request;
  request.set_after_owner(owner - 1);
  request.set_only_owner(owner);
  auto page = co_await Try(fleet.rpc.Ask<pb::StockPage>(holder.peer(), request,
                                                        kPingTimeout + fleet.membership.slack()));
  if (!page.ok()) co_return;
  const auto& owners = page.value().owners();
  const auto place = std::ranges::find(owners, owner);
  any_differs |= place == owners.end() ||
                 page.value().name_sums(static_cast<int>(place - owners.begin())) != shown_sum;
}

Task<bool> AnyHasOtherNames(Fleet fleet, OwnerId owner, Showing showing) {
  constexpr size_t kAskedAtOnce = 64;
  std::vector<std::pair<const Member*, uint64_t>> trusted;
  for (const auto& [id, sum] : showing.name_sums) {
    const Member* const holder = fleet.membership.Find(id);
    if (holder != nullptr && MayBeTrusted(*holder) && holder->steady_since < showing.when)
      trusted.emplace_back(holder, sum);
  }
  bool any_differs = false;
  co_await ForEach(fleet.host, trusted.size(), kAskedAtOnce, [&](size_t index) {
    return CompareNames(fleet, owner, *trusted[index].first, trusted[index].second, any_differs);
  });
  co_return any_differs;
}

}  // namespace

size_t CountListed(const pb::Blob& blob, const std::vector<WorkerId>& workers) {
  return std::ranges::count_if(workers, [&](WorkerId worker) { return Lists(blob, worker); });
}

uint64_t FingerprintOf(const Member& worker, uint64_t name_sum) {
  if (name_sum == 0) return 0;
  const Location location = LocationOf(worker);
  const uint64_t run = worker.heartbeat.incarnation() + (worker.drains() ? 1 : 0) +
                       (worker.FailedItsTest() ? 2 : 0) + location.machine + (3 * location.rack);
  return XXH3_64bits_withSeed(&name_sum, sizeof name_sum, run);
}

CopyHolder Survey::HolderOf(WorkerId id, bool has_it) const {
  const Worker& worker = WorkerOf(id);
  CopyHolder holder{.id = id,
                    .machine = worker.location.machine,
                    .state = has_it ? CopyHolder::kHasIt : CopyHolder::kGone,
                    .drains = worker.drains,
                    .is_heard = worker.is_heard};
  if (worker.word != Worker::kSilent) return holder;
  if (worker.silence <= grace_) holder.state = CopyHolder::kRestarting;
  if (scope_.beside_jobs && worker.silence <= kHealingGraceBesideJobs)
    holder.excuse = CopyHolder::kJobsRun;
  if (worker.is_maintained && scope_.awaits_maintenance) holder.excuse = CopyHolder::kMaintained;
  return holder;
}

Copies Survey::Of(const pb::Blob& blob) const {
  boost::container::small_vector<CopyHolder, 8> holders;
  const std::optional<CopyTable::Holders> found = shown_.HoldersOf(blob);
  for (const WorkerId id : HoldersOf(blob)) {
    const Worker& worker = WorkerOf(id);
    if (found && worker.word != Worker::kTrusted ? std::ranges::count(*found, id) > 0
                                                 : worker.word != Worker::kSilent) {
      holders.push_back(HolderOf(id, /*has_it=*/true));
    } else if (worker.MayHide(blob)) {
      holders.push_back(HolderOf(id, /*has_it=*/false));
    }
  }
  for (const WorkerId id : found.value_or(CopyTable::Holders())) {
    if (!Lists(blob, id)) holders.push_back(HolderOf(id, /*has_it=*/true));
  }
  return CountCopies({holders.data(), holders.size()},
                     IsDocumentName(blob.name()) ? scope_.document_counts : scope_.counts);
}

bool Survey::Denies(WorkerId id, const pb::Blob& blob) const {
  return !WorkerOf(id).MayHide(blob) && !WorkerOf(id).disk_failed;
}

Task<> Survey::ForEachGroup(Host& host, VisitGroup visit) const {
  const auto with_copies = [&](const BlobGroup& group) { visit(group, Of(group.blob)); };
  co_await shown_.ForEachGroup(host, with_copies);
}

Task<std::vector<size_t>> Survey::BlobsWhere(Host& host, GroupTest test) const {
  std::vector<size_t> groups;
  co_await ForEachGroup(host, [&](const BlobGroup& group, const Copies& copies) {
    if (test(group, copies)) groups.push_back(group.number);
  });
  co_return co_await shown_.BlobsOf(host, groups);
}

std::vector<Location> Survey::LocationsOf(const std::vector<WorkerId>& workers) const {
  std::vector<Location> locations;
  locations.reserve(workers.size());
  for (const WorkerId id : workers) locations.push_back(WorkerOf(id).location);
  return locations;
}

const Survey::Worker& Survey::WorkerOf(WorkerId id) const {
  static const Worker kUnknown;
  const auto found = workers_.find(id);
  return found == workers_.end() ? kUnknown : found->second;
}

bool Survey::CouldMissADocument(const Membership& membership, uint32_t copies) const {
  std::set<std::string_view> seen;
  for (const Member* member : membership.Usable()) seen.insert(member->machine());
  for (const auto& [id, member] : membership.members()) {
    const bool is_silent = workers_.contains(id) ? WorkerOf(id).silence > 0s : !member.live;
    const bool hides = (is_silent && membership.Silence(id) < kAbsenceMax) ||
                       !WorkerOf(id).unreadable.empty() || WorkerOf(id).folder_unreadable;
    if (hides) seen.erase(member.machine());
  }
  return seen.size() + std::min(copies, (membership.Machines() + 1) / 2) <= membership.Machines();
}

Task<Survey> Survey::Begin(Host& host, BlobList blobs, SurveyScope scope, Duration grace) {
  Survey survey;
  survey.scope_ = std::move(scope);
  survey.grace_ = grace;
  survey.shown_ = co_await ShownCopies::Of(host, std::move(blobs));
  if (survey.shown_.owner() != 0) survey.scope_.owner = survey.shown_.owner();
  co_return survey;
}

Task<> Survey::Finish(Host& host) {
  boost::unordered_flat_set<std::string_view, std::hash<std::string_view>> names;
  for (const auto& [name, workers] : strays_) {
    if (!IsDocumentName(name)) names.insert(name);
  }
  ShownCopies::NameTest is_stray;
  if (!names.empty()) is_stray = [&](const std::string& name) { return names.contains(name); };
  co_await shown_.Finish(host, is_stray);
}

Task<Survey> Survey::From(Host& host, BlobList blobs, SurveyScope scope,
                          std::vector<Answer> answers) {
  Survey survey = co_await Begin(host, std::move(blobs), std::move(scope), kHealingGrace);
  for (Answer& answer : answers) co_await survey.Note(host, std::move(answer));
  co_await survey.Finish(host);
  co_return survey;
}

Task<Survey> Survey::Take(Fleet fleet, BlobList blobs, SurveyScope scope) {
  co_await fleet.membership.Settled();
  scope.skips_overdue |= scope.omits_overdue;
  Survey survey = co_await Begin(fleet.host, std::move(blobs), std::move(scope), kHealingGrace);
  std::set<WorkerId> workers(survey.shown_.listed().begin(), survey.shown_.listed().end());
  workers.insert(survey.scope_.others.begin(), survey.scope_.others.end());
  co_await survey.AskAll(fleet, std::exchange(workers, {}), kCallTimeout);
  for (const auto& [id, member] : fleet.membership.members()) {
    if (MayAnswer(member) && (!survey.workers_.contains(id) || survey.overdue_.contains(id))) {
      workers.insert(id);
    }
  }
  survey.scope_.skips_overdue = survey.scope_.omits_overdue;
  if (!workers.empty() && (survey.scope_.everyone || !co_await survey.shown_.HasAll(fleet.host))) {
    co_await survey.AskAll(fleet, std::move(workers), kCallTimeout);
  }
  co_await survey.Finish(fleet.host);
  const auto& listed = survey.shown_.listed();
  survey.scope_.counts.losses_pile_up = survey.scope_.document_counts.losses_pile_up =
      LossesPileUp(fleet.membership, {listed.begin(), listed.end()});
  co_return survey;
}

Task<Survey> Survey::Recall(Fleet fleet, BlobList blobs, WorkerTest has_shown,
                            Duration extra_timeout) {
  Membership& membership = fleet.membership;
  co_await membership.Settled();
  SurveyScope scope{.draining_count = true};
  Survey survey = co_await Begin(fleet.host, std::move(blobs), std::move(scope), 0s);
  survey.workers_.reserve(survey.shown_.listed().size());
  std::set<WorkerId> in_doubt;
  for (const WorkerId id : survey.shown_.listed()) {
    const Member* const member = membership.Find(id);
    if (member == nullptr || member->replaced) continue;
    if (MayBeTrusted(*member) && has_shown && has_shown(*member)) {
      survey.workers_[id] = {.word = Worker::kTrusted, .location = LocationOf(*member)};
    } else {
      in_doubt.insert(id);
    }
  }
  co_await survey.AskAll(fleet, in_doubt, kPingTimeout + extra_timeout);
  co_await survey.Finish(fleet.host);
  if (!has_shown) co_return survey;
  // One that is merely busy must not cause more copies to be made.
  for (const WorkerId id : in_doubt) {
    const Member& member = *membership.Find(id);
    Worker& worker = survey.workers_.at(id);
    if (IsSound(member) && !member.was_shaken && worker.word == Worker::kSilent &&
        worker.silence < kCallTimeout) {
      worker.word = Worker::kTrusted;
    }
  }
  co_return survey;
}

Task<> Survey::AskAll(Fleet fleet, std::set<WorkerId> workers, Duration timeout) {
  auto next = workers.begin();
  const size_t at_once = AskedAtOnce(shown_.blobs().size(), shown_.listed().size());
  co_await ForEach(fleet.host, workers.size(), at_once,
                   [&](size_t) { return Ask(fleet, *next++, timeout); });
}

Task<> Survey::Ask(Fleet fleet, WorkerId id, Duration timeout) {
  Membership& membership = fleet.membership;
  const Member* const member = membership.Find(id);
  Answer answer{.worker = id,
                .location = member == nullptr ? Location{id, id} : LocationOf(*member)};
  if (member != nullptr && (member->live || fleet.ViewOf(*member).stalls)) {
    pb::ListBlobs request;
    request.set_owner(scope_.owner);
    request.set_permit(scope_.permit);
    request.set_as_marks(true);
    const auto list = scope_.skips_overdue ? ListBlobsUnlessGone : ListBlobsOn;
    auto held = co_await Try(list(fleet, *member, request, timeout + fleet.slack()));
    if (!held.ok() && scope_.skips_overdue && IsProbablyGone(membership, *member)) {
      overdue_.insert(id);
    } else {
      membership.NoteAnswer(id, held.ok());
    }
    asked_in_vain_ |= !held.ok();
    answer.is_heard = IsExpectedToAnswer(membership, *member);
    if (held.ok()) {
      fingerprint_ += FingerprintOf(*member, held.value().name_sum());
      answer.held = std::move(held.value());
      answer.disk_failed = member->FailedItsTest();
    }
  }
  answer.silence = grace_ > 0s ? SilenceAgainstGraces(membership, id) : membership.Silence(id);
  answer.is_draining = membership.Drains(id);
  answer.is_maintained = grace_ > 0s && membership.IsInMaintenance(id) && !membership.IsLive(id);
  std::vector<uint64_t> strays = co_await Note(fleet.host, std::move(answer));
  if (!strays.empty()) co_await NameStrays(fleet, id, std::move(strays), timeout);
}

Task<> Survey::NameStrays(Fleet fleet, WorkerId id, std::vector<uint64_t> marks, Duration timeout) {
  if (scope_.strays_named_max == 0) {
    names_all_strays_ = false;
    co_return;
  }
  scope_.strays_named_max -= std::min(scope_.strays_named_max, marks.size());
  std::ranges::sort(marks);
  pb::ListBlobs request;
  request.set_owner(scope_.owner);
  request.set_permit(scope_.permit);
  Semaphore::Permit turn;
  if (marks.size() <= kMarksAtOnce) {
    request.mutable_only()->Add(marks.begin(), marks.end());
  } else {
    turn = co_await naming_all_->Acquire();
  }
  auto held = co_await Try(ListBlobsOn(fleet, *fleet.membership.Find(id), request, timeout));
  all_answered_ &= held.ok();
  names_all_strays_ &= held.ok();
  if (!held.ok()) co_return;
  for (const pb::Blob& blob : held.value().readable()) {
    if (std::ranges::binary_search(marks, MarkOf(blob))) strays_[blob.name()].push_back(id);
  }
}

// Returns the marks of the strays that it has not named.
Task<std::vector<uint64_t>> Survey::Note(Host& host, Answer answer) {
  Worker& worker = workers_[answer.worker] = {
      .location = answer.location,
      .drains = answer.disk_failed || (answer.is_draining && !scope_.draining_count),
      .disk_failed = answer.disk_failed};
  if (!answer.held) {
    all_answered_ = false;
    worker.silence = std::max<Duration>(answer.silence, 1us);
    worker.is_maintained = answer.is_maintained;
    worker.is_heard = answer.is_heard;
    co_return {};
  }
  worker.word = Worker::kAnswered;
  worker.silence = 0s;
  worker.name_sum = answer.held->name_sum();
  co_return co_await Note(host, answer.worker, std::move(*answer.held));
}

Task<std::vector<uint64_t>> Survey::Note(Host& host, WorkerId worker, pb::HeldBlobs held) {
  if (held.name_sum() != 0 || held.readable_size() + held.marks_size() + held.unreadable_size() > 0)
    holders_.push_back(worker);
  if (held.folder_unreadable() || !held.unreadable().empty()) {
    all_answered_ = false;
    asked_in_vain_ = true;
  }
  workers_.at(worker).folder_unreadable = held.folder_unreadable();
  const auto add_stray = [&](const std::string& name, bool is_document) {
    has_stray_data_ |= !is_document;
    if (scope_.permit != 0) strays_[name].push_back(worker);
  };
  for (const std::string& name : held.unreadable()) {
    add_stray(name, false);
    workers_.at(worker).unreadable.insert(name);
  }
  std::vector<uint64_t> marks(held.marks().begin(), held.marks().end());
  google::protobuf::RepeatedField<uint64_t>().Swap(held.mutable_marks());
  std::map<uint64_t, const std::string*> names;
  for (pb::Blob& blob : *held.mutable_readable()) {
    const uint64_t mark = MarkOf(blob);
    if (!IsDocumentName(blob.name())) {
      names[marks.emplace_back(mark)] = &blob.name();
    } else if (!shown_.NoteDocument(worker, mark)) {
      add_stray(blob.name(), true);
      blob.set_owner(scope_.owner);
      documents_.try_emplace(mark, blob).first->second.add_holders(worker);
    }
  }
  std::vector<uint64_t> unnamed;
  for (const uint64_t mark : co_await shown_.Note(host, worker, std::move(marks))) {
    has_stray_data_ = true;
    if (names.contains(mark)) {
      add_stray(*names[mark], false);
    } else {
      unnamed.push_back(mark);
    }
  }
  co_return unnamed;
}

WorkerTest HasShown(const Membership& membership, const pb::Blob& document) {
  return [shown = membership.showings().Of(document).when](const Member& one) {
    return one.steady_since < shown;
  };
}

uint64_t Redundancy::BytesMissing(size_t copies) const {
  uint64_t missing = 0;
  for (const auto& [has, size] : bytes) missing += size * (copies - std::min(has, copies));
  return missing;
}

Task<Redundancy> RedundancyOf(Fleet fleet, const pb::Blob& document, BlobList blobs) {
  const Instant began = fleet.host.Now();
  Showings& showings = fleet.membership.showings();
  if (co_await AnyHasOtherNames(fleet, OwnerId(document.owner()), showings.Of(document)))
    showings.Forget(document);
  Showing showing = showings.Of(document);
  const Survey survey = co_await Survey::Recall(fleet, blobs, HasShown(fleet.membership, document));
  Redundancy fewest;
  const bool as_listed = co_await Count(fleet, survey, fewest);
  if (!as_listed || survey.asked_in_vain()) co_return fewest;
  showing.when = began;
  for (const WorkerId holder : survey.holders())
    showing.name_sums[holder] = survey.NameSumOf(holder);
  showings.Note(document, std::move(showing));
  co_return fewest;
}

Task<Redundancy> ListedRedundancyOf(Fleet fleet, BlobList blobs) {
  const auto has_shown = [](const Member& /*member*/) { return true; };
  const Survey survey = co_await Survey::Recall(fleet, blobs, has_shown);
  Redundancy fewest;
  co_await Count(fleet, survey, fewest);
  co_return fewest;
}

}  // namespace eshuf
