// Turns what a job's order tasks report into the outlook from which splits.h decides: how fast each
// worker is, how much more it has room for, and what a split would cost.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/coordinator/driver/speeds.h"
#include "cluster/coordinator/driver/splits.h"

namespace eshuf {

// Longer than any worker should take for its first result: a second, and a poor disk's time.
inline Duration FirstGuess(const Sizing& sizing) {
  return FixedDuration{1s} + (1s * std::min(sizing.share_bytes, 256 * kMiB) / (4 * kMiB));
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
  Forecaster(Fleet fleet, JobWorkers& job_workers, Attempts& attempts, const Sizing& sizing,
             const pb::ExchangeJob& job, uint32_t cells_wanted, double cell_bytes);

  void NoteEnded(const Attempt& attempt) { speeds_.NoteEnded(attempt); }
  void NoteRunEnded(const Attempt& attempt);
  void NoteSplit() { last_round_ = Progress(); }
  void NoteGivenUp(const Attempt& attempt, uint32_t cells) {
    cells_wasted_ += speeds_.DoneBy(attempt) * cells;
  }

  // Call regularly.
  void Measure(uint32_t cells_made, bool runs_missing);

  // A `unit` is so many cells. In waves, only some calls let tasks be split for their speed.
  Survey LookAhead(double unit, size_t units_unowned);

  // For the log. `worker` is an index into the survey's.
  [[nodiscard]] std::string WhySplit(const Survey& survey, size_t worker) const;

  // How many more units the worker may be given.
  [[nodiscard]] uint32_t RoomOf(const Survey& survey, const Member& worker,
                                uint64_t memory_taken) const;

  // The seconds that all of the job's work takes, and that reading all waves again for heirs does.
  [[nodiscard]] double PassSeconds() const;
  [[nodiscard]] double RescanSeconds() const;

  // The seconds that the workers together need for what is left.
  [[nodiscard]] double horizon() const { return horizon_; }

  // The greatest share of the work that has been done at any time.
  [[nodiscard]] double most_done() const { return most_done_; }
  [[nodiscard]] const Speeds& speeds() const { return speeds_; }

 private:
  void CountHeirs(Survey& survey, double pass_time) const;
  [[nodiscard]] double ShareOfCapacityShown() const;
  [[nodiscard]] bool IsRoundDue(const Survey& survey) const;

  // The share of the work that this driver has seen done, or that could have been meanwhile.
  [[nodiscard]] double Age() const;
  [[nodiscard]] double Progress() const { return std::max(most_done_, Age()); }

  Fleet fleet_;
  JobWorkers* job_workers_;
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
  double pass_time_ =
      0;  // The seconds that all work takes at the pace so far, with the waits for senders.
  Instant first_seen_;       // Any work was done.
  double last_round_ = 0;    // The progress at the last split.
  double scan_seconds_ = 0;  // Of all runs that have been made.
  double slots_scanned_ = 0;
};

}  // namespace eshuf
