// Decides which workers should give stored data to which, so that all hold about as much. A small
// disk gets no more than makes it half full, or as full as the cluster is.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/coordinator/fleet/roster.h"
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

// Which copies may move to even out the workers. A job is quickest if blocks are at their homes.
enum class Moves : uint8_t { kNone, kAllButHomes, kAll };

// What must stay free, so that the others can take what the `losses` largest or fullest machines
// have of `bytes` that have only one copy. `stored` says where those lie, as far as that is known.
RoomKept RoomToKeepFree(const Roster& roster, uint64_t bytes,
                        const std::map<WorkerId, uint64_t>& stored, uint32_t losses);

class Balance {
 public:
  struct Move {
    WorkerId from;
    const Member* to;
  };

  explicit Balance(const Roster& roster) : roster_(&roster) {}

  // Returns whether some worker is so far from its share that data should move.
  bool Weigh(const StoredBytesByWorker& stored);

  // Whether one disk fills up long before another.
  [[nodiscard]] bool IsLopsided() const;

  // What a worker stores beyond its share; negative if it stores less.
  [[nodiscard]] int64_t Excess(WorkerId worker) const;

  // A move of one of a blob's copies, but not that on `fixed`, that makes things more even.
  std::optional<Move> Propose(uint64_t bytes, std::span<const WorkerId> holders, WorkerId fixed);

  // Counts a copy as moved. Either worker may be 0.
  void Shift(WorkerId from, WorkerId to, uint64_t bytes);

 private:
  const Roster* roster_;
  std::map<WorkerId, int64_t> excess_;
  std::vector<const Member*> takers_;
  size_t next_taker_ = 0;
};

}  // namespace eshuf
