#include "cluster/coordinator/driver/standstills.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace eshuf {
namespace {

// One is remembered for so many times its length.
constexpr int kMemory = 30;

constexpr int kTimesPlausibleMax = 8;

}  // namespace

Duration Standstills::Follow(const std::map<WorkerId, Duration>& present, Instant now,
                             size_t workers) {
  for (const auto [worker, length] : present) tracks_.try_emplace(worker);
  Duration plausible = first_guess_;
  std::vector<Duration> lengths;
  for (auto& [worker, track] : tracks_) {
    const auto found = present.find(worker);
    const Duration before =
        std::exchange(track.present, found != present.end() ? found->second : 0s);
    if (now - track.ended > kMemory * track.longest) track.longest = 0s;
    if (before > std::max(track.present, track.longest)) {
      track.longest = before;
      track.ended = now;
    }
    lengths.push_back(std::max(track.longest, track.present));
    plausible = std::max(plausible, track.longest);
  }
  lengths.resize(std::max({lengths.size(), workers, size_t{1}}));
  plausible = std::max(plausible, std::ranges::min(lengths));
  const auto median = lengths.begin() + (std::ssize(lengths) / 2);
  std::ranges::nth_element(lengths, median, std::greater());
  return std::min(*median, kTimesPlausibleMax * plausible);
}

}  // namespace eshuf
