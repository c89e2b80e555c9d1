#include "cluster/coordinator/membership/membership.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>
#include <tuple>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/notice_timing.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/worker_state.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Silence is counted in the coordinator's own ticks, so that its own pause is not the workers'.
constexpr int64_t kSilentTicksMax = kDeadAfter / kReviewInterval;
constexpr int64_t kDiskAgeTicks = DivideUp(3 * kHeartbeatInterval / kReviewInterval, 2);
constexpr int64_t kVoteTicks = kHeartbeatInterval / kReviewInterval;
constexpr Duration kSettlingTime = 3 * kHeartbeatInterval;
constexpr Duration kUsualGapMax = kHeartbeatInterval + kReviewInterval;

// A notice may arrive after its node has restarted, so one that is not repeated lapses.
constexpr int64_t kNoticeTicks = kNoticeRepeatedWithin / kReviewInterval;

// A change to this may change where copies can be, and which count.
auto StandingOf(const Condition& worker) {
  return std::tuple(worker.live, worker.expected, worker.disk_fails(), worker.duty);
}

auto LatenessOf(const Condition& worker) {
  return std::tuple(worker.overdue, worker.suspect, worker.stalls);
}

}  // namespace

Membership::Membership(Host& host, RpcServer& server)
    : host_(&host), started_(host.Now()), clock_(host), duplicates_(host) {
  server.Handle(*this, &Membership::Hear);
}

Task<pb::HeartbeatReply> Membership::Hear(const pb::Heartbeat& heartbeat) {
  const WorkerId id(heartbeat.peer().id());
  // Empty metadata may have admitted it.
  if (IsLive(id) && JudgeFolder(folders_.own(), heartbeat.claim()) == FolderVerdict::kRefuse &&
      Find(id)->heartbeat.incarnation() == heartbeat.incarnation()) {
    members_.at(id).ousted = true;
    Review(members_.at(id));
  }
  folders_.Require(heartbeat.claim());
  if (auto refusal = duplicates_.Refusal(heartbeat, Find(id), members_, ticks_ * kReviewInterval)) {
    headcount_.reset();
    co_return *refusal;
  }
  const auto [entry, is_new] = members_.try_emplace(id);
  Member& member = entry->second;
  if (is_new) {
    by_id_[id] = &member;
    member.first_heard = host_->Now();
    if (const auto listed = unheard_.find(id); listed != unheard_.end()) {
      member.site = listed->second.site;
      member.heartbeat.set_machine(listed->second.machine());
      member.heartbeat.set_rack(listed->second.heartbeat.rack());
    }
  }
  const bool has_restarted = member.heartbeat.incarnation() != heartbeat.incarnation();
  if (has_restarted) {
    member.doubted.reset();
    member.score = {};
    member.gave_notice = false;
  }
  if (member.doubted) member.doubted->last_tick = ticks_;
  if (member.doubted && member.doubted->unreachable) co_return ReplyTo(member);
  const bool arrives = has_restarted || !member.live;
  if (arrives && !is_new) host_->Log("worker_back", "{}", heartbeat.name());
  const bool moves = arrives && (member.replaced || member.site != Site::Of(heartbeat));
  Note(heartbeat, member);
  if (arrives) Admit(member, moves);
  // A disk that only stalls keeps its room, so that no job gives way for one that is merely busy.
  disks_.Hear(heartbeat);
  co_return ReplyTo(member);
}

