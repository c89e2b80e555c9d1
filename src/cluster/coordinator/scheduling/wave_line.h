// A job in waves needs memory on all workers at once, from its first block to its last. Jobs that
// each had some of the workers would read their input twice, so they go in order of arrival.
//
// A job passes its team's waiting jobs of lower priority. The team's jobs only change places among
// themselves, so no other team's job moves back.
#pragma once

#include <cstdint>
#include <string>

#include "runtime/base/task.h"

namespace eshuf {

class WaveLine {
 public:
  // A place in the line is given up when it is unlinked or destroyed.
  struct Place : UnlinkingHook {
    std::string team;
    int32_t job_priority = 0;
    uint64_t bytes_left = 0;
  };

  void Join(Place& place);
  void JoinFirst(Place& place) { line_.push_front(place); }

  [[nodiscard]] bool IsFirst(const Place& place) const {
    return !line_.empty() && &line_.front() == &place;
  }
  [[nodiscard]] bool contended() const { return !line_.empty() && !IsFirst(line_.back()); }

  // Of the jobs that would be ahead of such a job if it joined now.
  [[nodiscard]] uint64_t BytesAhead(const std::string& team, int32_t job_priority) const;

 private:
  [[nodiscard]] bool IsPassed(const Place& place, const std::string& team,
                              int32_t job_priority) const {
    return !IsFirst(place) && place.team == team && place.job_priority < job_priority;
  }

  UnlinkingList<Place> line_;
};

}  // namespace eshuf
