#include "cluster/coordinator/driver/stragglers.h"

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Below this share of the median speed, a worker is the likelier cause of a link that seems broken.
constexpr double kSlowEndShare = 0.5;

// A source is late once one puller in this many waits for it.
constexpr double kPullersForEachVote = 8;

constexpr Duration kTimeoutMax = 2 * kDeadAfter;

constexpr Duration kHangTimeout = kHealingGraceBesideJobs / 2;

// Among more machines, more pairs stall by chance, and for longer.
constexpr FixedDuration kLinkTimeoutForEachMachine = 20ms;

// A move of its runs ends the wait for a source at once, so this is what is remembered of it. One
// such verdict keeps a slow machine a suspect for about 20 s, and so out of the next jobs.
constexpr double kScoreForLateRuns = 4;

// This makes no suspect. In a crowd, the next job soon shows whether it was only a hiccup.
constexpr double kScoreForWarning = 1;

// A worker that is cut off from some others can be found slow before enough of them have voted. Its
// runs then move, so they never do, and they would seem slow for no cause.
void AddSlowSources(std::span<const Attempt* const> orders, const std::set<WorkerId>& slow,
                    std::set<WorkerId>& awaited) {
  std::set<WorkerId> stuck;
  for (const Attempt* attempt : orders) {
    if (!attempt->status.stuck_on().empty()) stuck.insert(attempt->worker);
  }
  for (const Attempt* attempt : orders) {
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.stuck_on())) {
      if (slow.contains(source) && stuck.contains(source)) awaited.insert(source);
    }
  }
}

}  // namespace

Stragglers::Stragglers(Fleet fleet, JobWorkers& job_workers, Duration first_guess, bool keeps_score,
                       bool in_waves)
    : fleet_(fleet),
      job_workers_(&job_workers),
      first_guess_(first_guess),
      runs_({.stall_guess = first_guess}),
      keeps_score_(keeps_score && !in_waves),
      in_waves_(in_waves),
      began_(fleet.host.Now()),
      reviewed_(began_) {}

void Stragglers::NoteDelivered(const Attempt& attempt) {
  if (attempt.kind == pb::TaskId::PARTITION) {
    runs_.NoteEnded(attempt);
  } else if (!attempt.extra) {
    fleet_.scheduler.extra().Earn(*fleet_.membership.Find(attempt.worker));
  }
}

std::set<WorkerId> Stragglers::Find(std::span<const Attempt* const> under_way,
                                    std::set<WorkerId> slow, const Speeds& order_speeds,
                                    Duration time_left) {
  const Instant now = fleet_.host.Now();
  const auto first_order = std::ranges::find(under_way, pb::TaskId::ORDER, &Attempt::kind);
  const std::span orders(first_order, under_way.end());
  AddSlowReaders({under_way.begin(), first_order}, slow);
  std::set<WorkerId> awaited = AwaitedSources(orders);
  const auto must_wait = [this](WorkerId worker) { return !MayDoWithout(worker); };
  std::erase_if(slow, must_wait);
  std::erase_if(awaited, must_wait);
  AddSlowSources(orders, slow, awaited);
  AddToScores(slow, awaited, orders.size());
  slow.merge(awaited);
  for (const WorkerId worker : slow) found_[worker] = now;

  // A worker that has lost its work to others is not slow any more, and would be again with the
  // next.
  std::set<WorkerId> late;
  for (const auto [worker, when] : found_) {
    if (now - when < kRestAfterFailure || fleet_.membership.Find(worker)->stuck())
      late.insert(worker);
  }
  for (const WorkerId worker : fleet_.membership.late()) {
    const bool is_suspect = fleet_.ViewOf(*fleet_.membership.Find(worker)).suspect;
    if (is_suspect || (job_workers_->IsSilent(worker) && MayDoWithout(worker))) late.insert(worker);
  }
  AddNeighbours(late);
  FindBrokenLinks(orders, order_speeds, time_left);
  late.insert(job_workers_->cut_off().begin(), job_workers_->cut_off().end());
  reviewed_ = now;
  return late;
}

// Doing without a machine costs its share of the work so far, so that is worth waiting. Each worker
// that has been found late adds as much again, or the work that one verdict moves could cause the
// next.
// In waves the other senders go on meanwhile, and the first to fill its disk's queue is no slower.
Duration Stragglers::Timeout() const {
  if (in_waves_) return std::min(first_guess_, kTimeoutMax) + job_workers_->slack();
  const Duration share = (fleet_.host.Now() - began_) / std::max(fleet_.membership.Machines(), 1U);
  return std::min<Duration>(share * (1 + found_.size()), kTimeoutMax) + job_workers_->slack();
}

// In waves a task waits to start while its worker has runs that are not sent yet.
void Stragglers::AddSlowReaders(std::span<const Attempt* const> partitions,
                                std::set<WorkerId>& slow) {
  const Instant now = fleet_.host.Now();
  const auto wait_share = [this](WorkerId worker) {
    if (!in_waves_) return job_workers_->WaitShare();
    return (*job_workers_)[worker].unsent_bytes > 0 ? 0 : JobWorkers::kCrowdedWaitShare;
  };
  runs_.Follow(partitions, {.now = now,
                            .slack = Seconds(Timeout()),
                            .wait_share = wait_share,
                            .crowded = job_workers_->crowded()});
  slow.insert(runs_.stalled().begin(), runs_.stalled().end());
  for (const Attempt* task : partitions) {
    // A disk that goes on hanging, unlike the others, is not excused by an earlier hang of all.
    const Member& worker = *fleet_.membership.Find(task->worker);
    if (worker.stuck() && worker.disk_stalls.stood_out() > kHangTimeout) slow.insert(task->worker);
  }
}

