#include "cluster/coordinator/membership/condition.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "cluster/coordinator/membership/absence_timing.h"

namespace eshuf {
namespace {

// Of a worker's score and its machine's together.
constexpr double kSuspectScore = 3;

// The stalls of so many machines, and of one in so many more, are their own fault.
constexpr size_t kMachinesThatMayStall = 2;
constexpr size_t kMachinesForEachThatMayStall = 50;

// Overload shows on a quarter of the machines at least. Stalls that are so many times longer than
// theirs are of sick machines, however many those are.
constexpr int kStallSpreadMax = 10;

// The longest stall of a job is far longer than those seen before it.
constexpr int kSlackForEachStall = 3;

bool IsHeard(const Observed& worker) { return !worker.ousted && worker.silence <= kDeadAfter; }

Reach ReachOf(const Observed& worker) {
  if (IsHeard(worker)) return worker.left_unanswered ? Reach::kNoBlobReport : Reach::kAnswers;
  return worker.refuses_calls ? Reach::kUnreachable : Reach::kSilent;
}

Duty DutyOf(const Observed& worker) {
  if (worker.drained) return Duty::kDrained;
  if (worker.maintained) return Duty::kMaintained;
  return worker.gave_notice && IsHeard(worker) ? Duty::kLeaves : Duty::kServes;
}

bool DiskFails(const Observed& worker, const Norm& norm) {
  return worker.disk_unwritable || worker.disk_hangs ||
         (worker.disk_stalls && !norm.most_disks_stall);
}

DiskState DiskOf(const Observed& worker, const Norm& norm) {
  if (!DiskFails(worker, norm)) return DiskState::kSound;
  return worker.disk_stalls && !norm.all_disks_hang ? DiskState::kStuck : DiskState::kFails;
}

double TotalScore(const Observed& worker, const Norm& norm) {
  const auto machine = norm.machine_scores.find(worker.machine);
  return worker.score + (machine == norm.machine_scores.end() ? 0 : machine->second);
}

template <typename T>
T LowerMedian(std::vector<T> values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

using Workers = std::vector<const Observed*>;

auto MedianOf(const Workers& workers, const auto& measure) {
  const auto values = workers | std::views::transform(measure);
  return LowerMedian(std::vector(values.begin(), values.end()));
}

Duration UsualStall(std::span<const Observed> workers) {
  if (std::ranges::all_of(workers, [](const Observed& one) { return one.stall == 0s; })) return 0s;
  std::map<std::string_view, Duration> by_machine;
  for (const Observed& worker : workers) {
    by_machine[worker.machine] = std::max(by_machine[worker.machine], worker.stall);
  }
  const auto values = by_machine | std::views::values;
  std::vector stalls(values.begin(), values.end());
  std::ranges::sort(stalls, std::greater());
  const size_t excused = kMachinesThatMayStall + (stalls.size() / kMachinesForEachThatMayStall);
  return std::min(stalls[std::min(excused, stalls.size() - 1)],
                  kStallSpreadMax * stalls[stalls.size() / 4]);
}

void CompareScores(const Workers& live, Norm& norm) {
  const auto may_be_suspect = [](const Observed* one) { return 2 * one->score >= kSuspectScore; };
  if (std::ranges::none_of(live, may_be_suspect)) return;
  std::map<std::string_view, Workers> by_machine;
  for (const Observed* worker : live) by_machine[worker->machine].push_back(worker);
  for (const auto& [machine, workers] : by_machine) {
    norm.machine_scores.emplace(machine, MedianOf(workers, &Observed::score));
  }
  const auto total = [&norm](const Observed* one) { return TotalScore(*one, norm); };
  norm.suspect_score = kSuspectScore + (2 * MedianOf(live, total));
}

void CompareDisks(Workers live, Norm& norm) {
  if (std::ranges::none_of(live, &Observed::disk_stalls)) return;
  std::erase_if(live, [](const Observed* one) { return DutyOf(*one) >= Duty::kLeaves; });
  std::set<std::string_view> machines;
  std::set<std::string_view> stalling;
  for (const Observed* worker : live) {
    machines.insert(worker->machine);
    if (worker->disk_stalls || worker->disk_stalled_lately) stalling.insert(worker->machine);
  }
  norm.most_disks_stall = 2 * stalling.size() > machines.size();
  norm.all_disks_hang = std::ranges::all_of(
      live, [&norm](const Observed* one) { return one->disk_stalls && DiskFails(*one, norm); });
}

}  // namespace

Duration SlackOf(std::span<const Observed> workers) {
  return kSlackForEachStall * UsualStall(workers);
}

Norm NormOf(std::span<const Observed> workers) {
  Workers live;
  for (const Observed& worker : workers) {
    if (IsHeard(worker)) live.push_back(&worker);
  }
  Norm norm{.silence = std::max(MedianOf(live, &Observed::silence) * 3 / 2, kUsualSilenceMin),
            .slack = SlackOf(workers)};
  CompareScores(live, norm);
  CompareDisks(std::move(live), norm);
  return norm;
}

Condition ConditionOf(const Observed& worker, const Norm& norm) {
  Condition condition{.reach = ReachOf(worker),
                      .live = IsHeard(worker),
                      .expected = worker.silence < kAbsenceMax,
                      .disk = DiskOf(worker, norm),
                      .duty = DutyOf(worker)};
  condition.stalls = !condition.live && !worker.ousted && worker.silence <= kDeadAfter + norm.slack;
  if (!condition.live && !condition.stalls) return condition;
  condition.suspect = TotalScore(worker, norm) >= norm.suspect_score;
  condition.overdue = worker.was_overdue || worker.silence > LateAfter(norm.silence) + norm.slack;
  return condition;
}

}  // namespace eshuf
