#include "cluster/coordinator/fleet/roster.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/coordinator/fleet/absence_timing.h"
#include "cluster/coordinator/fleet/suspects.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Silence is counted in the coordinator's own ticks, so that its own pause is not the workers'.
constexpr int64_t kSilentTicksMax = kDeadAfter / kReviewInterval;
constexpr int64_t kForgottenTicks = kAbsenceMax / kReviewInterval;
constexpr int64_t kDiskAgeTicks = DivideUp(3 * kHeartbeatInterval / kReviewInterval, 2);
constexpr Duration kSettlingTime = 3 * kHeartbeatInterval;

}  // namespace

Roster::Roster(Host& host, RpcServer& server)
    : host_(&host), started_(host.Now()), next_place_(host.Random() % 1'000'000) {
  server.Handle(*this, &Roster::Hear);
}

Task<pb::HeartbeatReply> Roster::Hear(const pb::Heartbeat& heartbeat) {
  Member& member = members_[WorkerId(heartbeat.peer().id())];
  if (!member.live || member.heartbeat.incarnation() != heartbeat.incarnation()) {
    by_id_[WorkerId(heartbeat.peer().id())] = &member;
    for (auto& [id, other] : members_) {
      if (other.heartbeat.name() != heartbeat.name()) continue;
      other.live = false;
      other.replaced = true;
    }
    if (member.heartbeat.incarnation() != 0) host_->Log("worker_back", "{}", heartbeat.name());
    Changed();
  }
  Score score = member.heartbeat.incarnation() == heartbeat.incarnation() ? member.score : Score();
  score.RaiseTo(heartbeat.score(), host_->Now());
  const uint64_t last_run = member.heartbeat.incarnation();
  const bool is_doubted = member.heartbeat.blobs_damaged() != heartbeat.blobs_damaged() ||
                          (last_run != 0 && last_run != heartbeat.incarnation());
  member = {.heartbeat = heartbeat,
            .heard = host_->Now(),
            .score = score,
            .live = true,
            .doubted_until = is_doubted ? host_->Now() + kRestartMax : member.doubted_until,
            .mute_since = member.live ? member.mute_since : std::nullopt};
  late_changes_ += overdue_.erase(member.id());
  disks_.Hear(heartbeat);
  pb::HeartbeatReply reply;
  reply.set_unix_seconds(host_->UnixSeconds());
  reply.set_make_way(host_->Now() < make_way_until_);
  if (disk_share_kept_) reply.set_disk_share_kept(*disk_share_kept_);
  reply.set_score(score.At(host_->Now()));
  co_return reply;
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
    FindLate();
  }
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
}

const Roster::Headcount& Roster::headcount() const {
  if (headcount_.generation == generation_) return headcount_;
  WorkersByMachine unheard;
  if (machines_remembered_ && ticks_ < kForgottenTicks) unheard = *machines_remembered_;
  std::erase_if(unheard, [&](const auto& machine) {
    return !machine.second.empty() && std::ranges::includes(draining_, machine.second);
  });
  WorkersByMachine known;
  std::map<std::string_view, size_t> usable_on;
  std::map<std::pair<size_t, std::string_view>, const Member*> interleaved;
  for (const auto& [id, member] : members_) {
    const std::string& machine = member.heartbeat.machine();
    unheard.erase(machine);
    if (member.replaced || IsDraining(member) || member.silent_ticks >= kForgottenTicks) continue;
    known[machine].insert(member.heartbeat.name());
    if (member.live) interleaved[{usable_on[machine]++, machine}] = &member;
  }
  known.merge(unheard);
  headcount_ = {.generation = generation_,
                .machines = std::move(known),
                .machines_usable = static_cast<uint32_t>(usable_on.size())};
  for (const auto& [place, member] : interleaved) headcount_.usable.push_back(member);
  return headcount_;
}

std::vector<const Member*> Roster::Usable() const { return headcount().usable; }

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

uint32_t Roster::Machines() const {
  return machines_remembered_ ? headcount().machines.size() : UINT32_MAX - 1;
}

void Roster::SetMachinesRemembered(std::optional<WorkersByMachine> names) {
  machines_remembered_ = std::move(names);
  headcount_.generation.reset();
}

uint32_t Roster::CopiesPossible(uint32_t wanted) const {
  return std::clamp(HearsMost() ? headcount().machines_usable : Machines(), 1U, wanted);
}

const Member* Roster::Place(uint64_t bytes, std::span<const WorkerId> holders,
                            const std::set<WorkerId>& shunned) {
  const std::vector<const Member*>& usable = headcount().usable;
  for (size_t tries = 0; tries < 2 * usable.size(); ++tries) {
    const Member& member = *usable[next_place_++ % usable.size()];
    if (tries < usable.size() && IsLate(member.id())) continue;
    if (disks_.HasRoom(member.id(), bytes, DiskUse::kWork) && !shunned.contains(member.id()) &&
        !SharesMachine(member, holders)) {
      disks_.Charge(member.id(), bytes);
      return &member;
    }
  }
  return nullptr;
}

void Roster::SetDraining(std::set<std::string> names) {
  if (names == draining_) return;
  draining_ = std::move(names);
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
  return draining_.contains(member.heartbeat.name());
}

}  // namespace eshuf
