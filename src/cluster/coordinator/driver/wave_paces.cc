#include "cluster/coordinator/driver/wave_paces.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr double kLapSecondsMax = 1e7;

// Waves that come round again only for one worker's share hardly use the links. But however little
// was left, going on without a worker takes a whole scan.
constexpr double kSecondLap = 1.0 / 3;
constexpr double kScanInLaps = 0.5;

// Those who stand in for a worker get a sixteenth more to do, so it must cost more than that.
constexpr double kDragFactor = 1.15;
constexpr double kKeepingUpFactor = 1.1;
constexpr Duration kShortMemory = 1s;
constexpr size_t kWorkersForEachLeft = 25;

Duration OfSeconds(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

double LongestBut(std::vector<double> laps, size_t left_out) {
  if (laps.empty()) return 0;
  const auto next = laps.begin() + static_cast<ptrdiff_t>(std::min(left_out, laps.size() - 1));
  std::ranges::nth_element(laps, next, std::greater());
  return *next;
}

}  // namespace

void WavePaces::Effort::Add(Effort more, double share_kept) {
  busy = (share_kept * busy) + more.busy;
  gained = (share_kept * gained) + more.gained;
}

Duration WavePaces::Effort::Beyond(double lap_seconds) const {
  return OfSeconds(busy - (gained * lap_seconds));
}

double WavePaces::Effort::LapSeconds() const {
  // A silence that was taken for work may turn out to have been idle.
  const double seconds = std::max(busy, 0.0);
  return seconds < gained * kLapSecondsMax ? seconds / gained : kLapSecondsMax;
}

Duration WavePaces::Track::LongInFlight(double lap_seconds) const {
  return std::max<Duration>(OfSeconds(lap_seconds * (fraction - pulled)) - kShortMemory, 0s);
}

// On average, the pulls under way are half done.
Duration WavePaces::UsualLongPull() const {
  const double lap = Seconds(UsualLap());
  Duration sum{};
  for (const auto& [attempt, track] : tracks_) sum += track.LongInFlight(lap);
  return 2 * sum / std::max<int64_t>(std::ssize(tracks_), 1);
}

void WavePaces::Follow(std::span<const Attempt* const> under_way, Instant now, Duration memory) {
  std::erase_if(tracks_, [this](const auto& one) { return to_forget_.contains(one.first.worker); });
  to_forget_.clear();
  memory += UsualLongPull();
  const double passed = Seconds(now - std::exchange(followed_, now));
  for (const Attempt* attempt : under_way) {
    const auto had =
        static_cast<uint32_t>(attempt->status.lacks_wave_size()) - attempt->waves_lacked;
    waves_had_ = std::max(waves_had_, had);
    if (attempt->waves_lacked == 0) continue;
    const pb::TaskStatus& status = attempt->status;
    // A task that says nothing is not known to be idle.
    const double busy = status.seconds() - status.seconds_idle() +
                        std::max(Seconds(now - attempt->heard - kStatusWait), 0.0);
    // Pulls end in bunches, so those that have ended are a poor measure of a few seconds.
    const double fraction = status.fraction() + status.fraction_arriving();
    const auto [entry, is_new] = tracks_.try_emplace(*attempt);
    Track& track = entry->second;
    if (is_new || track.begun != attempt->begun) {
      track = {.begun = attempt->begun,
               .idled = now,
               .pulled_when_idle = status.fraction(),
               .seconds_busy = busy,
               .fraction = fraction};
    }
    if (std::exchange(track.seconds_idle, status.seconds_idle()) < status.seconds_idle()) {
      track.idled = now;
      track.pulled_when_idle = status.fraction();
    }
    track.busy_in_vain =
        fraction > track.fraction ? 0 : track.busy_in_vain + busy - track.seconds_busy;
    track.pulled = status.fraction();
    track.waves_lacked = attempt->waves_lacked;
    const Effort more{.busy = busy - std::exchange(track.seconds_busy, busy),
                      .gained = fraction - std::exchange(track.fraction, fraction)};
    track.lately.Add(more, std::exp(-passed / Seconds(memory)));
    track.just_now.Add(more, std::exp(-passed / Seconds(kShortMemory)));
    track.left = 1.0 * attempt->waves_lacked / status.lacks_wave_size();
    track.followed = now;
    lap_seconds_[attempt->worker] = 0;
  }
  std::erase_if(tracks_, [now](const auto& one) { return one.second.followed != now; });
  for (const auto& [attempt, track] : tracks_) {
    double& slowest = lap_seconds_[attempt.worker];
    slowest = std::max(slowest, track.lately.LapSeconds());
  }
}

