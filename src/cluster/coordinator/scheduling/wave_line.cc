#include "cluster/coordinator/scheduling/wave_line.h"

#include <algorithm>

namespace eshuf {

void WaveLine::Join(Place& place) {
  auto at = std::ranges::find_if(
      line_, [&](const Place& other) { return IsPassed(other, place.team, place.job_priority); });
  Place* displaced = &place;
  for (; at != line_.end(); ++at) {
    if (at->team != place.team) continue;
    Place& next = *at;
    at = line_.insert(line_.erase(at), *displaced);
    displaced = &next;
  }
  line_.push_back(*displaced);
}

uint64_t WaveLine::BytesAhead(const std::string& team, int32_t job_priority) const {
  uint64_t bytes = 0;
  for (const Place& place : line_) {
    if (IsPassed(place, team, job_priority)) break;
    bytes += place.bytes_left;
  }
  return bytes;
}

}  // namespace eshuf
