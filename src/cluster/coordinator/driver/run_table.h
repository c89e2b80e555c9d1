// Which slots are in which run on which worker, and what the order tasks have been told of that.
// It only keeps the books: it has no clock, and calls nobody.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "runtime/io/host.h"

namespace eshuf {

struct PlannedRun {
  WorkerId worker;
  uint64_t incarnation = 0;  // A restart loses a worker's runs.
  uint64_t bytes = 0;
  Instant placed;
  bool done = false;
};

class RunTable {
 public:
  explicit RunTable(uint32_t slots) : moves_(slots), is_border_(slots + 1) {}

  // Unless it is done, the run joins its worker's queue. False if it overlaps another.
  bool Add(SlotRange range, const PlannedRun& run);

  // Takes the first run from a worker's queue.
  std::optional<SlotRange> TakeNext(WorkerId worker);
  [[nodiscard]] uint64_t BytesQueued(WorkerId worker) const;

  void Finish(SlotRange range);

  // Its slots are then in no run. Returns its worker.
  WorkerId Drop(SlotRange range);

  [[nodiscard]] const std::map<SlotRange, PlannedRun>& runs() const { return runs_; }
  [[nodiscard]] std::vector<SlotRange> Gaps(SlotRange within) const;
  [[nodiscard]] bool has_gaps() const { return slots_placed_ < moves_.size(); }
  [[nodiscard]] uint32_t slots_done() const { return slots_done_; }
  [[nodiscard]] bool complete() const { return slots_done_ == moves_.size(); }

  // How often a run with this slot has been dropped, up to a small number.
  [[nodiscard]] int Moves(uint32_t slot) const { return moves_[slot]; }

  // Whether a run has ever begun or ended here. Runs are split but never joined, since a puller
  // cannot use a run that it has a part of.
  [[nodiscard]] bool IsBorder(uint32_t slot) const { return is_border_[slot]; }

  // Order tasks are given a list of the finished runs: when all are, and while a job streams also
  // at some steps on the way.
  [[nodiscard]] bool IsListDue(bool streams) const;
  std::map<WorkerId, std::vector<SlotRange>> MakeList();
  [[nodiscard]] bool ever_listed() const { return ever_listed_; }
  [[nodiscard]] bool list_holds() const { return list_holds_; }  // No run was dropped since.

 private:
  struct Queue {
    std::deque<SlotRange> ranges;
    uint64_t bytes = 0;
  };

  std::map<SlotRange, PlannedRun> runs_;
  std::map<WorkerId, Queue> queues_;
  std::vector<uint8_t> moves_;
  std::vector<bool> is_border_;
  uint32_t slots_placed_ = 0;
  uint32_t slots_done_ = 0;
  uint32_t slots_listed_ = 0;
  bool list_holds_ = false;
  bool ever_listed_ = false;
};

}  // namespace eshuf
