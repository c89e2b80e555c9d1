#include "cluster/coordinator/driver/job_workers.h"

#include <algorithm>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/protocol/timing.h"

namespace eshuf {

const WorkerState* JobWorkers::Find(WorkerId worker) const {
  const auto state = states_.find(worker);
  return state != states_.end() ? &state->second : nullptr;
}

bool JobWorkers::TookPart(WorkerId worker) const {
  const WorkerState* const state = Find(worker);
  return state != nullptr && (state->answered || state->tasks != ByKind<uint32_t>{});
}

Duration JobWorkers::SinceAnswer(WorkerId worker) const {
  const WorkerState* const state = Find(worker);
  return state != nullptr && state->answered ? fleet_.host.Now() - *state->answered
                                             : Duration::max();
}

// Heartbeats can be lost on a crowded link that still carries a task's answers.
bool JobWorkers::Answers(WorkerId worker) const {
  const Member* const member = fleet_.membership.Find(worker);
  if (member == nullptr) return false;
  // Among losses, the next machine may go before this one has been missed.
  if (member->overdue && SinceAnswer(worker) > kStatusWait + kLateMargin + slack() &&
      !fleet_.ViewOf(*member).stalls && IsProbablyGone(fleet_.membership, *member)) {
    return false;
  }
  return member->live || fleet_.ViewOf(*member).live || fleet_.ViewOf(*member).stalls ||
         SinceAnswer(worker) < kDeadAfter;
}

bool JobWorkers::IsSilent(WorkerId worker) const {
  if (!Answers(worker)) return true;
  return fleet_.ViewOf(*fleet_.membership.Find(worker)).overdue &&
         SinceAnswer(worker) > kStatusWait + kLateMargin;
}

bool JobWorkers::Reachable(WorkerId worker) const {
  return !failed_.contains(worker) && Answers(worker);
}

Duration JobWorkers::LateFor(WorkerId worker) const {
  const auto late = late_.find(worker);
  return late != late_.end() ? fleet_.host.Now() - late->second : 0s;
}

std::tuple<bool, bool, double> JobWorkers::Rank(WorkerId worker) const {
  const bool stalls = fleet_.ViewOf(*fleet_.membership.Find(worker)).stalls;
  if (!stalls && !IsLate(worker)) return {};
  return {stalls || IsSilent(worker) || cut_off_.contains(worker), true,
          fleet_.membership.ScoreOf(worker)};
}

const std::vector<const Member*>& JobWorkers::Eligible() {
  if (std::exchange(eligible_generation_, generation()) == generation()) return eligible_;
  eligible_ = WorkersAtHand(fleet_.membership);
  std::erase_if(eligible_, [this](const Member* one) { return !Reachable(one->id()); });
  const auto is_small = [this](const Member* one) { return IsTooSmall(*one); };
  all_small_ = std::ranges::all_of(eligible_, is_small);
  if (!all_small_) std::erase_if(eligible_, is_small);
  const auto is_late = [this](const Member* one) { return late_.contains(one->id()); };
  all_late_ = std::ranges::all_of(eligible_, is_late);
  if (!all_late_) std::erase_if(eligible_, is_late);
  // A full worker leaves its place to a neighbour, whose disk may have room.
  std::multimap<Instant, const Member*> once_full;
  std::erase_if(eligible_, [&](const Member* one) {
    const auto full = full_.find(one->id());
    if (full != full_.end()) once_full.emplace(full->second, one);
    return full != full_.end();
  });
  for (const auto& [when, one] : once_full) eligible_.push_back(one);
  const size_t candidates = eligible_.size();
  // A first task on a disk that is known to hang would take seconds to be found late.
  const auto hangs = [this](const Member* one) { return one->stuck() && !TookPart(one->id()); };
  if (!std::ranges::all_of(eligible_, hangs)) std::erase_if(eligible_, hangs);
  eligible_ = SelectWithinCores(std::move(eligible_));
  any_unselected_ = eligible_.size() < candidates;
  selected_.clear();
  for (const Member* worker : eligible_) selected_.insert(worker->id());
  const uint64_t start = ((job_ * 0x9e3779b97f4a7c15) >> 32) % std::max(eligible_.size(), 1UL);
  std::ranges::rotate(eligible_, eligible_.begin() + static_cast<ptrdiff_t>(start));
  return eligible_;
}

bool JobWorkers::IsSelected(WorkerId worker) {
  return !Eligible().empty() && selected_.contains(worker);
}

bool JobWorkers::IsOutgrown(WorkerId worker) {
  return !Eligible().empty() && !all_small_ && IsTooSmall(*fleet_.membership.Find(worker));
}

bool JobWorkers::AreAllTooSmall() { return !Eligible().empty() && all_small_; }

bool JobWorkers::TurnToLargerThan(WorkerId worker) {
  const Membership& membership = fleet_.membership;
  const uint64_t too_little = membership.Find(worker)->heartbeat.memory_bytes();
  memory_bytes_ = std::max(memory_bytes_, too_little + 1);
  ++generation_;
  return std::ranges::any_of(membership.members(), [&](const auto& other) {
    return other.second.heartbeat.memory_bytes() > too_little && !other.second.drains() &&
           membership.Silence(other.first) < kRestartMax;
  });
}

bool JobWorkers::IsEligible(WorkerId worker) {
  const Member& member = *fleet_.membership.Find(worker);
  return !Eligible().empty() && (member.takes_work() || selected_.contains(worker)) &&
         !failed_.contains(worker) && (all_small_ || !IsTooSmall(member)) &&
         (all_late_ || !late_.contains(worker));
}

void JobWorkers::NoteFailure(WorkerId worker, std::string_view why) {
  if (!failed_.emplace(worker, fleet_.host.Now()).second) return;
  ++generation_;
  fleet_.host.Log("worker_failed", "job {:016x} goes on without {}: {}", job_,
                  fleet_.membership.Find(worker)->name(), why);
}

void JobWorkers::Review(const std::set<WorkerId>& late) {
  const Instant now = fleet_.host.Now();
  for (const WorkerId worker : room_.TakeRefusers()) {
    if (!any_unselected_) break;
    full_[worker] = now;
    ++generation_;
  }
  generation_ += std::erase_if(
      failed_, [&](const auto& failure) { return now - failure.second >= kRestAfterFailure; });
  generation_ += std::erase_if(late_, [&](const auto& one) { return !late.contains(one.first); });
  for (const WorkerId worker : late) {
    if (!late_.emplace(worker, now).second) continue;
    ++generation_;
    const Member& member = *fleet_.membership.Find(worker);
    if (member.suspect) continue;
    fleet_.host.Log("worker_late", "job {:016x}: {} is {}", job_, member.name(),
                    IsSilent(worker) ? "silent" : "slow");
  }
  // A worker can stop answering without any change in the membership.
  for (const WorkerId worker : fleet_.membership.late()) {
    if (Answers(worker)) fading_.insert(worker);
  }
  generation_ += std::erase_if(fading_, [this](WorkerId worker) { return !Answers(worker); });
  changed_ = needs_review();
  if (changed_) {
    fading_.clear();
    for (const auto& [id, member] : fleet_.membership.members()) {
      if ((!member.live || member.overdue) && Answers(id)) fading_.insert(id);
    }
  }
  generation_reviewed_ = generation();
}

}  // namespace eshuf
