#include "cluster/coordinator/fleet/roster.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "cluster/coordinator/fleet/absence_timing.h"
#include "cluster/coordinator/fleet/register.h"
#include "cluster/coordinator/fleet/suspects.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/worker_state.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Silence is counted in the coordinator's own ticks, so that its own pause is not the workers'.
constexpr int64_t kSilentTicksMax = kDeadAfter / kReviewInterval;
constexpr int64_t kForgottenTicks = kAbsenceMax / kReviewInterval;
constexpr int64_t kDiskAgeTicks = DivideUp(3 * kHeartbeatInterval / kReviewInterval, 2);
constexpr int64_t kVoteTicks = kHeartbeatInterval / kReviewInterval;
constexpr Duration kSettlingTime = 3 * kHeartbeatInterval;
constexpr size_t kShownMax = 65'536;
constexpr size_t kNamesShownMax = 5;

// Otherwise the first must have ended, since the second has taken over its lock.
bool CanRunTogether(const pb::Heartbeat& first, const pb::Heartbeat& second) {
  return first.name() != second.name() || first.folder() != second.folder();
}

// Only a process that has just started may take a name from a live worker. Two that run under one
// would otherwise replace each other at every heartbeat, and count as one machine.
bool HasLostItsName(const Member& known, const pb::Heartbeat& heartbeat,
                    const std::map<WorkerId, Member>& members) {
  return !known.live && known.heartbeat.incarnation() == heartbeat.incarnation() &&
         std::ranges::any_of(members | std::views::values, [&](const Member& other) {
           return other.live && other.heartbeat.name() == heartbeat.name();
         });
}

// A worker replaces those that had its name, unless it is known under another. It has then only
// moved, and they still count, under names of their own.
void TakeName(const pb::Heartbeat& heartbeat, std::map<WorkerId, Member>& members,
              std::span<Member> unheard) {
  const WorkerId id(heartbeat.peer().id());
  const auto is_namesake = [&](const Member& one) {
    return one.heartbeat.name() == heartbeat.name();
  };
  const auto was_it = [&](const Member& one) { return one.id() == id && !is_namesake(one); };
  const bool has_moved =
      members.at(id).id() == id ? was_it(members.at(id)) : std::ranges::any_of(unheard, was_it);
  const auto displace = [&](Member& other) {
    if (!is_namesake(other) || other.replaced) return;
    other.live = false;
    other.replaced = !has_moved;
    if (has_moved) other.heartbeat.set_name(FormerName(heartbeat.name(), other.id()));
  };
  std::ranges::for_each(members | std::views::values, displace);
  if (has_moved) std::ranges::for_each(unheard, displace);
}

// See SiteAfterMove.
void TakeMachine(const pb::Heartbeat& heartbeat, std::map<WorkerId, Member>& members,
                 std::span<Member> unheard) {
  const WorkerId id(heartbeat.peer().id());
  const auto listed = std::ranges::find(unheard, id, &Member::id);
  if (members.at(id).id() != id && listed == unheard.end()) return;
  const Site origin = (members.at(id).id() == id ? members.at(id) : *listed).site;
  const Site destination = Site::Of(heartbeat);
  if (origin == destination) return;
  const auto displace = [&](Member& other) {
    const bool loses_its_name = other.heartbeat.name() == heartbeat.name();
    if (other.live && !loses_its_name) return;
    other.site = SiteAfterMove(other.site, origin, destination, loses_its_name);
  };
  std::ranges::for_each(members | std::views::values, displace);
  std::ranges::for_each(unheard, displace);
}

}  // namespace

Roster::Roster(Host& host, RpcServer& server)
    : host_(&host), started_(host.Now()), clock_(host), next_place_(host.Random() % 1'000'000) {
  server.Handle(*this, &Roster::Hear);
}

