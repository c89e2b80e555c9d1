#include "cluster/coordinator/driver/wave_paces.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr double kLapSecondsMax = 1e7;

Duration OfSeconds(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

}  // namespace

double WavePaces::Track::LapSeconds() const {
  return busy < gained * kLapSecondsMax ? std::max(busy, 0.0) / gained : kLapSecondsMax;
}

void WavePaces::Follow(std::span<const Attempt* const> under_way, Instant now, Duration memory) {
  const double kept = std::exp(-Seconds(now - std::exchange(followed_, now)) / Seconds(memory));
  for (const Attempt* attempt : under_way) {
    if (attempt->waves_lacked == 0) continue;
    const pb::TaskStatus& status = attempt->status;
    // A task that says nothing is not known to be idle.
    const double busy = status.seconds() - status.seconds_idle() +
                        std::max(Seconds(now - attempt->heard - kStatusWait), 0.0);
    const auto [entry, is_new] = tracks_.try_emplace(*attempt);
    Track& track = entry->second;
    if (is_new || track.begun != attempt->begun) {
      track = {.begun = attempt->begun,
               .idled = now,
               .seconds_busy = busy,
               .fraction = status.fraction()};
    }
    if (std::exchange(track.seconds_idle, status.seconds_idle()) < status.seconds_idle())
      track.idled = now;
    track.busy = (kept * track.busy) + busy - std::exchange(track.seconds_busy, busy);
    track.gained =
        (kept * track.gained) +
        std::max(status.fraction() - std::exchange(track.fraction, status.fraction()), 0.0);
    track.left = 1.0 * attempt->waves_lacked / status.lacks_wave_size();
    track.followed = now;
    lap_seconds_[attempt->worker] = 0;
  }
  std::erase_if(tracks_, [now](const auto& one) { return one.second.followed != now; });
  for (const auto& [attempt, track] : tracks_) {
    double& slowest = lap_seconds_[attempt.worker];
    slowest = std::max(slowest, track.LapSeconds());
  }
}

Duration WavePaces::UsualLap() const {
  if (lap_seconds_.empty()) return 0s;
  const auto values = lap_seconds_ | std::views::values;
  std::vector laps(values.begin(), values.end());
  const auto median = laps.begin() + ((std::ssize(laps) - 1) / 2);
  std::ranges::nth_element(laps, median);
  return OfSeconds(*median);
}

std::vector<std::pair<WorkerId, WavePace>> WavePaces::SlowerThan(Duration lap) const {
  // Waves that come round again only for one worker's share hardly use the links.
  constexpr double kSecondLap = 1.0 / 3;
  std::vector<std::pair<WorkerId, WavePace>> slow;
  for (const auto& [attempt, track] : tracks_) {
    const Wait lately{.length = OfSeconds(track.busy),
                      .usual = OfSeconds(Seconds(lap) * track.gained)};
    if (lately.Excess() <= 0s) continue;
    const double laps_without = track.left + (kSecondLap * (1 - track.left));
    const Wait rest{.length = OfSeconds(track.left * track.LapSeconds()),
                    .usual = OfSeconds(Seconds(lap) * laps_without)};
    slow.emplace_back(
        attempt.worker,
        WavePace{.lately = lately, .rest = rest, .since_idle = followed_ - track.idled});
  }
  return slow;
}

}  // namespace eshuf
