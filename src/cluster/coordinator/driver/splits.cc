#include "cluster/coordinator/driver/splits.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <optional>
#include <queue>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// The search for the common end stops when it is known to this share.
constexpr double kPrecision = 0.002;

constexpr double kCautionInARound = 0.4;

uint64_t Sum(const std::vector<uint32_t>& units) {
  return std::reduce(units.begin(), units.end(), uint64_t{0});
}

class Splitter {
 public:
  // A donor gets this share of the benefit of the doubt, and must gain this share of `gain_min`.
  Splitter(const Outlook& outlook, double caution)
      : outlook_(&outlook), caution_(caution), left_(outlook.workers.size()) {
    for (const Outlook::Task& task : outlook.tasks) {
      CHECK(task.units > 0 && task.done >= 0 && task.done <= 1);
      left_.at(task.worker) += task.units * (1 - task.done);
      whole_.push_back(task.units);
    }
    for (size_t worker = 0; worker < left_.size(); ++worker) {
      const Outlook::Worker& one = outlook.workers[worker];
      CHECK(one.speed > 0 && one.speed_max >= one.speed);
    }
    for (size_t task = 0; task < whole_.size(); ++task) {
      if (IsDonor(outlook.tasks[task].worker, outlook.end_min)) may_give_.push_back(task);
    }
    std::ranges::sort(may_give_, {},
                      [&](size_t task) { return std::pair(outlook.tasks[task].done, task); });
  }

  [[nodiscard]] Splits Plan() const {
    Splits splits{.kept = whole_, .taken = std::vector<uint32_t>(left_.size())};
    if (may_give_.empty() && outlook_->units_unowned == 0) return splits;
    const double end = EarliestEnd();
    splits.kept = KeptFor(end).value_or(whole_);
    const uint64_t given = Sum(whole_) - Sum(splits.kept);
    splits.taken = Deal(given + outlook_->units_unowned, end);
    CHECK(given == 0 || Sum(splits.taken) == given + outlook_->units_unowned);
    for (const size_t task : may_give_) {
      CHECK(splits.kept[task] == whole_[task] || splits.taken[outlook_->tasks[task].worker] == 0);
    }
    return splits;
  }

 private:
  [[nodiscard]] double EndOf(size_t worker, double units_more = 0) const {
    const Outlook::Worker& one = outlook_->workers[worker];
    return one.delay + ((left_[worker] + units_more) / one.speed);
  }

  [[nodiscard]] bool IsDonor(size_t worker, double end) const {
    const Outlook::Worker& one = outlook_->workers[worker];
    const double speed = std::lerp(one.speed, one.speed_max, caution_);
    return one.may_give &&
           one.delay + (left_[worker] / speed) > end + (caution_ * outlook_->gain_min);
  }

  [[nodiscard]] uint32_t UnitsTakenBy(size_t worker, double end) const {
    const Outlook::Worker& one = outlook_->workers[worker];
    return static_cast<uint32_t>(
        std::clamp<double>((end - EndOf(worker, outlook_->heir_cost)) * one.speed, 0, one.room));
  }

  // A donor first gives up the units of which it has pulled the least. Returns nothing if the
  // heirs could not take them all by `end`.
  [[nodiscard]] std::optional<std::vector<uint32_t>> KeptFor(double end) const {
    std::vector<uint32_t> kept = whole_;
    std::vector<double> shed(left_.size());
    for (const size_t index : may_give_) {
      const Outlook::Task& task = outlook_->tasks[index];
      const Outlook::Worker& donor = outlook_->workers[task.worker];
      const double excess = (EndOf(task.worker, -shed[task.worker]) - end) * donor.speed;
      if (!IsDonor(task.worker, end) || excess <= 0) continue;
      if (std::min(task.done + outlook_->unread, 1.0) * outlook_->rescan > end) return std::nullopt;
      const bool keeps_some = outlook_->narrows && excess < task.units * (1 - task.done);
      kept[index] = keeps_some ? static_cast<uint32_t>(task.units - (excess / (1 - task.done))) : 0;
      shed[task.worker] += (task.units - kept[index]) * (1 - task.done);
    }
    uint64_t room = 0;
    for (size_t worker = 0; worker < left_.size(); ++worker) room += UnitsTakenBy(worker, end);
    if (room < Sum(whole_) - Sum(kept) + outlook_->units_unowned) return std::nullopt;
    return kept;
  }

