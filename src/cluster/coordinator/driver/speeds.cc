#include "cluster/coordinator/driver/speeds.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

// A worker stalls while it has less than this share of its usual speed.
constexpr double kStallSpeed = 0.25;

// Waiting costs little while the job has far to go. A stall may last this share of the time left.
constexpr double kTimeoutShare = 0.2;

// A stall that has outlasted the timeout is expected to last so many times as long again. A worker
// that answers is more likely to get on than a silent one.
constexpr double kStallGrowth = 3;
constexpr double kSilenceGrowth = 8;

// A stall is usual once a third of the workers have had one as long.
constexpr double kUsualQuantile = 0.67;

// A worker may be so many standard errors quicker than it has seemed.
constexpr double kErrorsMax = 2;

// A speed is remembered for this share of the time left. The first pulls mislead, so that is at
// most this share of the time for which it has been measured.
constexpr double kHorizonRemembered = 0.5;
constexpr double kAgeRemembered = 0.7;

// A worker that has done fewer steps in that time could not be told from a quick one.
constexpr double kStepsRemembered = 4;

// A stall is remembered for so many times its length.
constexpr double kStallMemory = 30;

// A stall of most workers that has not ended is usual only up to so many times the longest that
// has.
constexpr double kTimesPlausibleMax = 8;

// Of the time in which a task only waits for late sources, so much may be its own worker's fault.
constexpr double kStuckShare = 0.25;

// A worker that is nearly always idle cannot show how much quicker than the median it is.
constexpr double kSpeedupMax = 3;

// Beyond this, most workers wait for a few, and what they get done says little.
constexpr double kUsualIdleMax = 0.5;

// Beside other jobs, a worker's speed varies with whatever else its machine has been given.
constexpr double kCrowdSpread = 2;

const double kMargin = Seconds(kLateMargin);
const double kAnswerTime = Seconds(kStatusWait) + kMargin;
const double kMemoryMin = Seconds(kDeadAfter);