Task<pb::HeartbeatReply> Roster::Hear(const pb::Heartbeat& heartbeat) {
  const Member* const known = Find(WorkerId(heartbeat.peer().id()));
  if (heartbeat.is_twin() ||
      (known != nullptr && known->live && CanRunTogether(known->heartbeat, heartbeat))) {
    co_return Refuse(heartbeat, false);
  }
  if (known != nullptr && HasLostItsName(*known, heartbeat, members_)) {
    co_return Refuse(heartbeat, true);
  }
  twins_.erase(heartbeat.incarnation());
  Member& member = members_[WorkerId(heartbeat.peer().id())];
  if (member.heartbeat.incarnation() != heartbeat.incarnation()) doubted_.erase(member.id());
  if (const auto doubted = doubted_.find(member.id()); doubted != doubted_.end()) {
    doubted->second.last_tick = ticks_;
    if (doubted->second.unreachable) co_return ReplyTo(member);
  }
  // A disk that stalls keeps its room, so that no job gives way for a disk that is merely busy.
  pb::Heartbeat judged = heartbeat;
  if (heartbeat.disk_stalls() && !heartbeat.disk_unwritable() && !most_stall_) {
    judged.set_disk_unwritable(true);
    judged.set_disk_failure("its reads or writes hang");
  }
  if (member.heartbeat.disk_unwritable() != judged.disk_unwritable()) Changed();
  const bool arrives = !member.live || member.heartbeat.incarnation() != heartbeat.incarnation();
  if (arrives) {
    by_id_[WorkerId(heartbeat.peer().id())] = &member;
    const std::span<Member> unheard = unheard_ ? std::span(*unheard_) : std::span<Member>();
    TakeMachine(heartbeat, members_, unheard);
    TakeName(heartbeat, members_, unheard);
    if (member.heartbeat.incarnation() != 0) host_->Log("worker_back", "{}", heartbeat.name());
    Changed();
  }
  Score score = member.heartbeat.incarnation() == heartbeat.incarnation() ? member.score : Score();
  score.RaiseTo(heartbeat.score(), host_->Now());
  const bool is_shaken = known != nullptr && StateOf(member.heartbeat) != StateOf(heartbeat);
  judged.set_machine(member.machine());
  judged.set_rack(member.heartbeat.rack());
  member = {.heartbeat = std::move(judged),
            .site = Site::Of(heartbeat),
            .first_heard = known != nullptr ? member.first_heard : host_->Now(),
            .heard = host_->Now(),
            .score = score,
            .live = true,
            .steady_since = is_shaken || !member.live ? host_->Now() : member.steady_since,
            .was_shaken = is_shaken || member.was_shaken,
            .mute_since = member.live ? member.mute_since : std::nullopt};
  if (arrives) Regroup();
  late_changes_ += overdue_.erase(member.id());
  disks_.Hear(heartbeat);
  co_return ReplyTo(member);
}

pb::HeartbeatReply Roster::ReplyTo(const Member& member) {
  pb::HeartbeatReply reply;
  reply.set_unix_seconds(clock_.IfKnown().value_or(0));
  reply.set_make_way(host_->Now() < make_way_until_);
  if (room_kept_) {
    const auto disk_bytes = static_cast<double>(member.heartbeat.disk_total_bytes());
    reply.set_disk_share_kept(
        std::min(room_kept_->share, room_kept_->bytes_max / (disk_bytes + 1)));
  }
  reply.set_score(member.score.At(host_->Now()));
  return reply;
}

// A worker that has only moved is let in once its last run is missed.
pb::HeartbeatReply Roster::Refuse(const pb::Heartbeat& heartbeat, bool only_by_name) {
  const auto [entry, is_new] = twins_.try_emplace(heartbeat.incarnation());
  Twin& twin = entry->second;
  const Member* const first = Find(WorkerId(heartbeat.peer().id()));
  if (is_new) {
    const std::string cause =
        only_by_name
            ? "has the name of another worker"
            : fmt::format("had the id of {} when it started",
                          first != nullptr && first->heartbeat.incarnation() != entry->first
                              ? first->heartbeat.name()
                              : "another worker");
    twin = {.only_by_name = only_by_name,
            .description =
                fmt::format("{} in {}, which {}", heartbeat.name(), heartbeat.folder(), cause),
            .machine = heartbeat.machine(),
            .first_tick = ticks_};
    host_->Log("worker_refused", "{}", twin.description);
    headcount_.generation.reset();
  }
  twin.last_tick = ticks_;
  pb::HeartbeatReply reply;
  reply.set_refusal(twin.description);
  reply.set_is_twin(!only_by_name && ticks_ - twin.first_tick > 2 * kSilentTicksMax);
  return reply;
}