void Membership::Note(const pb::Heartbeat& heartbeat, Member& member) {
  const Instant now = host_->Now();
  const bool is_shaken =
      member.heartbeat.has_peer() && StateOf(member.heartbeat) != StateOf(heartbeat);
  member.was_shaken |= is_shaken;
  if (is_shaken || !member.live) member.steady_since = now;
  if (now - member.steady_since > kHealingGrace) member.missed_since.reset();
  if (!member.live && member.heartbeat.has_peer() && !member.missed_since) {
    member.missed_since = member.no_report_since.value_or(member.heard);
  }
  if (!member.live) member.no_report_since.reset();
  pb::Heartbeat earlier = std::exchange(member.heartbeat, heartbeat);
  member.heartbeat.set_machine(std::move(*earlier.mutable_machine()));
  member.heartbeat.set_rack(std::move(*earlier.mutable_rack()));
  member.site = Site::Of(heartbeat);
  if (earlier.incarnation() == heartbeat.incarnation()) {
    const Duration stall = (member.silent_ticks * kReviewInterval) - kUsualGapMax;
    // After a longer silence it was likely away, and not short of cores.
    if (Seconds(stall) < Score::kMax) member.stall_seconds.RaiseTo(Seconds(stall), now);
    member.long_stalls.NoteEnded(stall, now);
  }
  member.heard = now;
  member.silent_ticks = 0;
  member.ousted = member.replaced = false;
  member.gave_notice &= ticks_ - member.notice_tick <= kNoticeTicks;
  member.score.RaiseTo(heartbeat.score(), now);
  Review(member);
}

// All workers arrive at once when a coordinator starts, but those stand where the registry says.
void Membership::Admit(const Member& member, bool moves) {
  for (auto& [id, other] : members_) {
    if (id == member.id() || other.name() != member.name()) continue;
    other.ousted = true;
    Review(other);
  }
  unheard_.erase(member.id());
  const bool displaces = listed_.Enrol(std::array{&member}, members_);
  if (displaces) FollowRegistry();
  if (displaces || moves) Regroup();
  Changed();
}

pb::HeartbeatReply Membership::ReplyTo(const Member& member) {
  pb::HeartbeatReply reply;
  reply.set_unix_seconds(clock_.IfKnown().value_or(0));
  reply.set_cluster(folders_.own().id);
  reply.set_make_way(host_->Now() < make_way_until_);
  if (const auto kept = disks_.KeptFromLoads(member.id())) reply.set_disk_bytes_kept(*kept);
  reply.set_score(member.score.At(host_->Now()));
  return reply;
}

Task<> Membership::Run() {
  while (true) {
    co_await host_->Sleep(kReviewInterval);
    if (++ticks_ % kDiskAgeTicks == 0) disks_.Age();
    for (auto& [id, member] : members_) {
      ++member.silent_ticks;
      if (member.live) {
        member.disk_stalls.Note(kReviewInterval, member.heartbeat.disk_stalls(),
                                member.disk_fails(), large_jobs_run_);
      }
      if (member.doubted && ticks_ - member.doubted->last_tick > kSilentTicksMax) {
        member.doubted.reset();
      }
    }
    for (auto& [id, member] : unheard_) member.silent_ticks = ticks_;
    if (!duplicates_.all().empty()) headcount_.reset();
    duplicates_.DropSilent(ticks_ * kReviewInterval);
    ReviewAll();
    if (ticks_ % kVoteTicks == 0 || !clock_.IfKnown()) VoteOnTheTime();
  }
}

Observed Membership::Observe(const Member& member) const {
  const bool drained_by_name =
      !member.heartbeat.folder_is_new() && draining_names_.contains(member.FirstName());
  return {.machine = member.machine(),
          .silence = member.silent_ticks * kReviewInterval,
          .stall = std::chrono::floor<std::chrono::milliseconds>(
              1s * member.stall_seconds.At(host_->Now())),
          .ousted = member.ousted,
          .was_overdue = member.overdue && member.silent_ticks > 0,
          .left_unanswered = member.no_report_since.has_value(),
          .refuses_calls = member.doubted && member.doubted->unreachable,
          .disk_unwritable = member.heartbeat.disk_unwritable(),
          .disk_stalls = member.heartbeat.disk_stalls(),
          .disk_hangs = member.disk_stalls.hangs(),
          .disk_stalled_lately = member.disk_stalls.stalled_lately(),
          .score = member.score.At(host_->Now()),
          .drained = draining_.contains(member.id()) || drained_by_name,
          .gave_notice = member.gave_notice,
          .maintained = IsInMaintenance(member.id())};
}