double Quantile(std::vector<double> values, double share) {
  const auto place =
      values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

Speeds::Effort Speeds::Effort::Of(double cells, double seconds, double idle) {
  return {.cells = cells,
          .seconds = seconds,
          .idle = idle,
          .cells_squared = cells * cells,
          .seconds_squared = seconds * seconds,
          .products = cells * seconds};
}

Speeds::Effort Speeds::Effort::Plus(const Effort& more, double share_kept) const {
  const double squared = share_kept * share_kept;
  return {.cells = (share_kept * cells) + more.cells,
          .seconds = (share_kept * seconds) + more.seconds,
          .idle = (share_kept * idle) + more.idle,
          .cells_squared = (squared * cells_squared) + more.cells_squared,
          .seconds_squared = (squared * seconds_squared) + more.seconds_squared,
          .products = (squared * products) + more.products};
}

double Speeds::Effort::IdleShare() const { return idle / (idle + seconds + kMargin); }

double Speeds::Effort::Error() const {
  const double speed = Speed();
  return std::sqrt(
      std::max(cells_squared - (2 * speed * products) + (speed * speed * seconds_squared), 0.0));
}

double Speeds::DoneBy(const Attempt& attempt) const {
  const pb::TaskStatus& status = attempt.status;
  const double pulled = (status.fraction() + status.fraction_arriving()) / kFractionPulled;
  return status.done() ? 1 : work_.visible_share * std::clamp(pulled, 0.0, 1.0);
}

double Speeds::DoneAtMostBy(const Attempt& attempt) const {
  if (!any_delivered_ || !attempt.started) return DoneBy(attempt);
  const double hidden = 2 * (usual_stall_ + kMargin) * median_ / attempt.range.size();
  return std::min(DoneBy(attempt) + std::max(1 - work_.visible_share - hidden, 0.0), 1.0);
}

void Speeds::Note(const Attempt& attempt) {
  Track& track = tracks_[attempt.worker];
  auto seen = std::ranges::find_if(track.tasks, [&](const Seen& one) {
    return one.task == attempt && one.begun == attempt.begun;
  });
  const pb::TaskStatus& status = attempt.status;
  if (seen == track.tasks.end()) {
    seen = track.tasks.insert(seen, {.task = attempt.id(), .begun = attempt.begun});
  }
  seen->review = review_;
  News& news = track.news;
  news.begun = std::min(news.begun, attempt.begun);
  news.heard = std::max({news.heard, attempt.begun, attempt.heard});
  // A task that an earlier driver began has done work in a time that this one has not seen.
  const bool is_adopted =
      seen->done == 0 && attempt.started && *attempt.started < attempt.begun - kLateMargin;
  const double gain = DoneBy(attempt) - std::exchange(seen->done, DoneBy(attempt));
  const double idle =
      status.seconds_idle() - std::exchange(seen->seconds_idle, status.seconds_idle());
  const uint32_t end = status.places_end() > 0 ? status.places_end() : attempt.range.end;
  const double cells = std::max(gain, 0.0) * (end - attempt.range.begin);
  if (is_adopted) {
    // Without that work, the part of the task that does not show would make it seem slow.
    const double busy = Seconds(attempt.heard - *attempt.started) - idle;
    if (work_.visible_share < 1 && cells > 0 && busy > 0)
      track.usual = track.usual.Plus(Effort::Of(cells, busy, idle));
    return;
  }
  news.cells += cells;
  if (attempt.started || status.done()) {
    news.seconds_idle = std::max(std::min(news.seconds_idle.value_or(idle), idle), 0.0);
  }
  news.awaits_sources |= !status.stuck_on().empty();
  news.has_work_left |= gain > 0 || seen->done < 1;
}

void Speeds::NoteEnded(const Attempt& attempt) {
  if (attempt.failure) return;
  any_delivered_ = true;
  Note(attempt);
}

// A silence puts a worker behind, but says nothing of its speed. Nor does a wait for memory.
void Speeds::Count(WorkerId worker, Track& track, const News& news, const Setting& setting) const {
  const Instant from = std::max(track.counted, news.begun);
  track.counted = std::max(from, news.heard);
  track.silence = std::max(Seconds(setting.now - track.counted) - Seconds(kStatusWait), 0.0);
  const double passed = Seconds(track.counted - from);
  if (setting.excused && news.cells == 0) return;
  if (!news.seconds_idle) {
    track.stall += passed * setting.wait_share(worker);
    return;
  }
  const double busy = std::max(passed - *news.seconds_idle, 0.0) *
                      (news.awaits_sources && news.cells == 0 ? kStuckShare : 1);
  const double explained = track.usual.cells > 0 ? news.cells / track.usual.Speed() : 0;
  if (news.has_work_left) {
    const double counted = std::min(busy, std::max(explained, kAnswerTime));
    const double idle = std::min(*news.seconds_idle, passed);
    track.lately =
        track.lately.Plus(counted < busy ? Effort{.cells = news.cells, .seconds = counted}
                                         : Effort::Of(news.cells, busy, idle));
  }
  track.stall += busy;
  track.age += passed;
  const double speed = track.usual.Speed();
  const double for_steps = speed > 0 ? kStepsRemembered * work_.step / speed : 0;
  const double memory =
      std::min(std::max({kHorizonRemembered * setting.horizon, kMemoryMin, for_steps}),
               (kAgeRemembered * track.age) + kAnswerTime) +
      (kTimesPlausibleMax * usual_stall_);
  track.usual = track.usual.Plus({}, std::exp(-(news.cells > 0 ? passed : busy) / memory));
  const Effort all = track.Total();
  if (track.lately.cells <= kStallSpeed * all.Speed() * track.lately.seconds) return;
  track.longest =
      std::max(track.longest, std::exchange(track.stall, 0) - (work_.visible_share * busy));
  track.usual = all;
  track.lately = {};
}

void Speeds::Follow(std::span<const Attempt* const> tasks, const Setting& setting) {
  for (const Attempt* attempt : tasks) Note(*attempt);
  const double passed = Seconds(setting.now - followed_.value_or(setting.now));
  followed_ = setting.now;
  crowded_ = setting.crowded;
  all_ = all_.Plus({.seconds = passed}, std::exp(-passed / kMemoryMin));
  for (auto& [worker, track] : tracks_) {
    std::erase_if(track.tasks, [this](const Seen& one) { return one.review != review_; });
    track.longest = std::max(track.longest - (passed / kStallMemory), 0.0);
    const News news = std::exchange(track.news, {});
    all_.cells += news.cells;
    cells_seen_ += news.cells;
    if (!track.tasks.empty()) {
      Count(WorkerId(worker), track, news, setting);
    } else {
      // A worker without tasks cannot show that it has recovered, so its stall just fades.
      track.stall += std::exchange(track.silence, 0);
      track.stall = std::max(track.stall - (passed / kSilenceGrowth), 0.0);
      if (track.stall == 0) track.lately = {};
    }
  }
  ++review_;
  Compare(setting);
}

void Speeds::Compare(const Setting& setting) {
  if (tracks_.empty()) return;
  std::vector<double> speeds;
  std::vector<double> stalls;
  std::vector<double> idle;
  double plausible = Seconds(work_.stall_guess);
  for (const auto& [worker, track] : tracks_) {
    // A stalled worker's speed falls towards 0. As the median it would make every heir seem slower
    // than waiting for it.
    const double speed = track.Total().Speed();
    if (speed > 0 && !stalled_.contains(WorkerId(worker))) speeds.push_back(speed);
    idle.push_back(track.Total().IdleShare());
    stalls.push_back(std::max(track.longest, track.stall + track.silence));
    plausible = std::max(plausible, track.longest);
  }
  usual_idle_ = std::min(Quantile(std::move(idle), 0.5), kUsualIdleMax);
  if (!speeds.empty()) median_ = Quantile(std::move(speeds), 0.5);
  usual_stall_ = tracks_.size() > 1 ? std::min(Quantile(std::move(stalls), kUsualQuantile),
                                               kTimesPlausibleMax * plausible)
                                    : tracks_.begin()->second.longest;
  const bool is_known = any_delivered_ || work_.visible_share == 1;
  const double usual = std::max(usual_stall_, is_known ? 0 : Seconds(work_.stall_guess));
  timeout_ = (1.5 * usual * (crowded_ ? kCrowdSpread : 1)) + kMargin + setting.slack +
             (kTimeoutShare * setting.horizon);
  stalled_.clear();
  for (const auto& [worker, track] : tracks_) {
    if (track.stall + track.silence > timeout_) stalled_.emplace(worker);
  }
}

// Progress comes in bursts between stalls, and the part of a task that does not show is a guess.
// All tasks wait for senders at times, so only a worker that waits more than most could do more.
Speeds::Forecast Speeds::Of(WorkerId worker) const {
  const auto found = tracks_.find(worker);
  const Track none;
  const Track& track = found != tracks_.end() ? found->second : none;
  const Effort total = track.Total();
  const double doubt = kMargin + usual_stall_;
  const double guessed = work_.visible_share == 1 ? doubt * doubt / (doubt + total.seconds) : doubt;
  const double capacity =
      std::clamp((total.cells + (median_ * guessed)) / (total.seconds + guessed), median_ / 1e6,
                 kSpeedupMax * median_);
  const double busy_share = 1 - std::min(total.cells > 0 ? total.IdleShare() : 1, usual_idle_);
  const double speed = capacity * busy_share;
  double most = kSpeedupMax * median_;
  if (total.seconds > doubt) {
    const double step = work_.step * std::min(capacity / median_, 1.0);
    const double error = work_.visible_share == 1 ? kErrorsMax * total.Error() : 0;
    most = busy_share * (total.cells + std::max(error, step)) / (total.seconds - doubt);
  }
  const double spread = (2 - work_.visible_share) * (crowded_ ? kCrowdSpread : 1);
  const double overdue = std::max(track.stall + track.silence - timeout_, 0.0);
  return {.capacity = capacity,
          .speed = speed,
          .speed_max = std::max(most, speed) * spread,
          .delay = overdue * (track.silence > kMargin ? kSilenceGrowth : kStallGrowth)};
}

}  // namespace eshuf