// One late pull does not say which end is at fault. So a puller's vote is split among the machines
// that it waits for, and grows while it gets nothing else. A puller that is at fault itself loses
// its cells.
std::set<WorkerId> Stragglers::AwaitedSources(std::span<const Attempt* const> orders) {
  const Instant now = fleet_.host.Now();
  std::map<WorkerId, double> votes;
  double pullers = 0;
  for (const Attempt* attempt : orders) {
    if (!attempt->started) continue;
    ++pullers;
    std::set<std::string_view> machines;
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.stuck_on())) {
      if (const Member* member = fleet_.membership.Find(source)) machines.insert(member->machine());
    }
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.stuck_on())) {
      if (fleet_.membership.Find(source) == nullptr) continue;
      votes[source] += (1 + Seconds(now - attempt->moved)) / static_cast<double>(machines.size());
    }
  }
  const double quorum = std::max(2.0, pullers / kPullersForEachVote);
  std::erase_if(votes, [&](const auto& source) { return source.second < quorum; });
  std::erase_if(awaited_since_, [&](const auto& source) { return !votes.contains(source.first); });
  std::set<WorkerId> awaited;
  for (const auto& [source, count] : votes) {
    const Instant since = awaited_since_.try_emplace(source, now).first->second;
    if (now - since >= Timeout() && !job_workers_->IsSilent(source)) awaited.insert(source);
  }
  return awaited;
}

// Once a third of a machine's workers in the job are late, the rest would follow one by one, and
// each would hold up the job anew.
void Stragglers::AddNeighbours(std::set<WorkerId>& late) const {
  if (late.size() < 2) return;
  std::map<std::string_view, std::vector<WorkerId>> workers_on;
  for (const WorkerId worker : late) workers_on[fleet_.membership.Find(worker)->machine()];
  for (const auto& [id, member] : fleet_.membership.members()) {
    const auto machine = workers_on.find(member.machine());
    if (member.live && machine != workers_on.end()) machine->second.push_back(id);
  }
  for (const auto& [machine, workers] : workers_on) {
    const auto taking_part =
        std::ranges::count_if(workers, std::bind_front(&JobWorkers::TookPart, job_workers_));
    const auto count =
        std::ranges::count_if(workers, [&](WorkerId one) { return late.contains(one); });
    if (count >= 2 && 3 * count >= taking_part) late.insert(workers.begin(), workers.end());
  }
}

// A verdict on a worker that has had no part in the job undoes nothing, and is free.
bool Stragglers::MayDoWithout(WorkerId worker) const {
  return job_workers_->IsLate(worker) || !job_workers_->TookPart(worker) ||
         fleet_.scheduler.extra().TrySpend(*fleet_.membership.Find(worker));
}

// Every coordinator sees silence for itself, and sees it end. The few pullers of a small job are
// poor evidence against a source.
void Stragglers::AddToScores(const std::set<WorkerId>& slow, const std::set<WorkerId>& awaited,
                             size_t pullers) {
  if (!keeps_score_) return;
  if (!awaited.empty()) excused_until_ = reviewed_ + kRestAfterFailure;
  const Duration waited = std::min(fleet_.host.Now() - reviewed_, kStatusWait);
  for (const WorkerId worker : slow) {
    if (job_workers_->IsSilent(worker) || reviewed_ < excused_until_) continue;
    fleet_.membership.AddToScore(worker,
                                 Seconds(waited) / Seconds(kLateMargin + job_workers_->slack()));
  }
  const double weight = std::min(1.0, kPullersForEachVote * static_cast<double>(pullers) /
                                          (job_workers_->Eligible().size() + 1) / 2);
  for (const WorkerId worker : awaited) {
    if (job_workers_->IsLate(worker)) continue;
    const bool is_warning =
        job_workers_->crowded() && fleet_.membership.ScoreOf(worker) < kScoreForWarning / 2;
    fleet_.membership.AddToScore(worker,
                                 weight * (is_warning ? kScoreForWarning : kScoreForLateRuns));
  }
}

// That needs no budget, since there is nothing to wait for. But the other pairs go on meanwhile, so
// there is time to be sure. A worker that has just been silent may not have been asked since.
void Stragglers::FindBrokenLinks(std::span<const Attempt* const> orders, const Speeds& speeds,
                                 Duration time_left) {
  const Duration timeout = std::min<Duration>(
      (time_left / 4) + (kLinkTimeoutForEachMachine * fleet_.membership.Machines()),
      2 * kPullTimeout);
  for (const Attempt* attempt : orders) {
    for (const WorkerId source : IdsIn<WorkerId>(attempt->status.cut_off_from())) {
      const Member* const member = fleet_.membership.Find(source);
      if (member != nullptr && member->live && attempt->heard - member->steady_since > kDeadAfter) {
        broken_links_.Note(attempt->worker, source, attempt->heard, timeout);
      }
    }
  }
  for (const WorkerId worker : fleet_.membership.late()) {
    if (job_workers_->IsSilent(worker)) broken_links_.Forget(worker);
  }
  const auto is_slow = [&speeds](WorkerId worker) {
    return speeds.Of(worker).capacity < kSlowEndShare * speeds.median();
  };
  const std::set<WorkerId>& cut_off = broken_links_.ToAvoid(fleet_.host.Now(), is_slow);
  for (const WorkerId worker : cut_off) {
    if (job_workers_->cut_off().contains(worker)) continue;
    fleet_.host.Log("links_broken", "{} and other workers cannot reach one another",
                    fleet_.membership.Find(worker)->name());
  }
  job_workers_->set_cut_off(cut_off);
}

}  // namespace eshuf