Observed Membership::ForJobs(const Member& member, Observed observed) const {
  observed.stall = member.long_stalls.At(host_->Now());
  observed.was_overdue = member.for_jobs.overdue && member.silent_ticks > 0;
  return observed;
}

void Membership::Review(Member& member, const Observed& observed) {
  const Condition was_for_jobs =
      std::exchange(member.for_jobs, ConditionOf(ForJobs(member, observed), norm_for_jobs_));
  const Condition was =
      std::exchange(static_cast<Condition&>(member), ConditionOf(observed, norm_));
  if (was == member && was_for_jobs == member.for_jobs) return;
  member.heard_while_drained =
      member.duty == Duty::kDrained &&
      (member.live || member.heard_while_drained || draining_from_before_.contains(member.id()));
  if (was.live && !member.live && !member.ousted) host_->Log("worker_silent", "{}", member.name());
  if (member.suspect && !was.suspect) {
    host_->Log("worker_suspect", "{} gets no new work for a while", member.name());
  }
  if (LatenessOf(was) != LatenessOf(member) ||
      LatenessOf(was_for_jobs) != LatenessOf(member.for_jobs))
    ++late_changes_;
  late_.erase(member.id());
  if (member.late() || member.for_jobs.late()) late_.insert(member.id());
  if (member.drains() && !was.drains()) last_drain_began_ = host_->Now();
  if (was.disk != member.disk) headcount_.reset();
  if (StandingOf(was) != StandingOf(member)) Changed();
}

void Membership::ReviewAll() {
  std::vector<Observed> observed;
  observed.reserve(members_.size());
  for (const auto& [id, member] : members_) observed.push_back(Observe(member));
  norm_for_jobs_ = norm_ = NormOf(observed);
  std::vector<Observed> for_jobs;
  for_jobs.reserve(members_.size());
  for (const auto& [id, member] : members_)
    for_jobs.push_back(ForJobs(member, observed[for_jobs.size()]));
  if (!AnyLeaves()) norm_for_jobs_.slack = SlackOf(for_jobs);
  for (auto next = observed.begin(); auto& [id, member] : members_) Review(member, *next++);
  for (auto& [id, member] : unheard_) Review(member);
}

void Membership::VoteOnTheTime() {
  boost::unordered_flat_set<std::string_view> voters(members_.size());
  std::vector<Duration> offsets;
  for (const auto& [id, member] : members_) {
    if (!member.live || !voters.insert(member.machine()).second) continue;
    offsets.push_back((member.heartbeat.unix_seconds() * 1s) - member.heard.time_since_epoch());
  }
  clock_.Vote(std::move(offsets), MachinesInAll());
}

void Membership::Changed() {
  ++generation_;
  headcount_.reset();
  changed_.NotifyAll();
}

void Membership::AwaitRegistry() {
  awaits_registry_ = true;
  headcount_.reset();
}

void Membership::SetRegistry(WorkerList listed) {
  listed_ = std::move(listed);
  awaits_registry_ = false;
  FollowRegistry();
  Regroup();
}

// Of a silent worker, the registry has the last word.
void Membership::FollowRegistry() {
  const auto& entries = listed_.entries();
  std::erase_if(unheard_, [&](const auto& one) { return !entries.contains(one.first); });
  bool any_replaced = false;
  for (auto& [id, member] : members_) {
    any_replaced |= !std::exchange(member.replaced, !entries.contains(id)) && member.replaced;
  }
  for (const auto& [id, entry] : entries) {
    const auto known = members_.find(id);
    Member& member = known != members_.end() ? known->second : unheard_[id];
    if (member.live) continue;
    member.heartbeat.set_name(entry.name());
    member.site = Site::Of(entry);
    if (known != members_.end()) continue;
    member.heartbeat.mutable_peer()->set_id(id);
    member.gave_notice = entry.gave_notice();
    member.heard = started_;
    member.silent_ticks = ticks_;
    Review(member);
  }
  if (any_replaced) Changed();
}

