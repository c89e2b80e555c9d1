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

constexpr size_t kWaitsRemembered = 1024;

// A source is late once one puller in this many waits for it.
constexpr double kPullersForEachVote = 8;

constexpr Duration kPatienceMax = 5s;

// In waves all workers wait for a late one, and a verdict that proves wrong undoes no work.
constexpr Duration kWavePatienceMax = 1s;
constexpr Duration kPaceMemoryMin = 1s;
constexpr Duration kLeadMax = 1s;

// Beside other jobs, a task's time varies with whatever else its machine has been given.
constexpr int kCrowdSpread = 2;
constexpr int kCrowdedWaitForEachEffort = 16;
constexpr Duration kWaitExcusedMax = 10s;

// Beyond this many first guesses, even most of the workers can be late.
constexpr int kSlowdownMax = 8;

// A move of its runs ends a source's lateness at once, so this is what is remembered of it.
// One such verdict keeps a slow machine a suspect for about 20 s, and so out of the next jobs.
constexpr double kScoreForLateRuns = 4;

// This makes no suspect. In a crowd, the next job soon shows whether it was only a hiccup.
constexpr double kScoreForWarning = 1;

// A task in waves goes on when it is not waited for, and so shows whether its worker has recovered.
// It has a quarter of a lap for that, so that even a short job warns the next.
constexpr Duration kHiccupMax = 15s;

// Equal workers that share disks and cores with other work differ by about as much.
constexpr int kSlackForEachStandstill = 2;

constexpr Duration kStuckPatience = 10s;

// Stragglers are few. If more machines are found late, it is the job's patience that is wrong.
uint32_t StragglersMax(uint32_t machines) { return std::min(machines / 2, 2 + (machines / 10)); }

// Half of all waiting was in longer waits. Tasks that share a worker end in
// bunches, so by count most waits are short.
Duration MedianByTime(const std::deque<Duration>& recent) {
  std::vector<Duration> waits(recent.begin(), recent.end());
  std::ranges::sort(waits);
  Duration left = std::reduce(waits.begin(), waits.end()) / 2;
  return *std::ranges::find_if(waits, [&left](Duration wait) { return (left -= wait) <= 0s; });
}

Duration TimeStoring(const Attempt& attempt) {
  return std::chrono::duration_cast<Duration>(1s * attempt.status.seconds_storing());
}

std::map<WorkerId, Duration> LongestOnEach(std::span<const Attempt* const> attempts,
                                           const auto& measure) {
  std::map<WorkerId, Duration> longest;
  for (const Attempt* attempt : attempts) {
    const Duration length = measure(*attempt);
    if (length > 0s) longest[attempt->worker] = std::max(longest[attempt->worker], length);
  }
  return longest;
}

void Raise(Crew::Verdicts& late, WorkerId worker, Late with) {
  late[worker] = std::max(late[worker], with);
}

}  // namespace

Lateness::Lateness(Fleet fleet, Crew& crew, Duration first_guess, bool keeps_score, uint32_t waves,
                   uint32_t waves_open)
    : fleet_(fleet),
      crew_(&crew),
      first_guess_(first_guess),
      keeps_score_(keeps_score),
      waves_(waves),
      waves_open_(waves_open),
      standstills_(first_guess),
      stores_(first_guess),
      began_(fleet.host.Now()),
      judged_(began_) {}

void Lateness::NoteDelivered(const Attempt& attempt) {
  if (attempt.kind == pb::TaskId::ORDER && !attempt.extra) {
    fleet_.scheduler.extra().Earn(*fleet_.roster.Find(attempt.worker));
  }
  const Instant now = fleet_.host.Now();
  const Instant since =
      std::max(std::exchange((*crew_)[attempt.worker].owes_since.at(attempt.kind), now),
               could_begin_.at(attempt.kind));
  std::deque<Duration>& waits = waits_.at(attempt.kind);
  waits.push_back(Effort(since, attempt.started.value_or(since)));
  if (waits.size() > kWaitsRemembered) waits.pop_front();
  if (attempt.kind != pb::TaskId::PARTITION || wave_time_ == 0s) return;
  // A worker that is a little late with each run sets the pace of all, and one that is late once
  // only uses up waves that were ready.
  Duration& arrears = arrears_[attempt.worker];
  arrears = std::max(arrears + waits.back() - (wave_time_ * 5 / 4),
                     -std::min(wave_time_ * waves_open_ / 2, kLeadMax));
}

