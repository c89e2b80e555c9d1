#include "cluster/coordinator/membership/worker_list.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

namespace eshuf {
namespace {

constexpr size_t kReplaceableMax = 64;
constexpr size_t kStruckOffMax = 1024;

const Member* FindIn(const Members& members, WorkerId id) {
  const auto found = members.find(id);
  return found == members.end() ? nullptr : &found->second;
}

bool IsLive(const Members& members, WorkerId id) {
  const Member* const member = FindIn(members, id);
  return member != nullptr && member->live;
}

// The first worker that is back from a reboot speaks for the rest, which would seem to be on
// another host.
void NoteReboot(auto& entries, const Members& members, uint64_t old_kernel, uint64_t new_kernel) {
  const auto all = std::views::values(entries);
  if (old_kernel == 0 || std::ranges::count(all, new_kernel, &WorkerList::Entry::kernel_mark) > 0)
    return;
  for (const auto& [id, member] : members) {
    if (member.live && member.site.kernel_mark == old_kernel) return;  // The worker has only moved.
  }
  for (WorkerList::Entry& entry : all) {
    if (entry.kernel_mark() == old_kernel) entry.set_kernel_mark(new_kernel);
  }
}

void Describe(const Member& member, WorkerList::Entry& entry) {
  entry.set_id(member.id());
  entry.set_name(member.name());
  member.site.WriteTo(entry);
}

}  // namespace

WorkerList::WorkerList(const pb::Registry& stored)
    : struck_off_(stored.struck_off().begin(), stored.struck_off().end()) {
  for (const Entry& entry : stored.workers()) entries_.emplace(entry.id(), entry);
}

pb::Registry WorkerList::Stored() const {
  pb::Registry stored;
  for (const auto& [id, entry] : entries_) *stored.add_workers() = entry;
  stored.mutable_struck_off()->Assign(struck_off_.begin(), struck_off_.end());
  return stored;
}

bool WorkerList::Enrol(std::span<const Member* const> live, const Members& members) {
  std::vector<WorkerId> silent;
  for (auto member = members.begin(); const auto& [id, entry] : entries_) {
    while (member != members.end() && member->first < id) ++member;
    if (member == members.end() || member->first != id || !member->second.live)
      silent.push_back(id);
  }
  bool displaces = false;
  for (const Member* const member : live) displaces |= EnrolOne(*member, silent, members);
  return displaces;
}

bool WorkerList::EnrolOne(const Member& member, std::vector<WorkerId>& silent,
                          const Members& members) {
  const bool is_known = entries_.contains(member.id());
  bool displaces = !is_known && TakeStandInsPlace(member, silent);
  Entry& entry = entries_[member.id()];
  const Site origin = is_known ? Site::Of(entry) : member.site;
  const bool has_moved = entry.name() != member.name() || origin != member.site;
  NoteReplaceable(member, is_known, silent, members);
  entry.set_gave_notice(member.gave_notice);
  if (!has_moved) return displaces;
  NoteReboot(entries_, members, origin.kernel_mark, member.site.kernel_mark);
  Describe(member, entry);
  std::erase(struck_off_, uint64_t{member.id()});
  for (const WorkerId id : std::exchange(silent, {})) {
    Entry& other = entries_.at(id);
    const bool loses_its_name = other.name() == member.name();
    displaces |= loses_its_name;
    if (loses_its_name && (!is_known || std::ranges::count(entry.may_replace(), id) > 0)) {
      StrikeOff(id);
      continue;
    }
    silent.push_back(id);
    if (loses_its_name) other.set_name(fmt::format("{}-former-{:016x}", member.name(), id));
    if (origin == member.site) continue;
    SiteAfterMove(Site::Of(other), origin, member.site, loses_its_name).WriteTo(other);
    displaces = true;
  }
  return displaces;
}

// A new worker that takes the name of one that was already gone leaves the cluster as many machines
// as it had, also if it first ran under another name.
void WorkerList::NoteReplaceable(const Member& member, bool is_known,
                                 std::span<const WorkerId> silent, const Members& members) {
  auto& replaceable = *entries_.at(member.id()).mutable_may_replace();
  const auto is_over = [&](uint64_t id) {
    return IsLive(members, WorkerId(id)) || !entries_.contains(WorkerId(id));
  };
  replaceable.erase(std::ranges::remove_if(replaceable, is_over).begin(), replaceable.end());
  if (!member.heartbeat.folder_is_new()) return;
  for (const WorkerId id : silent) {
    if (std::cmp_greater_equal(replaceable.size(), kReplaceableMax)) return;
    // It may be missed only a moment after the new one has been registered.
    const Member* const last = FindIn(members, id);
    const bool went_first = last != nullptr ? last->heard < member.first_heard : !is_known;
    if (went_first && !entries_.at(id).stands_in() && std::ranges::count(replaceable, id) == 0) {
      replaceable.Add(id);
    }
  }
}

bool WorkerList::TakeStandInsPlace(const Member& member, std::vector<WorkerId>& silent) {
  const auto stand_in =
      std::ranges::find_if(silent, [this](WorkerId id) { return entries_.at(id).stands_in(); });
  if (stand_in == silent.end()) return false;
  const auto has_its_machine = [&](const Entry& other) {
    return other.machine() == member.site.machine;
  };
  if (std::ranges::any_of(entries_ | std::views::values, has_its_machine)) return false;
  entries_.erase(*stand_in);
  silent.erase(stand_in);
  return true;
}

void WorkerList::Merge(const Members& members) {
  std::set<std::string> names;
  for (const auto& [id, entry] : entries_) names.insert(entry.name());
  std::vector<const Member*> live;
  for (const auto& [id, member] : members) {
    if (member.live) {
      live.push_back(&member);
    } else if (!member.replaced && !entries_.contains(id) &&
               std::ranges::count(struck_off_, uint64_t{id}) == 0 &&
               names.insert(member.name()).second) {
      std::vector<WorkerId> listed(std::views::keys(entries_).begin(),
                                   std::views::keys(entries_).end());
      TakeStandInsPlace(member, listed);
      Describe(member, entries_[id]);
    }
  }
  Enrol(live, members);
}

// The note keeps a coordinator that has yet to hear of this from taking the worker for news.
void WorkerList::StrikeOff(WorkerId worker) {
  if (entries_.erase(worker) == 0) return;
  if (struck_off_.size() >= kStruckOffMax) struck_off_.erase(struck_off_.begin());
  struck_off_.push_back(worker);
}

}  // namespace eshuf
