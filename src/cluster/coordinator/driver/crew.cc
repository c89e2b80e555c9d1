#include "cluster/coordinator/driver/crew.h"

#include <algorithm>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/timing.h"

namespace eshuf {

const WorkerState* Crew::Find(WorkerId worker) const {
  const auto state = states_.find(worker);
  return state != states_.end() ? &state->second : nullptr;
}

bool Crew::TookPart(WorkerId worker) const {
  const WorkerState* const state = Find(worker);
  return state != nullptr && (state->answered || state->tasks != ByKind<uint32_t>{});
}

Duration Crew::SinceAnswer(WorkerId worker) const {
  const WorkerState* const state = Find(worker);
  return state != nullptr && state->answered ? fleet_.host.Now() - *state->answered
                                             : Duration::max();
}

// Heartbeats can be lost on a crowded link that still carries a task's answers.
bool Crew::Answers(WorkerId worker) const {
  const Member* const member = fleet_.roster.Find(worker);
  return member != nullptr && (member->live || fleet_.ViewOf(*member).live ||
                               fleet_.ViewOf(*member).stalls || SinceAnswer(worker) < kDeadAfter);
}

bool Crew::IsSilent(WorkerId worker) const {
  if (!Answers(worker)) return true;
  return fleet_.ViewOf(*fleet_.roster.Find(worker)).overdue &&
         SinceAnswer(worker) > kStatusWait + kLateMargin;
}

bool Crew::Reachable(WorkerId worker) const { return !failed_.contains(worker) && Answers(worker); }

Duration Crew::LateFor(WorkerId worker) const {
  const auto late = late_.find(worker);
  return late != late_.end() ? fleet_.host.Now() - late->second : 0s;
}

std::tuple<bool, bool, double> Crew::Rank(WorkerId worker) const {
  const bool stalls = fleet_.ViewOf(*fleet_.roster.Find(worker)).stalls;
  if (!stalls && !IsLate(worker)) return {};
  return {stalls || IsSilent(worker) || cut_off_.contains(worker), true,
          fleet_.roster.ScoreOf(worker)};
}

const std::vector<const Member*>& Crew::Eligible() {
  if (std::exchange(eligible_generation_, generation()) == generation()) return eligible_;
  eligible_ = WorkersAtHand(fleet_.roster);
  std::erase_if(eligible_, [this](const Member* one) { return !Reachable(one->id()); });
  const auto is_small = [this](const Member* one) { return IsTooSmall(*one); };
  all_small_ = std::ranges::all_of(eligible_, is_small);
  if (!all_small_) std::erase_if(eligible_, is_small);
  const auto is_late = [this](const Member* one) { return late_.contains(one->id()); };
  all_late_ = std::ranges::all_of(eligible_, is_late);
  if (!all_late_) std::erase_if(eligible_, is_late);
  // A full worker leaves its seat to a neighbour, whose disk may have room.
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
  eligible_ = KeepSeated(std::move(eligible_));
  any_unseated_ = eligible_.size() < candidates;
  seated_.clear();
  for (const Member* worker : eligible_) seated_.insert(worker->id());
  const uint64_t start = ((job_ * 0x9e3779b97f4a7c15) >> 32) % std::max(eligible_.size(), 1UL);
  std::ranges::rotate(eligible_, eligible_.begin() + static_cast<ptrdiff_t>(start));
  return eligible_;
}

bool Crew::IsSeated(WorkerId worker) { return !Eligible().empty() && seated_.contains(worker); }

bool Crew::IsOutgrown(WorkerId worker) {
  return !Eligible().empty() && !all_small_ && IsTooSmall(*fleet_.roster.Find(worker));
}

bool Crew::AreAllTooSmall() { return !Eligible().empty() && all_small_; }

bool Crew::TurnToLargerThan(WorkerId worker) {
  const Roster& roster = fleet_.roster;
  const uint64_t too_little = roster.Find(worker)->heartbeat.memory_bytes();
  memory_bytes_ = std::max(memory_bytes_, too_little + 1);
  ++generation_;
  return std::ranges::any_of(roster.members(), [&](const auto& other) {
    return other.second.heartbeat.memory_bytes() > too_little && !other.second.drains() &&
           roster.Silence(other.first) < kRestartMax;
  });
}

bool Crew::IsEligible(WorkerId worker) {
  const Member& member = *fleet_.roster.Find(worker);
  return !Eligible().empty() && (member.takes_work() || seated_.contains(worker)) &&
         !failed_.contains(worker) && (all_small_ || !IsTooSmall(member)) &&
         (all_late_ || !late_.contains(worker));
}

void Crew::NoteFailure(WorkerId worker, std::string_view why) {
  if (!failed_.emplace(worker, fleet_.host.Now()).second) return;
  ++generation_;
  fleet_.host.Log("worker_failed", "job {:016x} goes on without {}: {}", job_,
                  fleet_.roster.Find(worker)->name(), why);
}

void Crew::Review(const std::set<WorkerId>& late) {
  const Instant now = fleet_.host.Now();
  for (const WorkerId worker : room_.TakeRefusers()) {
    if (!any_unseated_) break;
    full_[worker] = now;
    ++generation_;
  }
  generation_ += std::erase_if(
      failed_, [&](const auto& failure) { return now - failure.second >= kRestAfterFailure; });
  generation_ += std::erase_if(late_, [&](const auto& one) { return !late.contains(one.first); });
  for (const WorkerId worker : late) {
    if (!late_.emplace(worker, now).second) continue;
    ++generation_;
    const Member& member = *fleet_.roster.Find(worker);
    if (member.suspect) continue;
    fleet_.host.Log("worker_late", "job {:016x}: {} is {}", job_, member.name(),
                    IsSilent(worker) ? "silent" : "slow");
  }
  changed_ = needs_review();
  generation_reviewed_ = generation();
}

}  // namespace eshuf