// For how long a worker has been at a result that it has owed `since` then. Waiting for its turn
// behind other jobs is not its fault, and counts only so that a line that never moves is noticed.
Duration Lateness::Effort(Instant since, Instant started) const {
  const Instant turn = std::max(since, started);
  const Duration excused = std::min(turn - since, kWaitExcusedMax);
  return fleet_.host.Now() - since - excused +
         (excused / (crew_->crowded() ? kCrowdedWaitForEachEffort : 2));
}

Crew::Verdicts Lateness::Judge(std::span<const Attempt* const> under_way, bool runs_missing,
                               bool waits_for_seats) {
  const Instant now = fleet_.host.Now();
  if (waves_ > 0) {
    MeasurePaces(under_way);
  } else if (runs_missing) {
    could_begin_[pb::TaskId::ORDER] = now;
  } else {
    waits_[pb::TaskId::PARTITION] = {};  // Runs that are made again share the disks with pulls.
  }
  for (const WorkerId worker : fleet_.roster.late()) Observation(worker);
  MeasurePulls(under_way);
  MeasureTasks(under_way, pb::TaskId::PARTITION);
  if (!waits_for_seats || !crew_->crowded()) MeasureTasks(under_way, pb::TaskId::ORDER);
  MeasureSlack(under_way);
  Crew::Verdicts late = Verdicts();
  SpreadOverMachines(late);
  KeepWithinBudget(late);
  Charge(late);
  GrowIfMistaken(late);
  AvoidBrokenLinks(under_way, late);
  for (const auto [worker, with] : late) {
    arrears_.erase(worker);
    // A worker on a slow link is silent for a moment again and again, and must still be measured.
    const bool was_away =
        with == Late::kSigns && crew_->LateFor(worker) >= crew_->slack() - fleet_.slack();
    if (was_away || (with == Late::kWaves && crew_->LateWith(worker) < with)) {
      paces_.Forget(worker);
    }
    if (with == Late::kWaves) behind_.insert(worker);
  }
  judged_ = now;
  return late;
}

ObservedByJob& Lateness::Observation(WorkerId worker) {
  const auto [entry, is_new] = observed_.try_emplace(worker);
  if (is_new) entry->second = crew_->Observe(worker);
  return entry->second;
}

Crew::Verdicts Lateness::Verdicts() {
  const Instant now = fleet_.host.Now();
  std::erase_if(stuck_since_,
                [this](const auto& one) { return !fleet_.roster.Find(one.first)->stuck(); });
  for (const auto [worker, since] : stuck_since_) Observation(worker);
  const Duration patience = Patience();
  const Duration waited = std::min(fleet_.host.Now() - judged_, kStatusWait);
  Crew::Verdicts late;
  for (auto& [worker, observed] : std::exchange(observed_, {})) {
    observed.patience = patience;
    observed.fills_links = waves_ > 0 && !paces_.AreKnown();
    // Slowness all over does not explain a disk that goes on hanging after most have recovered.
    const bool hangs = fleet_.roster.Find(worker)->stuck() &&
                       now - stuck_since_.try_emplace(worker, now).first->second > kStuckPatience;
    if (hangs) observed.patience -= crew_->slack() - fleet_.slack();
    const Late with = ConditionOf(fleet_.ViewOf(*fleet_.roster.Find(worker)), observed).late;
    if (with != Late::kNothing) late[worker] = with;
    // Nor does the usual lap, in which a hang of all may still count.
    if (hangs && waves_ > 0 && crew_->LateFor(worker) > kStuckPatience)
      Raise(late, worker, Late::kWaves);
    if (!observed.result_is_late()) continue;
    charges_[worker] = Seconds(waited) / Seconds(std::max(observed.for_result->usual, kLateMargin));
  }
  return late;
}

// Doing without a machine costs its share of the work so far, so that is worth waiting. Each
// machine that has been found late adds as much again, or the work that one verdict moves could
// cause the next.
Duration Lateness::Patience() const {
  const Duration share = (fleet_.host.Now() - began_) / std::max(fleet_.roster.Machines(), 1U);
  return std::min<Duration>(share * (1 + machines_late_.size()),
                            waves_ > 0 ? kWavePatienceMax : kPatienceMax) +
         crew_->slack();
}

// In waves, the workers that stand in for another have more to do than the rest until the end.
int Lateness::Spread() const { return crew_->crowded() || has_stand_ins_ ? kCrowdSpread : 1; }

