// Turns what a job's order tasks report into the outlook from which splits.h decides: how fast each
// worker is, how much more it has room for, and what a split would cost.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/coordinator/driver/speeds.h"
#include "cluster/coordinator/driver/splits.h"

namespace eshuf {

// Longer than any worker should take for its first result: a second, and a poor disk's time.
inline Duration FirstGuess(const Sizing& sizing) {
  return 1s + (1s * std::min(sizing.share_bytes, 256 * kMiB) / (4 * kMiB));
}

class Forecaster {
 public:
  // An outlook, with the workers and tasks that it is of.
  struct Survey {
    Outlook outlook;
    std::vector<const Member*> workers;
    std::vector<const Attempt*> tasks;
    std::vector<uint64_t> memory_taken;  // By the tasks of each worker that may be an heir.
    double unit_cells = 1;
    bool any_is_new = false;  // Some worker has had no task yet.
  };

  // A cell takes about `cell_bytes` on disk.
  Forecaster(Fleet fleet, Crew& crew, Attempts& attempts, const Sizing& sizing,
             const pb::ExchangeJob& job, uint32_t cells_wanted, double cell_bytes);

  void NoteEnded(const Attempt& attempt) { speeds_.NoteEnded(attempt); }
  void NoteGivenUp(const Attempt& attempt, uint32_t cells) {
    cells_wasted_ += speeds_.DoneBy(attempt) * cells;
  }

  // Call regularly.
  void Measure(uint32_t cells_made, bool runs_missing);

  // A `unit` is so many cells. In waves, only some calls let tasks be split for their speed.
  Survey LookAhead(double unit, size_t units_unowned);

  // How many more units the worker may be given.
  [[nodiscard]] uint32_t RoomOf(const Survey& survey, const Member& worker,
                                uint64_t memory_taken) const;

  // The seconds that all of the job's work takes, and that reading all waves again for heirs does.
  [[nodiscard]] double LapSeconds() const;
  [[nodiscard]] double RescanSeconds() const;

  // The seconds that the workers together need for what is left.
  [[nodiscard]] double horizon() const { return horizon_; }

  // The greatest share of the work that has been done at any time.
  [[nodiscard]] double most_done() const { return most_done_; }
  [[nodiscard]] const Speeds& speeds() const { return speeds_; }

 private:
  void CountHeirs(Survey& survey, double lap) const;
  void DoubtPassingGaps(Survey& survey);

  Fleet fleet_;
  Crew* crew_;
  Attempts* attempts_;
  const pb::ExchangeJob* job_;
  Sizing sizing_;
  uint32_t cells_wanted_;
  double cell_bytes_;
  Speeds speeds_;
  Instant began_;            // With the first task.
  double cells_wasted_ = 0;  // What tasks had done of the places that they gave up.
  double capacity_ = 0;      // The cells a second that the workers can do together.
  double horizon_ = 0;
  double most_done_ = 0;
  double lap_ =
      0;  // The seconds that all work takes at the pace so far, with the waits for senders.
  Instant next_check_;
  std::set<WorkerId> slow_;  // At the last check.
};

}  // namespace eshuf