Task<> Roster::Run() {
  while (true) {
    co_await host_->Sleep(kReviewInterval);
    if (++ticks_ == kForgottenTicks) Changed();
    if (ticks_ % kDiskAgeTicks == 0) disks_.Age();
    for (auto& [id, member] : members_) {
      ++member.silent_ticks;
      if (member.silent_ticks == kForgottenTicks) Changed();
      if (!member.live || member.silent_ticks <= kSilentTicksMax) continue;
      member.live = false;
      host_->Log("worker_silent", "{}", member.heartbeat.name());
      Changed();
    }
    const auto is_gone = [&](const auto& entry) {
      return ticks_ - entry.second.last_tick > kSilentTicksMax;
    };
    std::erase_if(doubted_, is_gone);
    if (std::erase_if(twins_, is_gone) > 0) headcount_.generation.reset();
    FindLate();
    most_stall_ = MostStall();
    if (ticks_ % kVoteTicks == 0 || !clock_.IfKnown()) VoteOnTheTime();
  }
}

bool Roster::MostStall() const {
  std::set<std::string_view> machines;
  for (const Member* member : headcount().usable) {
    if (member->heartbeat.disk_stalls()) machines.insert(member->heartbeat.machine());
  }
  return 2 * machines.size() > MachinesUsable();
}

void Roster::VoteOnTheTime() {
  std::set<std::string_view> voters;
  std::vector<Duration> offsets;
  for (const auto& [id, member] : members_) {
    if (!member.live || !voters.insert(member.heartbeat.machine()).second) continue;
    offsets.push_back((member.heartbeat.unix_seconds() * 1s) - member.heard.time_since_epoch());
  }
  clock_.Vote(std::move(offsets), MachinesInAll());
}

void Roster::FindLate() {
  std::set<WorkerId> overdue = FindOverdue(members_, kReviewInterval);
  for (const WorkerId id : overdue_) {
    if (IsLive(id)) overdue.insert(id);  // Until it is heard.
  }
  std::set<WorkerId> suspects = FindSuspects(members_, host_->Now());
  if (overdue == overdue_ && suspects == suspects_) return;
  for (const WorkerId id : suspects) {
    if (suspects_.contains(id)) continue;
    host_->Log("worker_suspect", "{} gets no new work for a while", Find(id)->heartbeat.name());
  }
  overdue_ = std::move(overdue);
  suspects_ = std::move(suspects);
  ++late_changes_;
}

void Roster::Changed() {
  ++generation_;
  changed_.NotifyAll();
}

void Roster::Regroup() {
  std::vector<Member*> counted;
  for (auto& [id, member] : members_) {
    if (!member.replaced && member.id() == id) counted.push_back(&member);
  }
  for (Member& member : unheard_ ? std::span(*unheard_) : std::span<Member>()) {
    if (Find(member.id()) == nullptr) counted.push_back(&member);
  }
  std::vector<const Site*> sites(counted.size());
  std::ranges::transform(counted, sites.begin(), [](const Member* one) { return &one->site; });
  for (auto member = counted.begin(); const auto [machine, rack] : GroupIntoMachines(sites)) {
    pb::Heartbeat& heartbeat = (*member++)->heartbeat;
    heartbeat.mutable_machine()->assign(machine);
    heartbeat.mutable_rack()->assign(rack);
  }
  headcount_.generation.reset();
}

Task<> Roster::Settled() {
  const Duration left = started_ + kSettlingTime - host_->Now();
  if (left > 0s) co_await host_->Sleep(left);
}

const Member* Roster::Find(WorkerId id) const {
  const auto member = by_id_.find(id);
  return member == by_id_.end() ? nullptr : member->second;
}

bool Roster::IsLive(WorkerId id) const {
  const Member* const member = Find(id);
  return member != nullptr && member->live;
}

std::map<std::string, const Member*> Roster::ByName() const {
  std::map<std::string, const Member*> named;
  for (const auto& [id, member] : members_) {
    if (!member.replaced) named[member.heartbeat.name()] = &member;
  }
  if (!unheard_) return named;
  for (const Member& member : *unheard_) {
    if (Find(member.id()) != nullptr) continue;
    const Member*& shown = named[member.heartbeat.name()];
    if (shown == nullptr || !shown->live) shown = &member;
  }
  return named;
}

bool Roster::HasUnheard() const {
  return !unheard_ || std::ranges::any_of(*unheard_, [&](const Member& member) {
    return Find(member.id()) == nullptr && !IsDraining(member);
  });
}

