// Measures how fast each worker gets through one job's tasks of one kind, in cells or slots a
// second. Only the time counts in which a worker is busy, so one that waits for others is not slow,
// and one that could do more shows it. It has no clock.
//
// A stretch in which a worker gets almost nowhere is a *stall*. A short one only puts the worker
// behind. Once one has outlasted the timeout, it is expected to go on.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/coordinator/driver/attempt.h"

namespace eshuf {

class Speeds {
 public:
  struct Forecast {
    double capacity;   // If it never had to wait for senders.
    double speed;      // If it waited only as much as most workers do.
    double speed_max;  // The most that the measurements allow.
    double delay = 0;  // In seconds.
  };

  // What holds for the whole job at one review.
  struct Setting {
    Instant now;
    double horizon = 0;  // The seconds that the job still needs.
    double slack = 0;    // In seconds.
    // Of the time before a worker starts any task, so much counts as a stall.
    std::function<double(WorkerId)> wait_share;
    bool crowded = false;
    bool excused = false;  // The tasks wait for runs, and cannot tell so.
  };

  // What the tasks are like. The guesses hold until something has been measured.
  struct Work {
    double visible_share = 0;  // Of a task's work. The rest shows only when it ends.
    double step = 0;           // So many cells may come at once to a usual worker, by chance.
    double speed_guess = 1;
    Duration stall_guess;
  };

  explicit Speeds(Work work) : work_(work), median_(work.speed_guess) {}

  // The share of its work that a task has done.
  [[nodiscard]] double DoneBy(const Attempt& attempt) const;

  // The same, if the part that does not show takes no longer than it has in the tasks that ended.
  [[nodiscard]] double DoneAtMostBy(const Attempt& attempt) const;

  // Call for each task that ends.
  void NoteEnded(const Attempt& attempt);

  // Call regularly with the tasks that are under way.
  void Follow(std::span<const Attempt* const> tasks, const Setting& setting);

  [[nodiscard]] Forecast Of(WorkerId worker) const;
  [[nodiscard]] bool Knows(WorkerId worker) const { return tracks_.contains(worker); }
  [[nodiscard]] double median() const { return median_; }

  // The cells a second that all workers together have lately done, busy or not.
  [[nodiscard]] double rate() const { return all_.Speed(); }

  // All the cells that it has seen done.
  [[nodiscard]] double cells_seen() const { return cells_seen_; }

  // Those whose stall has outlasted the timeout.
  [[nodiscard]] const std::set<WorkerId>& stalled() const { return stalled_; }

  // How long stalls have lately been on many workers. Slow disks make it minutes.
  [[nodiscard]] Duration usual_stall() const {
    return std::chrono::duration_cast<Duration>(1s * usual_stall_);
  }

 private:
  // Sums over the intervals between a worker's answers.
  struct Effort {
    double cells = 0;
    double seconds = 0;  // Busy.
    double idle = 0;
    double cells_squared = 0;
    double seconds_squared = 0;
    double products = 0;

    static Effort Of(double cells, double seconds, double idle);
    [[nodiscard]] Effort Plus(const Effort& more, double share_kept = 1) const;
    [[nodiscard]] double Speed() const { return seconds > 0 ? cells / seconds : 0; }
    [[nodiscard]] double IdleShare() const;

    // The standard error of `cells`, going by how much the intervals differ.
    [[nodiscard]] double Error() const;
  };
  struct Seen {
    AttemptId task;
    Instant begun;  // Tells attempts with the same id apart.
    double done = 0;
    double seconds_idle = 0;
    uint64_t review = 0;
  };
  // What a worker's tasks have reported since the last review.
  struct News {
    double cells = 0;
    std::optional<double> seconds_idle;  // Of the busiest task that has started.
    bool awaits_sources = false;
    bool has_work_left = false;  // Otherwise it only stores its last parts.
    Instant begun = Instant::max();
    Instant heard;
  };
  struct Track {
    std::vector<Seen> tasks;
    News news;
    Instant counted;  // Up to then.
    double age = 0;   // The seconds for which it has been measured.
    Effort usual;
    Effort lately;       // Since its present stall began.
    double stall = 0;    // That long, with the time in which it was silent or waited for memory.
    double silence = 0;  // Beyond that.
    double longest = 0;  // Of its recent stalls that have ended.

    [[nodiscard]] Effort Total() const { return usual.Plus(lately); }
  };

  void Note(const Attempt& attempt);
  void Count(WorkerId worker, Track& track, const News& news, const Setting& setting) const;
  void Compare(const Setting& setting);

  Work work_;
  double median_;
  double usual_idle_ = 0;  // A share of the time.
  double usual_stall_ = 0;
  double timeout_ = 0;
  double cells_seen_ = 0;
  bool any_delivered_ = false;
  bool crowded_ = false;
  uint64_t review_ = 1;
  std::optional<Instant> followed_;
  Effort all_;
  boost::unordered_flat_map<uint64_t, Track> tracks_;  // By worker.
  std::set<WorkerId> stalled_;
};

}  // namespace eshuf
