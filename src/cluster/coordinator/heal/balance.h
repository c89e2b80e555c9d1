// Decides which workers should give stored data to which, so that all hold about as much. A small
// disk gets no more than makes it half full, or as full as the cluster is.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

// Of listed copies, by worker.
using StoredBytesByWorker = std::map<WorkerId, uint64_t>;

struct WorkerSpace {
  uint64_t stored_bytes = 0;
  uint64_t capacity_bytes = 0;  // What it stores, and its part of what is free.
};

// What each should store.
std::vector<uint64_t> FairShares(std::span<const WorkerSpace> workers);

// Which copies may move to even out the workers. Blocks are safest on the fixed sets of holders,
// and a job is quickest if they are at their homes.
enum class Moves : uint8_t { kNone, kWithinSets, kAllButHomes, kAll };

class Balance {
 public:
  struct Move {
    WorkerId from;
    const Member* to;
  };

  // A blob whose copies are all good.
  struct Stored {
    uint64_t bytes = 0;
    std::vector<WorkerId> holders;
    WorkerId home;
    size_t set_size = 0;  // See CopyWanted.
  };

  explicit Balance(const Membership& membership)
      : membership_(&membership), candidates_(membership) {}

  // Returns whether some worker is so far from its share that data should move.
  bool Weigh(const StoredBytesByWorker& stored);

  // These workers keep what they store, and Weigh shares the rest among the others, unless
  // the disks are lopsided.
  void set_slow(std::set<WorkerId> workers) { slow_ = std::move(workers); }
  [[nodiscard]] bool any_slow() const { return !slow_.empty(); }

  // Whether one disk fills up long before another.
  [[nodiscard]] bool IsLopsided() const;

  // What a worker stores beyond its share; negative if it stores less.
  [[nodiscard]] int64_t Excess(WorkerId worker) const;

  // Each proposes to move one copy, and never so that fewer racks have one. The first makes the
  // workers more even, the second gives the blob one more rack, and the third takes it nearer to a
  // fixed set.
  std::optional<Move> EvenOut(const Stored& blob, Moves moves);
  std::optional<Move> Spread(const Stored& blob);
  std::optional<Move> Regroup(const Stored& blob);

  // Picks the worker with the most room, if even that has less than `bytes`. Vacate then proposes
  // to move copies off it until it has that much. `blob` has only the holders that are good.
  std::optional<WorkerId> WantRoom(uint64_t bytes);
  std::optional<Move> Vacate(const Stored& blob);

  // Counts a copy as moved. Either worker may be 0.
  void Shift(WorkerId from, WorkerId to, uint64_t bytes);

 private:
  struct Standing {
    int64_t excess = 0;
    int64_t slack = 0;  // By which it may pass its share, or fall short, for the sake of the sets.
    bool is_far = false;  // It was beyond that when it was weighed.
  };
  using Test = std::function<bool(WorkerId)>;

  [[nodiscard]] Standing StandingOf(WorkerId worker) const;
  [[nodiscard]] size_t RacksOf(const Stored& blob, std::optional<Move> move = {}) const;

  // Where one more copy beside those of `staying` would go, of the workers that pass the test.
  const Member* Place(const Stored& blob, const std::vector<WorkerId>& staying, bool only_in_set,
                      const Test& takes, DiskUse use = DiskUse::kStore);

  const Membership* membership_;
  PlacementCandidates candidates_;
  std::unordered_map<WorkerId, Standing> standings_;
  std::set<WorkerId> slow_;
  uint64_t proposals_ = 0;
  WorkerId vacating_;
  uint64_t bytes_to_vacate_ = 0;
};

}  // namespace eshuf
