// Chooses the worker that makes each slot's run, wave by wave.
//
// A block goes to its home, unless that is ahead of its share of the work and another holder has
// less. So the holders that stand in for a lost worker pass blocks of their own on to theirs.
// In waves, a holder whose queue is too long for its speed comes last. A cache's block has only
// one, so a worker with a short queue copies it from its source and sends it in the holder's place.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/coordinator/driver/block_supply.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/run_table.h"
#include "cluster/coordinator/driver/sender_queues.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class RunPlacer {
 public:
  struct Stretch {
    SlotRange slots;
    WorkerId worker;
  };

  RunPlacer(Fleet fleet, JobWorkers& job_workers, const JobBlocks& slots, BlockSupply& supply,
            const RunTable& table, const pb::ExchangeJob& job, const Sizing& sizing);

  // Before each round of the supply.
  void BeginRound();

  // Places the gaps of one wave, which `is_new` the first time after it has opened. Throws as the
  // supply does. It takes disk space for the runs of a job of one wave, and leaves out the blocks
  // that are awaited or find no room. See PlannedRun for `slot_load`.
  std::vector<Stretch> Place(std::span<const SlotRange> gaps, bool is_new, double slot_load = 1);

  // For a run that must be placed again.
  void TakeBack(SlotRange range, WorkerId worker);

  // Whether a run had no room on any worker in the last round.
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }

  // Whether that round has done so much that it may have left slots for the next.
  [[nodiscard]] bool has_paused() const;

  // Other jobs keep the workers busy, and one task could take a host's share of this one. So one
  // worker on each host makes its runs, which saves most of the job's tasks and pulls.
  [[nodiscard]] bool thin() const { return thin_; }

  // Whether some of these slots would now be given to a worker that is less late.
  [[nodiscard]] bool HasBetterThan(WorkerId worker, SlotRange range) const;

  // The slots that the worker has yet to make, or that most receivers have yet to pull from it.
  [[nodiscard]] double SlotsQueued(WorkerId worker) const;

  // About what the run of these slots takes on a disk.
  [[nodiscard]] uint64_t RunBytes(SlotRange range) const;

 private:
  // How the placing of one gap stands.
  struct Deal {
    bool is_whole_stripe;  // Of a wave that has just opened.
    bool needs_room;
    uint64_t share;  // Of its bytes in place, for each reader.
    uint64_t dealt = 0;
    WorkerId previous = kNobody;
  };

  // Each returns kNobody if there is none. `previous` has the slot before.
  WorkerId FindReader(uint32_t slot, Deal& deal);
  WorkerId DealOut(uint32_t slot, std::span<const WorkerId> readers, Deal& deal) const;
  WorkerId Choose(uint32_t slot, std::span<const WorkerId> holders, WorkerId previous);
  WorkerId FindSelected(WorkerId holder, WorkerId previous);
  WorkerId FindRoom(uint32_t slot, uint64_t run_bytes, WorkerId previous);
  WorkerId FindReaderWithRoom(uint32_t slot, std::span<const WorkerId> readers, WorkerId previous);

  WorkerId Relieve(uint32_t slot, WorkerId holder);
  bool MayBeRelieved(WorkerId holder, uint32_t slot);
  void OfferCopy(uint32_t slot, WorkerId holder);
  WorkerId FindSpareSender(uint32_t slot, uint32_t blocks);
  [[nodiscard]] bool IsAway(WorkerId holder) const;
  [[nodiscard]] bool IsWorthCopying(WorkerId from, WorkerId to) const;
  [[nodiscard]] std::optional<SourceCopies::Position> LocateForCopy(uint32_t slot,
                                                                    bool is_away) const;

  void ShareOut(uint64_t wave_slots);
  void PlaceGap(SlotRange gap, bool is_new, std::vector<Stretch>& stretches);
  Stretch AtHome(SlotRange range, bool needs_room);
  void Give(const Stretch& stretch);
  void MeasureQueues();
  [[nodiscard]] double SlotsUnsent(WorkerId worker) const;
  [[nodiscard]] bool IsBehind(WorkerId worker) const {
    return in_waves_ && queues_.IsBehind(worker);
  }
  [[nodiscard]] bool FitsHome(uint32_t slot) const;
  [[nodiscard]] int64_t Lead(WorkerId worker) const;
  [[nodiscard]] uint64_t RunBytes(uint32_t slot) const {
    return RunBytes({.begin = slot, .end = slot + 1});
  }

  Fleet fleet_;
  JobWorkers* job_workers_;
  const JobBlocks* slots_;
  BlockSupply* supply_;
  const RunTable* table_;
  uint32_t cells_;
  uint32_t cells_wanted_;
  uint32_t stripe_slots_;
  bool in_waves_;
  bool runs_fit_memory_;
  uint64_t run_bytes_max_;
  bool thin_ = false;
  bool lacks_room_ = false;
  SenderQueues queues_{stripe_slots_};
  // By WavesToSend, which may have grown since. It is filled when it is first needed in a round.
  std::optional<std::multimap<double, WorkerId>> spare_senders_;
  double slot_load_ = 1;  // Of the wave that is being placed.
  uint32_t steps_in_round_ = 0;
  size_t first_reader_;  // It is any, or each attempt would try the same mounts.
  size_t next_reader_ = first_reader_;

  // In waves: the bytes left in place before each stripe, and in all.
  std::vector<uint64_t> in_place_before_{0};

  // By how many bytes each worker is ahead of its share. A stored block counts for its home until
  // it is given to another.
  boost::unordered_flat_map<uint64_t, int64_t> leads_;
};

}  // namespace eshuf
