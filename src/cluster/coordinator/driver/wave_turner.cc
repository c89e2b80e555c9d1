#include "cluster/coordinator/driver/wave_turner.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Turning looks at every order task.
constexpr FixedDuration kPauseForEachTask = 20us;

}  // namespace

WaveTurner::WaveTurner(Fleet fleet, const pb::ExchangeJob& job, Attempts& attempts,
                       RunPlanner& runs, SegmentPlanner& segments)
    : fleet_(fleet), job_(&job), attempts_(&attempts), runs_(&runs), segments_(&segments) {
  place_.bytes_left = job.bytes();
  WaveLine& line = fleet.scheduler.wave_line();
  if (attempts.Count(pb::TaskId::ORDER) > 0) {
    line.JoinFirst(place_);
  } else {
    line.Join(place_);
  }
  fleet.host.Log("job_in_waves", "job {:016x}: {}", job.id(), job.waves().count());
  Review(0s);
}

Duration WaveTurner::Turn() {
  if (!has_turn()) return Duration::max();
  const Instant now = fleet_.host.Now();
  const Instant due = turned_ + (kPauseForEachTask * attempts_->Count(pb::TaskId::ORDER));
  if (now < due) return due - now;
  turned_ = now;
  std::vector<uint8_t> needed = segments_->WavesNeeded();
  // The next job begins while this one stores its last parts. What it may have to repeat is little.
  if (std::ranges::count(needed, 1) == 0 && segments_->all_given()) place_.unlink();
  if (runs_->Turn(std::move(needed), std::bind_front(&SegmentPlanner::PlacesLacking, segments_))) {
    moved_ = now;
  }
  return Duration::max();
}

void WaveTurner::Review(Duration slack) {
  const Instant now = fleet_.host.Now();
  WaveLine& line = fleet_.scheduler.wave_line();
  if (!since_) {
    if (!place_.is_linked() && runs_->complete()) line.Join(place_);
    if (line.IsFirst(place_)) since_ = moved_ = now;
    return;
  }
  const auto bytes_left =
      static_cast<uint64_t>(static_cast<double>(job_->bytes()) * (1 - segments_->fraction()));
  if (bytes_left < std::exchange(place_.bytes_left, bytes_left)) moved_ = now;
  // It has all its work to lose, so it first waits for as long as that took.
  const Duration timeout = kTaskIdleMax + slack + (moved_ - *since_);
  if (line.IsFirst(place_) && line.contended() && now - moved_ > timeout && runs_->AwaitsInput()) {
    MakeWay();
  }
}

// Until the runs that it waits for exist.
void WaveTurner::MakeWay() {
  fleet_.host.Log("job_makes_way", "job {:016x} waits for its input", job_->id());
  segments_->RecallAll();
  place_.unlink();
  place_.bytes_left = job_->bytes();
  since_.reset();
}

}  // namespace eshuf