void WavePaces::Forget(WorkerId worker) { to_forget_.insert(worker); }

Duration WavePaces::UsualLap() const {
  const auto laps = lap_seconds_ | std::views::values;
  return OfSeconds(LongestBut({laps.begin(), laps.end()}, laps.size() / 2));
}

double WavePaces::LapSecondsWithoutTheSlowest() const {
  std::set<WorkerId> pulling;
  std::vector<double> laps;
  for (const auto& [attempt, track] : tracks_) {
    if (pulling.insert(attempt.worker).second) laps.push_back(lap_seconds_.at(attempt.worker));
  }
  return LongestBut(std::move(laps), 1 + (pulling.size() / kWorkersForEachLeft));
}

double WavePaces::QuickestLapSecondsSinceIdle() const {
  double quickest = kLapSecondsMax;
  for (const auto& [attempt, track] : tracks_) {
    const double pulled = track.pulled - track.pulled_when_idle;
    quickest = std::min(quickest, pulled > 0 ? Seconds(followed_ - track.idled) / pulled : 0);
  }
  return quickest;
}

std::map<WorkerId, WavePace> WavePaces::SlowerThan(const PaceNorm& norm,
                                                   const std::set<WorkerId>& behind) const {
  const double lap = Seconds(norm.lap) * norm.spread;
  // Going on without a few gains nothing if the next are as slow.
  const double lap_of_the_rest = std::pow(kDragFactor, norm.spread) *
                                 std::max(Seconds(norm.lap), LapSecondsWithoutTheSlowest());
  // Drag adds up over a long time, which must not be judged by the others' pace of the moment.
  const double lap_without_drag =
      std::max(lap_of_the_rest, kDragFactor * QuickestLapSecondsSinceIdle());
  std::map<WorkerId, WavePace> slow;
  for (const auto& [attempt, track] : tracks_) {
    const double stalled = std::min(track.waves_lacked, norm.waves_open) * track.busy_in_vain;
    const double laps_without = track.left + (kSecondLap * (1 - track.left));
    WavePace pace{
        .lately = {.length = OfSeconds(track.lately.busy),
                   .usual = OfSeconds(lap * track.lately.gained)},
        .rest = {.length = OfSeconds(std::max(track.left * track.lately.LapSeconds(), stalled)),
                 .usual = OfSeconds(lap * laps_without)},
        .since_idle = followed_ - track.idled,
        .keeps_up = track.just_now.Beyond(kKeepingUpFactor * Seconds(norm.lap)) <= 0s};
    if (Seconds(pace.rest.length) > lap_of_the_rest * std::max(track.left, kScanInLaps)) {
      pace.drag = pace.since_idle - track.LongInFlight(lap_without_drag) -
                  OfSeconds(lap_without_drag * (track.pulled - track.pulled_when_idle));
    }
    const bool stays_behind = !pace.keeps_up && behind.contains(attempt.worker);
    if (!stays_behind && pace.lately.Excess() <= 0s && pace.drag <= 0s) continue;
    WavePace& worst = slow.try_emplace(attempt.worker, pace).first->second;
    if (worst.rest.Excess() < pace.rest.Excess()) worst = pace;
  }
  return slow;
}

}  // namespace eshuf
