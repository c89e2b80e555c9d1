#include "cluster/coordinator/driver/lateness.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

// A source is late once one puller in this many waits for it.
constexpr double kPullersForEachVote = 8;

constexpr Duration kPatienceMax = 5s;
constexpr Duration kWaitForEachMachine = 20ms;

// A move of its runs ends a source's lateness at once, so this is what is remembered of it.
// One such verdict keeps a slow machine a suspect for about 20 s, and so out of the next jobs.
constexpr double kScoreForLateRuns = 4;

// This makes no suspect. In a crowd, the next job soon shows whether it was only a hiccup.
constexpr double kScoreForWarning = 1;

void Raise(Crew::Verdicts& late, WorkerId worker, Late with) {
  late[worker] = std::max(late[worker], with);
}

}  // namespace

Lateness::Lateness(Fleet fleet, Crew& crew, Duration first_guess, bool keeps_score, bool in_waves)
    : fleet_(fleet),
      crew_(&crew),
      runs_({.stall_guess = first_guess}),
      keeps_score_(keeps_score),
      in_waves_(in_waves),
      began_(fleet.host.Now()),
      judged_(began_) {}

void Lateness::NoteDelivered(const Attempt& attempt) {
  (*crew_)[attempt.worker].owes_since.at(attempt.kind) = fleet_.host.Now();
  if (attempt.kind == pb::TaskId::PARTITION) {
    runs_.NoteEnded(attempt);
  } else if (!attempt.extra) {
    fleet_.scheduler.extra().Earn(*fleet_.roster.Find(attempt.worker));
  }
}

Crew::Verdicts Lateness::Judge(std::span<const Attempt* const> under_way,
                               std::set<WorkerId> stragglers, Duration time_left) {
  for (const WorkerId worker : fleet_.roster.late()) Observation(worker);
  MeasurePulls(under_way);
  MeasureRuns(under_way);
  stragglers.insert(runs_.stalled().begin(), runs_.stalled().end());
  Crew::Verdicts late = Verdicts();
  for (const WorkerId worker : stragglers) {
    Raise(late, worker, Late::kTasks);
    if (!in_waves_) charges_[worker] = Seconds(fleet_.host.Now() - judged_) / Seconds(kLateMargin);
  }
  SpreadOverMachines(late);
  KeepWithinBudget(late);
  Charge(late);
  AvoidBrokenLinks(under_way, time_left, late);
  judged_ = fleet_.host.Now();
  return late;
}

ObservedByJob& Lateness::Observation(WorkerId worker) {
  const auto [entry, is_new] = observed_.try_emplace(worker);
  if (is_new) entry->second = crew_->Observe(worker);
  return entry->second;
}

Crew::Verdicts Lateness::Verdicts() {
  const Duration patience = Patience();
  Crew::Verdicts late;
  for (auto& [worker, observed] : std::exchange(observed_, {})) {
    observed.patience = patience;
    const Late with = ConditionOf(fleet_.ViewOf(*fleet_.roster.Find(worker)), observed).late;
    if (with != Late::kNothing) late[worker] = with;
  }
  return late;
}

// Doing without a machine costs its share of the work so far, so that is worth waiting. Each
// machine that has been found late adds as much again, or the work that one verdict moves could
// cause the next.
Duration Lateness::Patience() const {
  const Duration share = (fleet_.host.Now() - began_) / std::max(fleet_.roster.Machines(), 1U);
  return std::min<Duration>(share * (1 + machines_late_.size()), in_waves_ ? 1s : kPatienceMax) +
         crew_->slack();
}

// In waves a task waits for its sender's pace before it starts.
void Lateness::MeasureRuns(std::span<const Attempt* const> under_way) {
  const auto orders = std::ranges::find(under_way, pb::TaskId::ORDER, &Attempt::kind);
  runs_.Follow({under_way.begin(), orders}, {.now = fleet_.host.Now(),
                                             .slack = Seconds(Patience()),
                                             .wait_share = in_waves_ ? 0 : crew_->WaitShare(),
                                             .crowded = crew_->crowded()});
}

// One late pull does not say which end is at fault. So a puller's vote is split among the machines
// that it waits for, and grows while it gets nothing else. A puller that is at fault itself is late
// with its task.
void Lateness::MeasurePulls(std::span<const Attempt* const> under_way) {
  const Instant now = fleet_.host.Now();
  std::map<WorkerId, double> votes;
  pullers_ = 0;
  for (const Attempt* attempt : under_way) {
    if (attempt->kind != pb::TaskId::ORDER || !attempt->started) continue;
    ++pullers_;
    std::set<std::string_view> machines;
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.stuck_on())) {
      if (const Member* member = fleet_.roster.Find(source)) machines.insert(member->machine());
    }
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.stuck_on())) {
      if (fleet_.roster.Find(source) == nullptr) continue;
      votes[source] += (1 + Seconds(now - attempt->moved)) / static_cast<double>(machines.size());
    }
  }
  const double quorum = std::max(2.0, pullers_ / kPullersForEachVote);
  std::erase_if(votes, [&](const auto& source) { return source.second < quorum; });
  std::erase_if(waited_for_, [&](const auto& source) { return !votes.contains(source.first); });
  for (const auto& [source, count] : votes) {
    Observation(source).for_pulls = now - waited_for_.try_emplace(source, now).first->second;
  }
}

