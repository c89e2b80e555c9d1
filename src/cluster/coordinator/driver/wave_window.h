// Which of a job's waves are open, that is, have their runs made.
//
// The waves come round in a circle, and one is opened only if an order task lacks it. It closes
// once all have it. A task that joins late or falls behind gets what it missed in the next lap, so
// a first attempt and a recovery are the same thing. A job of one wave has that open all the time.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/crew.h"

namespace eshuf {

class WaveWindow {
 public:
  WaveWindow(Fleet fleet, const Crew& crew, const pb::ExchangeJob& job, uint32_t open_max);

  // Opens the wave of a run that an earlier driver has left. False if it belongs to several.
  bool Adopt(SlotRange run);

  // Closes and opens waves, and says whether it did. Those that are `needed` are lacked by the
  // driver.
  bool Turn(std::span<const Attempt* const> under_way, std::vector<bool> needed, Duration patience);

  [[nodiscard]] const std::deque<uint32_t>& open() const { return open_; }  // Oldest first.
  [[nodiscard]] bool IsOpen(uint32_t wave) const;

  // Whether the attempt keeps up with a scan that has yet to end. It is then worth keeping,
  // whatever else its worker is late with.
  [[nodiscard]] bool KeepsUp(const Attempt& attempt) const;

  // Those with an attempt that held up the others, and is no longer waited for.
  [[nodiscard]] std::set<WorkerId> LeftBehind() const;

  // For how long no wave has closed, while some were open.
  [[nodiscard]] Duration stalled_for() const { return fleet_.host.Now() - moved_; }

 private:
  struct Pace {
    void Follow(const pb::TaskStatus& status);

    Instant begun;       // Tells attempts with the same id apart.
    double seconds = 0;  // As last heard. So is the next.
    double seconds_idle = 0;
    double busy = 1;   // The share of the time before that.
    double speed = 1;  // Lately, as a share of the others'. They idle while it sets the pace.
    bool left_behind = false;
  };

  [[nodiscard]] bool Lacks(const Attempt& attempt, uint32_t wave) const;
  [[nodiscard]] bool LacksOpen(const Attempt& attempt) const;
  [[nodiscard]] bool WaitsFor(const Attempt& attempt) const;
  void FollowPaces(std::span<const Attempt* const> under_way);
  [[nodiscard]] double UsualBusy(std::span<const Attempt* const> waited_for) const;
  void JudgePace(std::span<const Attempt* const> under_way, Duration patience);

  Fleet fleet_;
  const Crew* crew_;
  const pb::Waves* waves_;
  uint32_t count_;
  uint32_t open_max_;
  std::deque<uint32_t> open_;
  uint32_t next_ = 0;
  bool more_to_open_ = false;
  std::map<AttemptId, Pace> paces_;
  Instant judged_;
  Instant moved_ = judged_;
};

}  // namespace eshuf
