// The copies of caches' blocks that a job has workers make from the source, so that they can send
// those blocks in place of their holders. RunPlacer decides which. The job never depends on them:
// after a failure the holder sends the block, or BlockSupply awaits it. The healer later lists a
// copy that is needed, and deletes the others.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/replicas/cache_source.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class SourceCopies {
 public:
  struct Copy {
    WorkerId worker;
    bool has_arrived = false;
    bool is_awaited = false;  // An open wave has left its slot out for it.
  };

  // Where a slot's block lies in its stretch of the source, in blocks.
  struct Position {
    uint32_t before;
    uint32_t from_here;
  };

  SourceCopies(Fleet fleet, JobWorkers& job_workers, const JobBlocks& slots, CacheSources sources);

  [[nodiscard]] bool has_sources() const { return !sources_.empty(); }

  // No value unless the block can be copied. The first call for a dataset only begins to index it.
  std::optional<Position> Locate(uint32_t slot);

  // Whether the worker may begin to copy so many blocks like this one.
  [[nodiscard]] bool MayBegin(WorkerId worker, uint32_t slot, uint32_t blocks) const;

  // Copies this block and the rest of its stretch.
  void Begin(uint32_t slot, WorkerId worker);

  // Null if there is none, or its worker is late or out of reach.
  [[nodiscard]] const Copy* Find(uint32_t slot) const;
  [[nodiscard]] bool HasAny(SlotRange slots) const;

  // Whether the worker reads at most so many other blocks before this one.
  [[nodiscard]] bool ComesWithin(uint32_t slot, uint32_t blocks) const;

  void Await(uint32_t slot);
  [[nodiscard]] uint32_t slots_awaited() const { return slots_awaited_; }
  [[nodiscard]] uint32_t SlotsAwaitedOf(WorkerId worker) const;

  // For copies that have turned out to be gone.
  void Forget(SlotRange slots);

 private:
  struct Source {
    enum State : uint8_t { kUnused, kBeingIndexed, kReady, kRefused };
    std::shared_ptr<CacheSource> source;
    State state = kUnused;
  };
  struct Entry {
    Copy copy;
    std::shared_ptr<const uint32_t> next_block;  // That its worker reads. Null once it has arrived.
  };
  struct Reader {
    uint32_t under_way = 0;
    uint32_t slots_awaited = 0;
    bool has_failed = false;
  };

  Task<> Index(Source& source);
  Task<> Read(SlotRange slots, WorkerId worker, std::shared_ptr<uint32_t> next_block);
  void StopAwaiting(Copy& copy);

  Fleet fleet_;
  JobWorkers* job_workers_;
  const JobBlocks* slots_;
  std::vector<Source> sources_;                        // Empty if no dataset is a cache.
  boost::unordered_flat_map<uint32_t, Entry> copies_;  // By slot.
  boost::unordered_flat_map<uint64_t, Reader> readers_;
  uint32_t slots_awaited_ = 0;
  TaskGroup calls_;
};

}  // namespace eshuf