// That needs no budget, since there is nothing to wait for.
void Lateness::AvoidBrokenLinks(std::span<const Attempt* const> under_way, Duration time_left,
                                Crew::Verdicts& late) {
  const Instant now = fleet_.host.Now();
  // The other pairs go on meanwhile, and doing without a worker costs more in a larger cluster.
  const Duration patience = std::min<Duration>(
      (time_left / 4) + (kWaitForEachMachine * fleet_.roster.Machines()), 2 * kPullPatience);
  for (const Attempt* attempt : under_way) {
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.cut_off_from())) {
      // One that has just come back may not have been asked since.
      const Member* const member = fleet_.roster.Find(source);
      if (member != nullptr && member->live && attempt->heard - member->steady_since > kDeadAfter) {
        broken_links_.Note(attempt->worker, source, attempt->heard, patience);
      }
    }
  }
  for (const auto [worker, with] : late) {
    if (with == Late::kSigns) broken_links_.Forget(worker);
  }
  const std::set<WorkerId> before = crew_->cut_off();
  crew_->set_cut_off(broken_links_.ToAvoid(now));
  for (const WorkerId worker : crew_->cut_off()) {
    if (!before.contains(worker)) {
      fleet_.host.Log("links_broken", "{} and other workers cannot reach one another",
                      fleet_.roster.Find(worker)->name());
    }
    Raise(late, worker, Late::kPulls);
  }
}

// Once a third of a machine's workers in the job are late, the rest would follow one by one, and
// each would hold up the job anew.
void Lateness::SpreadOverMachines(Crew::Verdicts& late) const {
  if (late.size() < 2) return;
  std::map<std::string_view, std::vector<WorkerId>> workers_on;
  for (const auto [worker, with] : late) workers_on[fleet_.roster.Find(worker)->machine()];
  for (const auto& [id, member] : fleet_.roster.members()) {
    const auto machine = workers_on.find(member.machine());
    if (member.live && machine != workers_on.end()) machine->second.push_back(id);
  }
  for (const auto& [machine, workers] : workers_on) {
    const auto taking_part =
        std::ranges::count_if(workers, std::bind_front(&Crew::TookPart, crew_));
    for (const Late with : {Late::kTasks, Late::kPulls}) {
      const auto count = std::ranges::count_if(workers, [&](WorkerId worker) {
        return late.contains(worker) && late.at(worker) >= with;
      });
      if (count < 2 || 3 * count < taking_part) break;
      for (const WorkerId worker : workers) Raise(late, worker, with);
    }
  }
}

// The gravest verdicts are paid for first. One on a worker that has had no part in the job undoes
// nothing, and is free. So is a suspect, which an earlier verdict has paid for.
void Lateness::KeepWithinBudget(Crew::Verdicts& late) {
  for (const Late with : {Late::kSigns, Late::kPulls, Late::kTasks}) {
    for (auto& [worker, verdict] : late) {
      if (verdict != with || verdict <= crew_->LateWith(worker) || !crew_->TookPart(worker) ||
          fleet_.roster.Find(worker)->suspect ||
          fleet_.scheduler.extra().TrySpend(*fleet_.roster.Find(worker))) {
        continue;
      }
      verdict = crew_->LateWith(worker);
      charges_.erase(worker);
    }
  }
  std::erase_if(late, [](const auto& one) { return one.second == Late::kNothing; });
}

double Lateness::ScoreForLateRuns(WorkerId worker) const {
  if (in_waves_) return 0;
  const bool was_warned = fleet_.roster.ScoreOf(worker) >= kScoreForWarning / 2;
  return crew_->crowded() && !was_warned ? kScoreForWarning : kScoreForLateRuns;
}

// Every coordinator sees silence for itself, and sees it end. The few pullers of a small job are
// poor witnesses against a source.
void Lateness::Charge(const Crew::Verdicts& late) {
  const double weight =
      std::min(1.0, kPullersForEachVote * pullers_ / (crew_->Eligible().size() + 1) / 2);
  for (const auto [worker, with] : late) {
    if (with == Late::kPulls && crew_->LateWith(worker) < with) {
      charges_[worker] += weight * ScoreForLateRuns(worker);
    }
  }
  for (const auto [worker, score] : std::exchange(charges_, {})) {
    machines_late_.insert(fleet_.roster.Find(worker)->machine());
    if (keeps_score_ && late.at(worker) != Late::kSigns) fleet_.roster.AddToScore(worker, score);
  }
}

}  // namespace eshuf
