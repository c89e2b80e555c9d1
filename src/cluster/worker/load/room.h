// Keeps loads out of the disk's reserve.
#pragma once

#include <cstdint>
#include <memory>

#include "cluster/worker/context.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

// Returns the room that is left beside the reserve and `kept_bytes`. Throws kExhausted if that is
// less than `bytes`. It blocks.
uint64_t RequireRoom(const WorkerContext& worker, uint64_t bytes, uint64_t kept_bytes);

// The same with what the coordinators keep for rebuilds.
uint64_t RequireRoomToLoad(const WorkerContext& worker, uint64_t bytes);

// Blocks that arrive together must not all count on the same free bytes.
class LoadRoom {
 public:
  explicit LoadRoom(WorkerContext& worker) : worker_(&worker) {}

  // Hold the result until the block is written. If it is in doubt whether the block fits beside
  // those under way, this waits for them. Throws as RequireRoomToLoad does.
  Task<std::shared_ptr<void>> Take(uint64_t bytes);

 private:
  WorkerContext* worker_;
  uint64_t taken_bytes_ = 0;  // Ever. So is the next.
  uint64_t ended_bytes_ = 0;
  Signal ended_;
};

}  // namespace eshuf
