// Which slots are in which run on which worker, and what the order tasks have been told of that.
// A run exists only while its wave is open. This only keeps the books: it has no clock, and calls
// nobody.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "runtime/io/host.h"

namespace eshuf {

struct PlannedRun {
  WorkerId worker;
  uint64_t bytes = 0;
  Instant placed;
  bool done = false;
};

class RunTable {
 public:
  struct Share {
    std::set<SlotRange> runs;
    std::deque<SlotRange> queue;  // Those that are to be begun.
    uint64_t bytes_queued = 0;
  };

  // All waves are closed at first, unless there is only one.
  explicit RunTable(uint32_t slots, pb::Waves waves = {});

  // A run that is not done joins its worker's queue once its wave is open. False if it overlaps
  // another.
  bool Add(SlotRange range, const PlannedRun& run);

  // Takes the first run from a worker's queue.
  std::optional<SlotRange> TakeNext(WorkerId worker);
  [[nodiscard]] uint64_t BytesQueued(WorkerId worker) const;

  void Finish(SlotRange range);

  // Its slots are then in no run. Returns its worker.
  WorkerId Drop(SlotRange range);

  // Each returns the wave's runs. Those of a closed wave keep their places for the next lap.
  std::vector<std::pair<SlotRange, WorkerId>> Open(uint32_t wave);
  std::vector<std::pair<SlotRange, WorkerId>> Close(uint32_t wave);
  [[nodiscard]] bool IsReady(uint32_t wave) const { return waves_[wave].slots_missing == 0; }

  [[nodiscard]] const std::map<SlotRange, PlannedRun>& runs() const { return runs_; }
  [[nodiscard]] const std::map<WorkerId, Share>& shares() const { return shares_; }
  [[nodiscard]] std::vector<SlotRange> Gaps(SlotRange within) const;
  [[nodiscard]] bool has_gaps() const { return slots_placed_ < moves_.size(); }
  [[nodiscard]] uint32_t slots_done() const { return slots_done_; }
  [[nodiscard]] bool complete() const { return slots_done_ == slots_open_; }

  // How often a run with this slot has been dropped, up to a small number.
  [[nodiscard]] int Moves(uint32_t slot) const { return moves_[slot]; }

  // Whether a stripe begins here, or a run has ever begun or ended here. Runs are split but never
  // joined, since a puller cannot use a run that it has a part of.
  [[nodiscard]] bool IsBorder(uint32_t slot) const { return is_border_[slot]; }

  // Order tasks are given a list of all runs.
  void NoteListed() { list_holds_ = ever_listed_ = true; }
  [[nodiscard]] bool ever_listed() const { return ever_listed_; }
  [[nodiscard]] bool list_holds() const { return list_holds_; }  // No run has come or gone since.

 private:
  struct Wave {
    uint32_t slots = 0;
    uint32_t slots_missing = 0;
    bool open = false;
  };

  Wave& WaveWith(SlotRange range);
  std::vector<std::pair<SlotRange, WorkerId>> ForRunsOf(uint32_t wave, const auto& change);
  void Queue(SlotRange range, const PlannedRun& run);
  void Undo(SlotRange range, PlannedRun& run);

  pb::Waves layout_;
  std::vector<Wave> waves_;
  std::map<SlotRange, PlannedRun> runs_;
  std::map<WorkerId, Share> shares_;
  std::vector<uint8_t> moves_;
  std::vector<bool> is_border_;
  uint32_t slots_placed_ = 0;
  uint32_t slots_open_ = 0;
  uint32_t slots_done_ = 0;
  bool list_holds_ = false;
  bool ever_listed_ = false;
};

}  // namespace eshuf
