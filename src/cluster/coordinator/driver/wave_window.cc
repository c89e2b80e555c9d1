#include "cluster/coordinator/driver/wave_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr double kLapsMax = 1.5;
constexpr Duration kPaceMemory = 1s;
constexpr double kNeverIdle = 0.9;

}  // namespace

WaveWindow::WaveWindow(Fleet fleet, const Crew& crew, const pb::ExchangeJob& job, uint32_t open_max)
    : fleet_(fleet),
      crew_(&crew),
      waves_(&job.waves()),
      count_(job.waves().count()),
      open_max_(open_max),
      judged_(fleet.host.Now()) {
  if (count_ == 0) open_.push_back(0);
}

bool WaveWindow::Adopt(SlotRange run) {
  if (count_ == 0) return true;
  if (run.begin / waves_->stripe_slots() != (run.end - 1) / waves_->stripe_slots()) return false;
  if (const uint32_t wave = WaveOf(*waves_, run.begin); !IsOpen(wave)) {
    open_.insert(std::ranges::upper_bound(open_, wave), wave);
    next_ = (open_.back() + 1) % count_;
  }
  return true;
}

bool WaveWindow::IsOpen(uint32_t wave) const { return std::ranges::count(open_, wave) > 0; }

// One that has not begun to pull lacks all.
bool WaveWindow::Lacks(const Attempt& attempt, uint32_t wave) const {
  return std::cmp_not_equal(attempt.status.lacks_wave_size(), count_) ||
         attempt.status.lacks_wave(static_cast<int>(wave));
}

bool WaveWindow::LacksOpen(const Attempt& attempt) const {
  return std::ranges::any_of(open_, [&](uint32_t wave) { return Lacks(attempt, wave); });
}

bool WaveWindow::WaitsFor(const Attempt& attempt) const {
  if (count_ == 0 || attempt.kind != pb::TaskId::ORDER || !crew_->Reachable(attempt.worker))
    return false;
  if (const auto pace = paces_.find(attempt); pace != paces_.end() && pace->second.left_behind)
    return false;
  const auto& lacks = attempt.status.lacks_wave();
  return std::cmp_not_equal(lacks.size(), count_) || std::ranges::count(lacks, true) > 0;
}

bool WaveWindow::KeepsUp(const Attempt& attempt) const {
  return more_to_open_ && stalled_for() < kTaskIdleMax && WaitsFor(attempt);
}

std::set<WorkerId> WaveWindow::LeftBehind() const {
  std::set<WorkerId> workers;
  for (const auto& [attempt, pace] : paces_) {
    if (pace.left_behind) workers.insert(attempt.worker);
  }
  return workers;
}

void WaveWindow::Pace::Follow(const pb::TaskStatus& status) {
  const double passed = status.seconds() - seconds;
  if (passed > 0 && passed < Seconds(kLateMargin)) return;
  if (passed > 0)
    busy = std::clamp(1 - ((status.seconds_idle() - seconds_idle) / passed), 0.0, 1.0);
  seconds = status.seconds();
  seconds_idle = status.seconds_idle();
}

void WaveWindow::FollowPaces(std::span<const Attempt* const> under_way) {
  std::map<AttemptId, Pace> paces;
  for (const Attempt* attempt : under_way) {
    if (attempt->kind != pb::TaskId::ORDER) continue;
    const auto known = paces_.find(*attempt);
    const bool same = known != paces_.end() && known->second.begun == attempt->begun;
    (paces[*attempt] = same ? known->second : Pace{.begun = attempt->begun})
        .Follow(attempt->status);
  }
  paces_ = std::move(paces);
}

// The mean of the median worker's tasks.
double WaveWindow::UsualBusy(std::span<const Attempt* const> waited_for) const {
  std::map<WorkerId, std::pair<double, int>> by_worker;
  for (const Attempt* attempt : waited_for) {
    auto& [busy, tasks] = by_worker[attempt->worker];
    busy += paces_.at(*attempt).busy;
    ++tasks;
  }
  std::vector<double> shares;
  shares.reserve(by_worker.size());
  for (const auto& [worker, sum] : by_worker) shares.push_back(sum.first / sum.second);
  const auto median = shares.begin() + ((std::ssize(shares) - 1) / 2);
  std::ranges::nth_element(shares, median);
  return *median;
}

// Going on without a task may cost another lap. So it is left behind only if what remains would
// take it much longer than a whole lap takes the others, or if others stand idle while nothing
// moves.
void WaveWindow::JudgePace(std::span<const Attempt* const> under_way, Duration patience) {
  const Instant now = fleet_.host.Now();
  const double passed = Seconds(std::min(now - std::exchange(judged_, now), kStatusWait));
  FollowPaces(under_way);
  std::vector<const Attempt*> waited_for(under_way.begin(), under_way.end());
  std::erase_if(waited_for, [this](const Attempt* attempt) { return !WaitsFor(*attempt); });
  if (waited_for.empty()) {
    paces_.clear();  // Now it is the turn of those that were left behind.
    return;
  }
  const auto lacks_open = [this](const Attempt* attempt) { return LacksOpen(*attempt); };
  const bool jammed = stalled_for() > kTaskIdleMax && !std::ranges::all_of(waited_for, lacks_open);
  const double usual = UsualBusy(waited_for);
  std::set<WorkerId> behind;
  const double weight = passed / Seconds(kPaceMemory + patience);
  for (const Attempt* attempt : waited_for) {
    Pace& pace = paces_.at(*attempt);
    pace.speed = std::lerp(pace.speed, pace.busy > kNeverIdle ? usual : 1, weight);
    const auto had = std::ranges::count(attempt->status.lacks_wave(), false);
    const double remains = 1 - (static_cast<double>(had) / count_);
    if (LacksOpen(*attempt) && (jammed || remains > kLapsMax * pace.speed))
      behind.insert(attempt->worker);
  }
  // The lap is then to be paid for anyway, so its worker's other tasks are not waited for either.
  for (const Attempt* attempt : waited_for) {
    paces_.at(*attempt).left_behind = behind.contains(attempt->worker);
  }
  for (const WorkerId worker : behind) {
    fleet_.host.Log("task_left_behind", "on {}", fleet_.roster.Find(worker)->heartbeat.name());
  }
}

bool WaveWindow::Turn(std::span<const Attempt* const> under_way, std::vector<bool> needed,
                      Duration patience) {
  if (count_ == 0) return false;
  JudgePace(under_way, patience);
  for (const Attempt* attempt : under_way) {
    if (!WaitsFor(*attempt)) continue;
    for (uint32_t wave = 0; wave < count_; ++wave) {
      if (Lacks(*attempt, wave)) needed[wave] = true;
    }
  }
  bool changed = std::erase_if(open_, [&](uint32_t wave) { return !needed[wave]; }) > 0;
  if (changed || open_.empty()) moved_ = fleet_.host.Now();
  for (uint32_t step = 0, first = next_; step < count_ && open_.size() < open_max_; ++step) {
    const uint32_t wave = (first + step) % count_;
    if (!needed[wave] || IsOpen(wave)) continue;
    open_.push_back(wave);
    next_ = (wave + 1) % count_;
    changed = true;
  }
  more_to_open_ = std::cmp_greater(std::ranges::count(needed, true), open_.size());
  return changed;
}

}  // namespace eshuf
