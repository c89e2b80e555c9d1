// Where a worker keeps its runs: in memory while there is room, and otherwise in scratch files.
// Nobody waits for that memory, so the runs of one job never hold up another. A small worker has
// little or none of it, so runs in waves also borrow from the work pool, until a task needs it
// back.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/protocol/limits.h"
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
  // Without a `work` pool it borrows nothing.
  RunRoom(Disk& disk, SpareFiles& spares, uint64_t memory_bytes, MemoryPool* work = nullptr,
          WorkerMemory worker = {});

  // A place for `bytes`. If memory cannot also hold the `bytes_to_follow` of the job's later runs,
  // those that go to disk are spread evenly among the others, so that writing them holds up no
  // scan.
  Task<RunPart> Take(Host& host, RunFiles& files, uint64_t bytes, uint64_t bytes_to_follow);

  // The same in memory only, which may be borrowed, and on disk only.
  std::optional<RunPart> TryTake(uint64_t bytes);
  Task<RunPart> TakeFile(Host& host, RunFiles& files, uint64_t bytes);

  // These two are of its own memory, and what it may borrow.
  [[nodiscard]] bool Has(uint64_t bytes) { return memory_.TryTake(bytes) || TryBorrow(bytes); }
  [[nodiscard]] bool CouldHave(uint64_t bytes) const;

  Task<> UntilItBorrows();
  [[nodiscard]] bool MustGiveBack(const RunPart& part) const {
    return work_ != nullptr && work_->WantsBack(part.memory);
  }

  // For a run that is no longer needed. Files that only it had become spares, and leave `files`.
  void TakeBack(RunFiles& files, std::shared_ptr<KeptRun> run);

 private:
  class MemoryFile;

  std::optional<MemoryPool::Grant> TryBorrow(uint64_t bytes);
  static RunPart PartIn(MemoryPool::Grant grant, uint64_t& used);

  Disk* disk_;
  SpareFiles* spares_;
  MemoryPool memory_;
  MemoryPool* work_;
  WorkerMemory worker_;
  uint64_t memory_used_ = 0;
  uint64_t borrowed_ = 0;
  Signal has_borrowed_;
  uint64_t credit_ = 0;  // The share of memory that runs on disk have left to the next.
};

}  // namespace eshuf
