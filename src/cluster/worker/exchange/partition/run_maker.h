// Makes a run from records that come in stretches. It gathers them in a task's memory, and writes
// a part of the run whenever that is full, so a task of any size can work with any memory.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/worker/exchange/partition/block_witness.h"
#include "cluster/worker/exchange/task_context.h"
#include "runtime/base/memory.h"
#include "shuffle/filter.h"

namespace eshuf {

class RunMaker {
 public:
  // See RunRoom::Take for `bytes_to_follow`.
  RunMaker(TaskContext& task, std::span<char> memory, uint64_t bytes_to_follow);

  // Whether there is room for so many more records, their sizes and their bytes.
  [[nodiscard]] bool Fits(uint64_t records, uint64_t bytes) const;
  [[nodiscard]] uint64_t room() const;

  // Room for sizes or bytes, which lasts until the next Flush.
  template <typename T>
  std::span<T> Hold(size_t count) {
    return Carve<T>(free_, count);
  }

  // The records that follow are of this block. Unless it is null, `witness` is shown them all at
  // the next Flush. Both must last until then.
  void Begin(const pb::BlockSource& source, BlockWitness* witness);

  [[nodiscard]] SourceBlock InSource(const NumberedBlock& records) const;

  // Takes consecutive records, and returns a flag for each that says whether the run wants it, or
  // no flags if it wants all. The bytes of those need only be there by the next Flush.
  Task<std::span<const uint8_t>> Add(NumberedBlock records);

  Task<> Flush();
  Task<KeptRun> Finish();

 private:
  Task<> WritePart(RunParts& parts);

  TaskContext* task_;
  std::span<char> memory_;
  std::span<char> free_;
  uint64_t bytes_to_follow_;
  const pb::BlockSource* source_ = nullptr;
  BlockWitness* witness_ = nullptr;
  std::vector<SourceBlock> blocks_;
  std::vector<BlockWitness*> witnesses_;  // Of each of those.
  uint64_t records_ = 0;
  KeptRun run_;
};

}  // namespace eshuf