Instant Roster::ShownAt(const pb::Blob& document) const {
  const auto found = shown_at_.find(document.name());
  return found == shown_at_.end() ? Instant::min() : found->second;
}

void Roster::NoteShown(const pb::Blob& document, Instant when) {
  if (shown_at_.size() >= kShownMax) shown_at_.clear();
  shown_at_[document.name()] = when;
}

Duration Roster::Silence(WorkerId id) const {
  const Member* const member = Find(id);
  const Instant now = host_->Now();
  if (member == nullptr) return now - started_;
  if (member->replaced) return Duration::max();
  return now - (member->live ? member->mute_since.value_or(now) : member->heard);
}

void Roster::NoteAnswer(WorkerId id, bool answered) {
  std::optional<Instant>& since = members_.at(id).mute_since;
  since = answered ? std::nullopt : std::optional(since.value_or(host_->Now() - 1us));
  if (!answered) Doubt(id);
}

void Roster::Doubt(WorkerId id) {
  if (IsLive(id)) doubted_.try_emplace(id, Doubted{.last_tick = ticks_ - Find(id)->silent_ticks});
}

void Roster::NoteReached(WorkerId id, bool reached) {
  if (reached) doubted_.erase(id);
  if (!doubted_.contains(id) || std::exchange(doubted_.at(id).unreachable, true)) return;
  host_->Log("worker_unreachable", "{} is heard, but takes no connections at {}",
             Find(id)->heartbeat.name(), Find(id)->peer().address());
}

bool Roster::IsUnreachable(WorkerId id) const {
  return doubted_.contains(id) && doubted_.at(id).unreachable;
}

const Roster::Headcount& Roster::headcount() const {
  if (headcount_.generation == generation_) return headcount_;
  std::set<std::string_view> all;
  std::set<std::string_view> expected;
  for (const auto& [name, member] : ByName()) {
    if (IsDraining(*member)) continue;
    all.insert(member->heartbeat.machine());
    const int64_t silence = Find(member->id()) != nullptr ? member->silent_ticks : ticks_;
    if (silence < kForgottenTicks) expected.insert(member->heartbeat.machine());
  }
  for (const auto& [incarnation, twin] : twins_) all.insert(twin.machine);
  std::set<std::string_view> writable;
  std::map<std::string_view, size_t> usable_on;
  std::map<std::pair<size_t, std::string_view>, const Member*> interleaved;
  for (const auto& [id, member] : members_) {
    if (!member.live || IsDraining(member)) continue;
    const std::string& machine = member.heartbeat.machine();
    interleaved[{usable_on[machine]++, machine}] = &member;
    if (!member.heartbeat.disk_unwritable()) writable.insert(machine);
  }
  headcount_ = {.generation = generation_,
                .machines_in_all = static_cast<uint32_t>(all.size()),
                .machines_expected = static_cast<uint32_t>(expected.size()),
                .machines_usable = static_cast<uint32_t>(usable_on.size()),
                .machines_writable = static_cast<uint32_t>(writable.size())};
  for (const auto& [place, member] : interleaved) headcount_.usable.push_back(member);
  return headcount_;
}

std::vector<const Member*> Roster::Usable() const { return headcount().usable; }

bool Roster::IsStuck(const Member& member) const {
  const auto hangs = [](const Member* one) {
    return one->heartbeat.disk_stalls() && one->heartbeat.disk_unwritable();
  };
  return hangs(&member) && !std::ranges::all_of(headcount().usable, hangs);
}

std::vector<const Member*> Roster::Unstuck() const {
  std::vector<const Member*> workers = Usable();
  std::erase_if(workers, [this](const Member* one) { return IsStuck(*one); });
  return workers;
}

std::vector<pb::Peer> Roster::Holders(const pb::Blob& blob) const {
  std::vector<pb::Peer> peers;
  peers.reserve(blob.holders_size());
  for (const int rank : {0, 1, 2}) {
    for (const WorkerId id : HoldersOf(blob)) {
      const Member* const member = Find(id);
      if (member == nullptr || member->replaced) continue;
      if (rank == (member->live ? static_cast<int>(IsLate(id)) : 2))
        peers.push_back(member->peer());
    }
  }
  return peers;
}

