// Where a worker keeps its runs: in memory while there is room, and otherwise in scratch files.
// Nobody waits for that memory, so the runs of one job never hold up another.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/worker/exchange/runs/kept_run.h"
#include "cluster/worker/exchange/runs/spare_files.h"
#include "runtime/base/memory.h"
#include "runtime/io/host.h"

namespace eshuf {

// The scratch files of one job's runs. Beyond a few, parts share them, since each takes a
// descriptor. A file is closed with the last of its parts.
struct RunFiles {
  struct Shared {
    std::weak_ptr<File> file;
    uint64_t end;
  };

  std::vector<Shared> open;
  size_t turn = 0;
};

class RunRoom {
 public:
  RunRoom(Disk& disk, SpareFiles& spares, uint64_t memory_bytes);

  // A place for `bytes`. If memory cannot also hold the `bytes_to_follow` of the job's later runs,
  // those that go to disk are spread evenly among the others, so that writing them holds up no
  // scan.
  Task<RunPart> Take(Host& host, RunFiles& files, uint64_t bytes, uint64_t bytes_to_follow);

  // The same in memory only, and on disk only.
  std::optional<RunPart> TryTake(uint64_t bytes);
  Task<RunPart> TakeFile(Host& host, RunFiles& files, uint64_t bytes);

  // These two are of its memory.
  [[nodiscard]] bool Has(uint64_t bytes) { return memory_.TryTake(bytes).has_value(); }
  [[nodiscard]] uint64_t capacity() const { return memory_.capacity(); }

  // For a run that is no longer needed. Files that only it had become spares, and leave `files`.
  void TakeBack(RunFiles& files, std::shared_ptr<KeptRun> run);

 private:
  class MemoryFile;

  Disk* disk_;
  SpareFiles* spares_;
  MemoryPool memory_;
  uint64_t memory_used_ = 0;
  uint64_t credit_ = 0;  // The share of memory that runs on disk have left to the next.
};

}  // namespace eshuf