  [[nodiscard]] double EarliestEnd() const {
    double early = outlook_->end_min;
    if (KeptFor(early)) return early;
    double late = std::max(early, outlook_->rescan);
    for (size_t worker = 0; worker < left_.size(); ++worker) {
      late =
          std::max(late, EndOf(worker, outlook_->workers[worker].room + 1 + outlook_->heir_cost));
    }
    if (!KeptFor(late)) return late;
    while (late - early > kPrecision * (late + outlook_->gain_min + kPrecision)) {
      const double middle = std::midpoint(early, late);
      (KeptFor(middle) ? late : early) = middle;
    }
    return late;
  }

  // Each unit goes to the worker that would then end first.
  [[nodiscard]] std::vector<uint32_t> Deal(uint64_t units, double end) const {
    using Offer = std::pair<double, size_t>;
    std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
    std::vector<uint32_t> taken(left_.size());
    const auto offer = [&](size_t worker) {
      if (taken[worker] < UnitsTakenBy(worker, end)) {
        offers.emplace(EndOf(worker, taken[worker] + 1.0), worker);
      }
    };
    for (size_t worker = 0; worker < taken.size(); ++worker) offer(worker);
    for (; units > 0 && !offers.empty(); --units) {
      const size_t worker = offers.top().second;
      offers.pop();
      ++taken[worker];
      offer(worker);
    }
    return taken;
  }

  const Outlook* outlook_;
  double caution_;
  std::vector<double> left_;      // Units, by worker.
  std::vector<uint32_t> whole_;   // Units, by task.
  std::vector<size_t> may_give_;  // Tasks, those with the least done first.
};

// A worker that only seems quicker than most would get the most units, and then end last. So a lead
// counts only if it exceeds the doubt that a donor gets the benefit of.
Outlook WithoutChanceLeads(Outlook outlook) {
  std::vector<double> speeds;
  speeds.reserve(outlook.workers.size());
  for (const Outlook::Worker& worker : outlook.workers) speeds.push_back(worker.speed);
  const auto median = speeds.begin() + (std::ssize(speeds) / 2);
  std::ranges::nth_element(speeds, median);
  for (Outlook::Worker& worker : outlook.workers) {
    const double doubt = kCautionInARound * (worker.speed_max - worker.speed);
    if (worker.speed - *median < doubt) worker.speed = std::min(worker.speed, *median);
  }
  return outlook;
}

}  // namespace

std::vector<double> EndsOf(const Outlook& outlook) {
  std::vector<double> ends;
  ends.reserve(outlook.workers.size());
  for (const Outlook::Worker& worker : outlook.workers) ends.push_back(worker.delay);
  for (const Outlook::Task& task : outlook.tasks) {
    ends.at(task.worker) += task.units * (1 - task.done) / outlook.workers[task.worker].speed;
  }
  return ends;
}

void MakeRoomForStalledTasks(Outlook& outlook) {
  if (outlook.narrows) return;  // An heir in waves must start all its units at once.
  uint32_t stalled_units = 0;
  std::vector<bool> is_busy(outlook.workers.size());
  for (const Outlook::Task& task : outlook.tasks) {
    is_busy[task.worker] = true;
    if (outlook.workers[task.worker].delay > 0) stalled_units += task.units;
  }
  for (size_t index = 0; Outlook::Worker & worker : outlook.workers) {
    if (!is_busy[index++] && worker.room > 0) worker.room = std::max(worker.room, stalled_units);
  }
}

// Each round of splits makes waves come again, and gives the heirs one more task. So once a round
// is due, the workers that would need the next one join it.
Splits PlanSplits(const Outlook& outlook) {
  Splits splits = Splitter(outlook, 1).Plan();
  if (!outlook.narrows || Sum(splits.taken) <= outlook.units_unowned) return splits;
  const Outlook level = WithoutChanceLeads(outlook);
  return Splitter(level, kCautionInARound).Plan();
}

}  // namespace eshuf
