// Takes a job's turn in the line of jobs in waves, and then keeps its waves coming.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/run_planner.h"
#include "cluster/coordinator/driver/segment_planner.h"
#include "cluster/coordinator/scheduling/wave_line.h"

namespace eshuf {

class WaveTurner {
 public:
  // A job whose order tasks are under way has its turn already.
  WaveTurner(Fleet fleet, const pb::ExchangeJob& job, Attempts& attempts, RunPlanner& runs,
             SegmentPlanner& segments);

  // Follows the news of order tasks and senders. Returns how soon it is to be called again.
  Duration Turn();

  // Call regularly, with how much longer than usual its runs may take.
  void Review(Duration slack);

  [[nodiscard]] bool has_turn() const { return since_.has_value(); }
  [[nodiscard]] bool waits_in_line() const { return !has_turn() && place_.is_linked(); }

 private:
  void MakeWay();

  Fleet fleet_;
  const pb::ExchangeJob* job_;
  Attempts* attempts_;
  RunPlanner* runs_;
  SegmentPlanner* segments_;
  WaveLine::Place place_;
  std::optional<Instant> since_;  // It has had its turn.
  Instant turned_;
  Instant moved_;  // When a wave last closed, or pieces last arrived.
};

}  // namespace eshuf