void Roster::SetRegister(const pb::Register& listed) {
  std::vector<Member>& unheard = unheard_.emplace();
  // Only the register knows whether the worker that moved to its name has replaced it.
  for (auto& [id, member] : members_) {
    const std::string& name = member.heartbeat.name();
    if (member.live || !name.ends_with(FormerName("", id)) ||
        std::ranges::count(listed.workers(), uint64_t{id}, &pb::Register::Worker::id) > 0) {
      continue;
    }
    member.replaced = true;
    member.heartbeat.set_name(name.substr(0, name.size() - FormerName("", id).size()));
  }
  for (const pb::Register::Worker& worker : listed.workers()) {
    if (const auto known = members_.find(WorkerId(worker.id())); known != members_.end()) {
      Member& member = known->second;
      // This coordinator may have taken a worker that had only moved for a new one.
      if (member.replaced && worker.name() == FormerName(member.heartbeat.name(), worker.id())) {
        member.replaced = false;
        member.heartbeat.set_name(worker.name());
      }
      if (!member.live && IsFormer(Site::Of(worker), member.site)) member.site = Site::Of(worker);
      continue;
    }
    unheard.push_back({.site = Site::Of(worker), .heard = started_});
    pb::Heartbeat& heartbeat = unheard.back().heartbeat;
    heartbeat.mutable_peer()->set_id(worker.id());
    heartbeat.set_name(worker.name());
  }
  Regroup();
}

uint32_t Roster::MachinesInAll() const {
  return unheard_ ? headcount().machines_in_all : kEverSoMany;
}

uint32_t Roster::Machines() const { return unheard_ ? headcount().machines_expected : kEverSoMany; }

uint32_t Roster::CopiesOwed(uint32_t wanted) const {
  return std::clamp(MachinesInAll(), 1U, wanted);
}

uint32_t Roster::CopiesPossible(uint32_t wanted) const {
  return std::clamp(HearsMost() ? MachinesUsable() : Machines(), 1U, wanted);
}

uint32_t Roster::CopiesWritable(uint32_t wanted) const {
  return std::clamp(2 * MachinesWritable() >= Machines() ? MachinesWritable() : Machines(), 1U,
                    wanted);
}

std::string Roster::WaitFor(uint32_t copies) const {
  if (MachinesWritable() >= copies) return "";
  std::vector<std::string> names;
  for (const auto& [name, member] : ByName()) {
    if (IsDraining(*member) || (member->live && !member->heartbeat.disk_unwritable())) continue;
    names.push_back(name + (member->live ? " (its disk fails)" : " (silent)"));
  }
  const std::string lack =
      fmt::format("{} machines that take data, since only {} do", copies, MachinesWritable());
  if (names.empty()) return lack + "; see `eshuf health`";
  return fmt::format("{}. Bring back, or give up with `eshuf drain`: {}{}", lack,
                     fmt::join(names | std::views::take(kNamesShownMax), ", "),
                     names.size() > kNamesShownMax ? ", and more" : "");
}

const Member* Roster::Place(uint64_t bytes, std::span<const WorkerId> holders,
                            const std::set<WorkerId>& shunned) {
  const std::vector<const Member*>& usable = headcount().usable;
  for (size_t tries = 0; tries < 2 * usable.size(); ++tries) {
    const Member& member = *usable[next_place_++ % usable.size()];
    if (member.heartbeat.disk_unwritable()) continue;
    if (tries < usable.size() && IsLate(member.id())) continue;
    if (disks_.HasRoom(member.id(), bytes, DiskUse::kWork) && !shunned.contains(member.id()) &&
        !SharesMachine(member, holders)) {
      disks_.Charge(member.id(), bytes);
      return &member;
    }
  }
  return nullptr;
}

void Roster::SetDraining(const std::set<std::string>& workers) {
  draining_.clear();
  draining_names_ = workers;
  for (const std::string& worker : workers) {
    if (const std::optional<uint64_t> id = ParseWholeNumber(worker, 16)) draining_.emplace(*id);
  }
  Changed();
}

void Roster::NoteDrainsRead(Instant began) {
  drains_read_ = began;
  drains_read_again_.NotifyAll();
}

Task<> Roster::DrainsKnown() {
  const Instant oldest = host_->Now() - kDrainNewsAgeMax;
  while (drains_read_ < oldest) co_await drains_read_again_.Wait();
}

bool Roster::IsDraining(const Member& member) const {
  return draining_.contains(member.id()) ||
         (!member.heartbeat.folder_is_new() && draining_names_.contains(member.FirstName()));
}

}  // namespace eshuf
