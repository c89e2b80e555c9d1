// Where a large worker keeps runs instead of on its disk, for as long as there is room.
//
// It is a pool of its own that nobody waits for, so the runs of one job cannot hold up another.
#pragma once

#include <cstdint>
#include <memory>

#include "base/memory.h"
#include "io/disk.h"

namespace eshuf {

class RunMemory {
 public:
  explicit RunMemory(uint64_t bytes) : pool_(bytes) {}

  // A scratch file that can grow to `bytes`, or null if there is no room. Any thread may use it,
  // but only the host's may destroy it, and it must not outlive this.
  std::shared_ptr<File> TryCreate(uint64_t bytes);

 private:
  MemoryPool pool_;
};

}  // namespace eshuf