void Membership::Regroup() {
  std::vector<Member*> counted;
  std::vector<const Site*> sites;
  for (Members* const group : {&members_, &unheard_}) {
    for (auto& [id, member] : *group) {
      if (member.replaced) continue;
      counted.push_back(&member);
      sites.push_back(&member.site);
    }
  }
  for (auto member = counted.begin(); const auto [machine, rack] : GroupIntoMachines(sites)) {
    pb::Heartbeat& heartbeat = (*member++)->heartbeat;
    heartbeat.mutable_machine()->assign(machine);
    heartbeat.mutable_rack()->assign(rack);
  }
  headcount_.reset();
}

Task<> Membership::Settled() {
  const Duration left = started_ + kSettlingTime - host_->Now();
  if (left > 0s) co_await host_->Sleep(left);
}

const Member* Membership::Find(WorkerId id) const {
  const auto member = by_id_.find(id);
  return member == by_id_.end() ? nullptr : member->second;
}

bool Membership::IsLive(WorkerId id) const {
  const Member* const member = Find(id);
  return member != nullptr && member->live;
}

bool Membership::IsReplaced(WorkerId id) const {
  const Member* const member = Find(id);
  return member != nullptr && member->replaced;
}

bool Membership::IsGone(WorkerId id) const {
  return Find(id) != nullptr ? IsReplaced(id) : !awaits_registry_ && !unheard_.contains(id);
}

bool Membership::Drains(WorkerId id) const {
  const Member* const member = Find(id);
  return member != nullptr ? member->drains() : draining_.contains(id);
}

bool Membership::AnyLeaves() const {
  return std::ranges::count(members_ | std::views::values, Duty::kLeaves, &Member::duty) > 0;
}

std::vector<const Member*> Membership::Counted() const {
  std::vector<const Member*> counted;
  for (const Members* const group : {&members_, &unheard_}) {
    for (const auto& [id, member] : *group) {
      if (!member.replaced) counted.push_back(&member);
    }
  }
  return counted;
}

std::map<std::string, const Member*> Membership::ByName() const {
  std::map<std::string, const Member*> named;
  for (const Member* const member : Counted()) named.emplace(member->name(), member);
  return named;
}

bool Membership::HasUnheard() const {
  return awaits_registry_ || !std::ranges::all_of(unheard_ | std::views::values, &Member::drains);
}

Duration Membership::Silence(WorkerId id) const {
  const Member* const member = Find(id);
  const Instant now = host_->Now();
  if (member == nullptr) return now - started_;
  if (member->replaced) return Duration::max();
  if (member->live && !member->no_report_since) return 0s;
  return now - member->missed_since.value_or(member->live ? member->no_report_since.value_or(now)
                                                          : member->heard);
}

void Membership::NoteAnswer(WorkerId id, bool answered) {
  Member& member = members_.at(id);
  member.no_report_since =
      answered ? std::nullopt : std::optional(member.no_report_since.value_or(host_->Now() - 1us));
  if (answered) member.missed_since.reset();
  if (!answered) Doubt(id);
  Review(member);
}

void Membership::Doubt(WorkerId id) {
  if (!IsLive(id)) return;
  Member& member = members_.at(id);
  if (!member.doubted) member.doubted = {.last_tick = ticks_ - member.silent_ticks};
}

void Membership::NoteReached(WorkerId id, bool reached) {
  Member& member = members_.at(id);
  if (reached) member.doubted.reset();
  if (!member.doubted || std::exchange(member.doubted->unreachable, true)) return;
  host_->Log("worker_unreachable", "{} is heard, but takes no connections at {}", member.name(),
             member.peer().address());
}

