// The one source of a job's blocks, stored or in place. It says who can read a block now. One that
// nobody can read is awaited: its copies are sought, and its dataset's source is read again. Once
// nothing is left to wait for, it is lost.
//
// A planner asks in rounds, and in each for all the blocks that it wants and has not given out. A
// stored block stays awaited until it can be read, even if it is not asked for again.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/attempts.h"
#include "cluster/coordinator/driver/awaited_blocks.h"
#include "cluster/coordinator/driver/block_state.h"
#include "cluster/coordinator/driver/file_readers.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/rereads.h"
#include "cluster/coordinator/driver/source_copies.h"
#include "cluster/coordinator/membership/absentees.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class BlockSupply {
 public:
  BlockSupply(Fleet fleet, JobWorkers& job_workers, JobBlocks& slots, pb::Waves waves,
              Rereader reread, DocumentFinder find_document = {}, CacheSources caches = {});

  SourceCopies& copies() { return copies_; }

  // The holders within reach, or the workers that may see the block's files. Empty if the block is
  // awaited. It lasts until the next call. Throws kInvalid if the files are lost.
  std::span<const WorkerId> ReadersOf(uint32_t slot);

  // Whether the holders of any of these blocks must be asked before they are tried again.
  [[nodiscard]] bool DoubtsAny(SlotRange slots) const {
    return doubted_.lower_bound(slots.begin) != doubted_.lower_bound(slots.end);
  }

  // For blocks that are not wanted for now, so that no others wait for their trial.
  void Forget(SlotRange slots) { files_.PutOffTrial(slots); }

  // One of an in-place block's readers to try although it has no room, or kNobody.
  WorkerId PickProbeAmong(uint32_t slot, std::span<const WorkerId> readers) {
    return files_.PickProbeAmong(slots_->dataset(slot), readers);
  }

  // Throws kNotFound if a stored block is lost for good, kUnavailable if it is given up although a
  // disk may still have it, and as the job's Rereader does.
  void EndRound();

  // Has the workers asked again who holds these blocks, and the source for those whose holders are
  // all cut off. They stay readable meanwhile.
  void Recheck(SlotRange slots);

  // For every partition task that has ended.
  void NoteEnded(const Attempt& attempt);

  // For a task that failed with kInvalid. False unless that was on an in-place block, which other
  // workers are then given.
  bool TryOtherReaders(const Attempt& attempt);

  // These are as of the last round.
  [[nodiscard]] bool awaits_any() const { return stored_.size() > 0 || !in_place_waits_.empty(); }

  // An in-place file has hung or given an I/O error, and has not been read since.
  [[nodiscard]] bool any_file_fails() const { return files_.any_fails(); }

  // A flag for each wave that has lacked a stored block for more than a moment, or empty for none.
  [[nodiscard]] std::vector<uint8_t> WavesAwaited() const;

  [[nodiscard]] Duration longest_wait() const { return longest_wait_; }
  [[nodiscard]] std::string waiting_for() const;  // For people, or empty.

  // What the job may stand aside for: a block that has been awaited for `timeout`, and that it can
  // do nothing to bring back, or an in-place one that fails again and again.
  [[nodiscard]] std::optional<pb::AwaitedInput> AwaitedFor(Duration timeout) const;

 private:
  // The awaited block that best says why the job stands still.
  struct Foremost {
    uint32_t slot;
    BlockState state;
    Duration waited;
    std::string what;
  };

  [[nodiscard]] std::optional<uint32_t> InPlaceSlotThatFailed(const Attempt& attempt) const;
  [[nodiscard]] AwaitedBlocks::WaitKey WaitKeyOf(uint32_t slot) const;
  void Review(uint32_t slot, BlockWait& wait, Duration passed, const Absentees& absentees);
  [[nodiscard]] BlockState Judge(uint32_t slot, const BlockWait& wait,
                                 const Absentees& absentees) const;
  [[nodiscard]] std::string Explain(uint32_t slot, BlockState state,
                                    const Absentees& absentees) const;
  [[nodiscard]] bool IsCutOff(uint32_t slot) const;
  void StartSearch();
  Task<> Search(std::vector<uint32_t> slots);
  Task<> FollowMoves(uint32_t dataset, const std::vector<uint32_t>& slots);
  Task<> AskSource(uint32_t dataset, std::vector<uint32_t> blocks);

  Fleet fleet_;
  JobWorkers* job_workers_;
  JobBlocks* slots_;
  pb::Waves waves_;
  FileReaders files_;
  Rereads rereads_;
  SourceCopies copies_;
  DocumentFinder find_document_;
  std::set<uint32_t> documents_away_;  // Datasets whose blocks may have moved anywhere.

  std::vector<WorkerId> holders_;  // The last that were returned.
  std::set<uint32_t> doubted_;     // Slots whose holders must be asked before another try.
  std::set<uint32_t> to_recheck_;
  AwaitedBlocks stored_;
  size_t stored_before_ = 0;                       // Their number after the last round.
  std::map<uint32_t, uint32_t> in_place_lacking_;  // In this round: one slot, by dataset.
  std::map<uint32_t, BlockWait> in_place_waits_;   // By dataset.
  std::optional<Foremost> foremost_;
  Duration longest_wait_{};
  Duration since_any_came_{};  // Of the awaited blocks.
  Instant round_ended_;
  Instant next_search_;
  TaskGroup search_;
};

}  // namespace eshuf
