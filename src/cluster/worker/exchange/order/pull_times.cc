#include "cluster/worker/exchange/order/pull_times.h"

#include <algorithm>
#include <numeric>

namespace eshuf {
namespace {

// See journal/slow-senders.md.
constexpr double kSlowFactor = 1.4;

// Ranking looks at every source, so among many it waits for more pulls.
constexpr size_t kNotesBetweenRankingsMin = 8;
constexpr size_t kRankingsInARound = 8;

}  // namespace

void PullTimes::Note(uint32_t source, double seconds) {
  seconds_.resize(std::max<size_t>(seconds_.size(), source + 1));
  double& lately = seconds_[source];
  lately = lately == 0 ? seconds : std::midpoint(lately, seconds);
  const size_t due = std::max(kNotesBetweenRankingsMin, seconds_.size() / kRankingsInARound);
  if (++notes_since_ranking_ < due) return;
  notes_since_ranking_ = 0;
  std::vector<double> known = seconds_;
  std::erase(known, 0.0);
  if (known.empty()) return;
  const auto quartile = known.begin() + (std::ssize(known) / 4);
  std::ranges::nth_element(known, quartile);
  quick_seconds_ = *quartile;
}

bool PullTimes::IsSlow(uint32_t source) const {
  return quick_seconds_ > 0 && source < seconds_.size() &&
         seconds_[source] > kSlowFactor * quick_seconds_;
}

}  // namespace eshuf