const Headcount& Membership::headcount() const {
  if (headcount_) return *headcount_;
  std::vector<std::string_view> refused;
  for (const auto& [incarnation, duplicate] : duplicates_.all())
    refused.push_back(duplicate.machine);
  Headcount& count = headcount_.emplace(Headcount::Of(Counted(), refused));
  if (awaits_registry_) count.owing = count.staying = count.expected = kMachinesUnknown;
  return count;
}

std::vector<const Member*> Membership::Usable() const { return headcount().workers; }

std::vector<const Member*> Membership::UsableOrStalling() const {
  std::vector<const Member*> workers = Usable();
  if (slack_for_jobs() == 0s) return workers;
  for (const auto& [id, member] : members_) {
    if (member.for_jobs.stalls && !member.drains() && !member.replaced) workers.push_back(&member);
  }
  return workers;
}

Headcount Membership::HeadcountForJobs() const {
  Headcount count = headcount();
  if (slack_for_jobs() == 0s) return count;
  std::set<std::string_view> writable;
  for (const Member* const worker : UsableOrStalling()) {
    if (!worker->disk_fails()) writable.insert(worker->machine());
  }
  count.writable = writable.size();
  return count;
}

std::vector<const Member*> Membership::Unstuck() const {
  std::vector<const Member*> workers = Usable();
  std::erase_if(workers, [](const Member* one) { return one->stuck(); });
  return workers;
}

std::vector<pb::Peer> Membership::Holders(const pb::Blob& blob) const {
  std::vector<pb::Peer> peers;
  peers.reserve(blob.holders_size());
  for (const int rank : {0, 1, 2}) {
    for (const WorkerId id : HoldersOf(blob)) {
      const Member* const member = Find(id);
      if (member == nullptr || member->replaced) continue;
      if (rank == (member->live ? static_cast<int>(member->late()) : 2))
        peers.push_back(member->peer());
    }
  }
  return peers;
}

std::string Membership::WaitFor(uint32_t copies) const {
  return MachinesWritable() >= copies ? "" : headcount().Lack(copies, Counted());
}

void Membership::SetDraining(const std::set<std::string>& workers) {
  draining_.clear();
  draining_names_.clear();
  for (const std::string& worker : workers) {
    if (const std::optional<uint64_t> id = ParseWholeNumber(worker, 16)) {
      draining_.emplace(*id);
    } else {
      draining_names_.insert(worker);
    }
  }
  if (drains_read_ == Instant::min()) draining_from_before_ = draining_;
  std::erase_if(draining_from_before_, [this](WorkerId id) { return !draining_.contains(id); });
  ReviewAll();
  Changed();
}

void Membership::NoteDrainsRead(Instant began) {
  drains_read_ = began;
  drains_read_again_.NotifyAll();
}

Task<> Membership::DrainsKnown() {
  const Instant oldest = host_->Now() - kDrainNewsAgeMax;
  while (drains_read_ < oldest) co_await drains_read_again_.Wait();
}

void Membership::NoteNotice(WorkerId id) {
  Member& member = members_.at(id);
  member.gave_notice = true;
  member.notice_tick = ticks_;
  Review(member);
}

void Membership::SetMaintenance(std::map<WorkerId, int64_t> until) {
  if (std::exchange(maintained_until_, std::move(until)) != maintained_until_) ReviewAll();
}

bool Membership::IsInMaintenance(WorkerId id) const {
  const auto until = maintained_until_.find(id);
  return until != maintained_until_.end() && clock_.IfKnown().value_or(INT64_MAX) < until->second &&
         (awaits_registry_ || listed_.entries().contains(id));
}

double Membership::ScoreOf(WorkerId worker) const {
  const Member* const member = Find(worker);
  return member == nullptr ? 0 : member->score.At(host_->Now());
}

}  // namespace eshuf
