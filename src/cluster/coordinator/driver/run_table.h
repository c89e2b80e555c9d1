// Which slots of the open waves are in which run on which worker. This only keeps the books: it has
// no clock, and calls nobody.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <ranges>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "runtime/io/host.h"

namespace eshuf {

struct PlannedRun {
  SlotRange slots;
  WorkerId worker;
  uint64_t bytes = 0;
  double load = 0;  // On its sender, in slots. It is less for a run of only a few places.
  Instant placed;
  bool done = false;
};

class RunTable {
 public:
  // All waves are closed at first.
  explicit RunTable(uint32_t slots, pb::Waves waves = {});

  // Its slots are then in no run.
  void Open(uint32_t wave);

  // Returns the runs that the wave had.
  std::vector<PlannedRun> Close(uint32_t wave);

  // A run that is not done joins its worker's queue. False if it overlaps another, or does not lie
  // in one stripe of an open wave.
  bool Add(const PlannedRun& run);

  // Takes the first run from a worker's queue.
  std::optional<SlotRange> TakeNext(WorkerId worker);
  [[nodiscard]] uint64_t BytesQueued(WorkerId worker) const;

  // Of its runs that are not done, begun or not, and of all that it has ever finished.
  [[nodiscard]] double LoadOwed(WorkerId worker) const;
  [[nodiscard]] double LoadMade(WorkerId worker) const;

  void Finish(SlotRange range);

  // Puts a run that is done back in its worker's queue, and returns that worker.
  std::optional<WorkerId> Redo(SlotRange range);

  // Its slots are then in no run. Returns its worker.
  WorkerId Drop(SlotRange range);

  [[nodiscard]] auto runs() const { return std::views::values(runs_); }  // In any order.
  [[nodiscard]] bool Has(SlotRange run) const;

  // These are for an open wave, and in the order of the slots.
  [[nodiscard]] std::vector<PlannedRun> RunsOf(uint32_t wave) const;
  [[nodiscard]] std::vector<SlotRange> Gaps(uint32_t wave) const;

  [[nodiscard]] bool IsReady(uint32_t wave) const { return waves_[wave].slots_missing == 0; }
  [[nodiscard]] uint32_t slots_in_gaps() const { return slots_open_ - slots_placed_; }
  [[nodiscard]] bool has_gaps() const { return slots_in_gaps() > 0; }
  [[nodiscard]] uint32_t slots_done() const { return slots_done_; }
  [[nodiscard]] bool complete() const { return slots_done_ == slots_open_; }

  // How often a run with this slot has been dropped, up to a small number.
  [[nodiscard]] int Moves(uint32_t slot) const { return slots_[slot].moves; }

  // Whether a run with this slot has been done since no task last lacked its wave. Those that lack
  // the wave may have its pieces then.
  [[nodiscard]] bool WasMade(uint32_t slot) const { return slots_[slot].was_made; }

  // Whether a run has ever begun or ended here. Runs are split but never joined, since a puller
  // cannot use a run that it has a part of.
  [[nodiscard]] bool IsBorder(uint32_t slot) const { return slots_[slot].is_border; }

  // For a closed wave of which no task has only a part. It also resets WasMade.
  void ForgetBorders(uint32_t wave);

  // Order tasks are given a list of a wave's runs. It holds until a run comes or goes.
  void NoteListed(uint32_t wave) { waves_[wave].list_holds = ever_listed_ = true; }
  [[nodiscard]] bool ListHolds(uint32_t wave) const { return waves_[wave].list_holds; }
  [[nodiscard]] bool ever_listed() const { return ever_listed_; }
  [[nodiscard]] bool ever_made() const { return ever_made_; }

 private:
  struct Wave {
    uint32_t slots = 0;
    uint32_t slots_missing = slots;
    uint32_t slots_placed = 0;
    bool open = false;
    bool list_holds = false;
  };

  struct Slot {
    uint8_t moves : 4;
    bool is_border : 1;
    bool is_placed : 1;
    bool was_made : 1;
  };

  struct Queue {
    std::vector<SlotRange> runs;
    uint64_t bytes = 0;
    double load_owed = 0;
    double load_made = 0;
  };

  Wave& WaveWith(SlotRange range);
  void Remove(PlannedRun run);

  pb::Waves layout_;
  uint32_t size_;
  std::vector<Wave> waves_;
  std::vector<Slot> slots_;                               // And one more, for the last border.
  boost::unordered_flat_map<uint32_t, PlannedRun> runs_;  // By their first slots.
  boost::unordered_flat_map<uint64_t, Queue> queues_;     // By worker.
  uint32_t slots_placed_ = 0;
  uint32_t slots_open_ = 0;
  uint32_t slots_done_ = 0;
  bool ever_listed_ = false;
  bool ever_made_ = false;
};

}  // namespace eshuf
