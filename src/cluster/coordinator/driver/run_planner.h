// Sees to it that every slot is in exactly one run, on a worker that can serve it.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/driver/file_readers.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/run_placer.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class RunPlanner {
 public:
  RunPlanner(Fleet fleet, Crew& crew, Attempts& attempts, JobBlocks& slots,
             const pb::ExchangeJob& job, const Sizing& sizing);

  // Keeps the runs that an earlier driver had made or begun on a worker.
  void Adopt(const Member& worker, const pb::JobSurvey& survey);

  // Gives out slots that are in no run, and starts what tasks it can.
  // Throws kNotFound once a block has been out of reach for too long, and no holder is absent.
  void Dispatch();

  void Ended(const Attempt& attempt);

  // For a task that failed with kInvalid. False unless that was on an in-place block, which other
  // workers are then given.
  bool TryOtherReaders(const Attempt& attempt);

  // Gives up runs whose workers are gone, late or restarted, or that a puller found missing.
  void Review();

  [[nodiscard]] bool witnessed() const { return slots_->witnessed(); }
  [[nodiscard]] bool complete() const { return slots_done_ == slots_->size(); }
  // Whether order tasks may run. They can then hold no memory that a partition task needs.
  [[nodiscard]] bool may_pull() const {
    return complete() || (streams() && ever_published_ && unreachable_.empty() && !lacks_room_);
  }
  [[nodiscard]] bool streams() const { return sizing_.streams && blocks_fit_scan_; }
  [[nodiscard]] double fraction() const { return (slots_done_ + 1.0) / (slots_->size() + 1.0); }
  [[nodiscard]] size_t source_count() const { return source_count_; }
  [[nodiscard]] std::string waiting_for() const;

  // A block that has been out of reach for `patience` while a holder is absent, or an in-place one
  // that fails again and again.
  [[nodiscard]] std::optional<pb::AwaitedInput> AwaitedFor(Duration patience) const;

  [[nodiscard]] bool lacks_room() const { return lacks_room_; }  // For a run, on every worker.

  // For how long a block has been out of reach.
  [[nodiscard]] Duration unreachable_for() const { return longest_wait_; }

 private:
  struct Run {
    WorkerId worker;
    uint64_t incarnation;  // A restart loses a worker's runs.
    bool done = false;
    Instant placed;
  };

  struct SlotHistory {
    Duration waited{};  // Since it was last within reach.
    Duration missed{};  // Of that, since a holder was last among the Absentees.
    uint8_t moves = 0;

    // Runs are split but never joined, since a puller cannot use a run that it has a part of.
    bool began_run = false;
  };

  void Assign(SlotRange gap);
  void AddRuns(SlotRange range, WorkerId worker);
  [[nodiscard]] bool IsLost(const Run& run) const;
  [[nodiscard]] bool ShouldMove(SlotRange range, const Run& run) const;
  [[nodiscard]] uint64_t RunBytes(uint64_t block_bytes) const;
  [[nodiscard]] uint64_t RunBytesOf(const std::deque<SlotRange>& queued) const;
  void Drop(SlotRange range);
  [[nodiscard]] std::optional<uint32_t> InPlaceSlotThatFailed(const Attempt& attempt) const;
  WorkerId FindRoom(uint32_t slot, WorkerId previous, const std::vector<const Member*>& readers);
  void NoteFiles(const Attempt& attempt);
  void Publish();
  void SeekUnreachable();
  void RequireHope(uint32_t slot) const;
  Task<> Search(std::vector<uint32_t> slots);

  Fleet fleet_;
  Crew* crew_;
  Attempts* attempts_;
  JobBlocks* slots_;
  const pb::ExchangeJob* job_;
  Sizing sizing_;
  uint32_t cells_wanted_;
  uint64_t fixed_bytes_;  // Of a partition task's memory.
  RunPlacer placer_;
  FileReaders readers_;

  std::map<SlotRange, Run> runs_;
  std::vector<SlotHistory> history_;
  std::map<WorkerId, std::deque<SlotRange>> queued_;
  std::set<WorkerId> to_dispatch_;  // Workers whose queue or whose tasks have changed.
  uint32_t slots_done_ = 0;
  bool gaps_to_assign_ = true;
  bool lacks_room_ = false;
  bool blocks_fit_scan_ = true;
  uint32_t slots_published_ = 0;
  bool published_ = false;  // The latest list has no run that was given up since.
  bool ever_published_ = false;
  size_t source_count_ = 0;
  size_t next_reader_;  // It starts anywhere, or each attempt would try the same mounts.

  // How often each in-place block has failed since it was last read, and the latest cause.
  std::map<uint32_t, int> file_failures_;
  std::string file_failure_;
  std::optional<uint32_t> silent_slot_;  // One that has failed too often.

  std::vector<uint32_t> unreachable_;  // Slots that nobody within reach holds.
  std::set<uint32_t> doubted_;         // Slots whose holders must be asked before another try.
  std::optional<uint32_t>
      absent_slot_;  // Of those with an absent holder, the longest out of reach.
  std::string absent_holders_;
  Duration longest_wait_{};
  Instant sought_;
  Instant next_search_;
  TaskGroup search_;
};

}  // namespace eshuf