// `so_far` has the present wait for each busy worker. If that is long for a third of the job's
// workers, then the whole cluster has slowed down.
Duration Lateness::Usual(const std::deque<Duration>& waits, std::vector<Duration> so_far) const {
  const int spread = Spread();
  const Duration earlier =
      waits.size() < so_far.size() ? first_guess_ : spread * MedianByTime(waits);
  const size_t third = (std::min(crew_->Eligible().size(), waits.size() + so_far.size()) / 3) + 1;
  if (so_far.size() <= third) return earlier;
  std::ranges::nth_element(so_far, so_far.begin() + static_cast<ptrdiff_t>(third), std::greater());
  return std::clamp(spread * so_far[third], earlier,
                    std::max(earlier, kSlowdownMax * (first_guess_ + crew_->slack())));
}

// By the time since its last result, which does not depend on how many tasks it runs at once.
void Lateness::MeasureTasks(std::span<const Attempt* const> under_way, TaskKind kind) {
  const Instant now = fleet_.host.Now();
  std::map<WorkerId, Instant> first_started;
  // A task in waves owes no result while it pulls, nor does one that waits for its memory.
  std::set<WorkerId> pulling;
  for (const Attempt* attempt : under_way) {
    if (attempt->kind == kind && attempt->waves_lacked > 0) pulling.insert(attempt->worker);
  }
  for (const Attempt* attempt : under_way) {
    if (attempt->kind != kind || attempt->follows_waves) continue;
    if (!attempt->started && pulling.contains(attempt->worker)) continue;
    Instant& first = first_started.try_emplace(attempt->worker, now).first->second;
    first = std::min(first, attempt->started.value_or(now));
  }
  if (first_started.empty()) return;
  std::vector<Duration> efforts;
  for (const auto [worker, started] : first_started) {
    const Instant since = std::max((*crew_)[worker].owes_since.at(kind), could_begin_.at(kind));
    efforts.push_back(Effort(since, started));
  }
  const Duration usual = Usual(waits_.at(kind), efforts);
  for (size_t index = 0; const auto [worker, started] : first_started) {
    Wait wait{.length = efforts[index++], .usual = usual};
    if (kind == pb::TaskId::PARTITION && arrears_.contains(worker))
      wait.length += arrears_.at(worker);
    if (wait.Excess() <= 0s) continue;
    std::optional<Wait>& worst = Observation(worker).for_result;
    if (!worst || worst->Excess() < wait.Excess()) worst = wait;
  }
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

// A task may stand still for as long as the open waves last, and hold nobody up. No lap is quicker
// than making its runs.
void Lateness::MeasurePaces(std::span<const Attempt* const> under_way) {
  has_stand_ins_ = std::ranges::any_of(under_way, [](const Attempt* attempt) {
    return attempt->extra && attempt->kind == pb::TaskId::ORDER;
  });
  // A task that waits for a source which is silent is busy through no fault of its own.
  const auto is_to_blame = [this](WorkerId source) {
    return !crew_->Reachable(source) || crew_->LateWith(source) == Late::kSigns;
  };
  for (const Attempt* attempt : under_way) {
    if (crew_->LateWith(attempt->worker) < Late::kWaves &&
        std::ranges::any_of(IdsIn<WorkerId>(attempt->status.stuck_on()), is_to_blame)) {
      paces_.Forget(attempt->worker);
    }
  }
  // The first task to run out of room is no slower than the others, if its part takes no longer.
  const Duration usual_store = stores_.Follow(LongestOnEach(under_way, TimeStoring),
                                              fleet_.host.Now(), crew_->Eligible().size());
  for (const Attempt* attempt : under_way) {
    const Duration storing = TimeStoring(*attempt);
    if (attempt->status.held_up() && storing > kWavePatienceMax &&
        storing < LateAfter(usual_store)) {
      paces_.Forget(attempt->worker);
    }
  }
  // One that is taken back would otherwise be late again for the time that it has already lost.
  std::erase_if(behind_, [this](WorkerId worker) {
    const bool is_back = crew_->LateWith(worker) < Late::kWaves;
    if (is_back) paces_.Forget(worker);
    return is_back;
  });
  const Duration open_for = std::min(paces_.UsualLap() / waves_ * waves_open_, kPatienceMax);
  paces_.Follow(under_way, fleet_.host.Now(), kPaceMemoryMin + open_for + (2 * Patience()));
  const std::deque<Duration>& for_runs = waits_[pb::TaskId::PARTITION];
  const Duration scan = for_runs.empty() ? 0s : MedianByTime(for_runs) * waves_;
  const Duration lap = std::max(paces_.UsualLap(), scan) * (crew_->crowded() ? kCrowdSpread : 1);
  const PaceNorm norm{
      .lap = lap, .spread = crew_->crowded() ? 1 : Spread(), .waves_open = waves_open_};
  wave_time_ = lap * norm.spread / waves_;
  if (!paces_.AreKnown()) return;
  for (const auto& [worker, pace] : paces_.SlowerThan(norm, behind_))
    Observation(worker).pace = pace;
}

// For how long it has shown no progress, unless it may be waiting for other workers.
Duration Lateness::StandstillOf(const Attempt& attempt) const {
  const Instant now = fleet_.host.Now();
  const Member& member = *fleet_.roster.Find(attempt.worker);
  if (!member.live) return 0s;  // Silences are the roster's to measure.
  const Instant owed =
      std::max((*crew_)[attempt.worker].owes_since.at(attempt.kind), member.steady_since);
  if (attempt.kind == pb::TaskId::PARTITION)
    return now - std::max(owed, attempt.started.value_or(now));
  // In waves, the first tasks get their memory once the job before has stored its last parts.
  if (!attempt.started) return waves_ > 0 && !attempt.extra ? now - owed : 0s;
  if (attempt.status.fraction() >= kFractionPulled) return now - std::max(owed, attempt.gained);
  return attempt.status.held_up() ? std::min(TimeStoring(attempt), now - attempt.gained) : 0s;
}

void Lateness::MeasureSlack(std::span<const Attempt* const> under_way) {
  const Duration usual =
      standstills_.Follow(LongestOnEach(under_way, std::bind_front(&Lateness::StandstillOf, this)),
                          fleet_.host.Now(), crew_->Eligible().size());
  const Instant now = fleet_.host.Now();
  const auto gets_on = [&](const Attempt* one) { return now - one->gained < kLateMargin + usual; };
  if (std::ranges::any_of(under_way, gets_on)) worked_ += std::min(now - judged_, kStatusWait);
  crew_->set_own_slack(std::max(grown_, kSlackForEachStandstill * (usual - kWavePatienceMax)));
}

// Verdicts then come ever more rarely, so the work that they undo cannot keep the job from ending.
void Lateness::GrowIfMistaken(const Crew::Verdicts& late) {
  for (const auto [worker, with] : late) {
    const Member& member = *fleet_.roster.Find(worker);
    if (with == Late::kSigns || with <= crew_->LateWith(worker) || !crew_->TookPart(worker))
      continue;
    machines_blamed_.insert(member.machine());
    if (machines_blamed_.size() > StragglersMax(fleet_.roster.Machines())) {
      grown_ = worked_ / 2;
    }
  }
}

// That needs no budget, since there is nothing to wait for.
void Lateness::AvoidBrokenLinks(std::span<const Attempt* const> under_way, Crew::Verdicts& late) {
  const Instant now = fleet_.host.Now();
  for (const Attempt* attempt : under_way) {
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.cut_off_from())) {
      // One that has just come back may not have been asked since.
      const Member* const member = fleet_.roster.Find(source);
      if (member != nullptr && member->live && attempt->heard - member->steady_since > kDeadAfter) {
        broken_links_.Note(attempt->worker, source, attempt->heard);
      }
    }
  }
  for (const auto [worker, with] : late) {
    if (with == Late::kSigns) broken_links_.Forget(worker);
  }
  crew_->set_cut_off(broken_links_.ToAvoid(now));
  for (const WorkerId worker : crew_->cut_off()) {
    if (crew_->LateWith(worker) < Late::kWaves) {
      fleet_.host.Log("links_broken", "{} and other workers cannot reach one another",
                      fleet_.roster.Find(worker)->name());
    }
    Raise(late, worker, Late::kWaves);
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
  for (const Late with : {Late::kSigns, Late::kWaves, Late::kPulls, Late::kTasks}) {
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
  if (waves_ > 0) return crew_->HasRelapsed(worker) ? kScoreForLateRuns : 0;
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
    } else if (with == Late::kWaves) {
      const Duration passed = std::min(fleet_.host.Now() - judged_, kStatusWait);
      const Duration hiccup = std::min(paces_.UsualLap() / 4, kHiccupMax);
      charges_[worker] += crew_->LateFor(worker) > hiccup ? Seconds(passed) : 0;
    }
  }
  for (const auto [worker, score] : std::exchange(charges_, {})) {
    machines_late_.insert(fleet_.roster.Find(worker)->machine());
    if (keeps_score_ && late.at(worker) != Late::kSigns) fleet_.roster.AddToScore(worker, score);
  }
}

}  // namespace eshuf
