// Makes a run from records that come in stretches. It gathers them in a task's memory, and writes
// a part of the run whenever that is full, so a task of any size can work with any memory.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/worker/exchange/partition/block_auditor.h"
#include "cluster/worker/exchange/partition/stored_block.h"
#include "cluster/worker/exchange/task_context.h"
#include "runtime/base/memory.h"
#include "shuffle/filter.h"

namespace eshuf {

class RunMaker {
 public:
  // `request` and its `plan` must outlive it.
  RunMaker(TaskContext& task, const pb::RunTask& request, const ExchangePlan& plan,
           std::span<char> memory);

  // Whether there is room for so many more records, their sizes and their bytes.
  [[nodiscard]] bool Fits(uint64_t records, uint64_t bytes) const;
  [[nodiscard]] uint64_t room() const;

  [[nodiscard]] bool empty() const { return free_.size() == memory_.size(); }
  [[noreturn]] void RefuseRecord(uint64_t number, uint64_t size) const;  // For its size.

  [[nodiscard]] Host& host() const { return task_->worker.host; }
  [[nodiscard]] const ExchangePlan& plan() const { return *plan_; }
  [[nodiscard]] const pb::BlockSource& source() const { return *source_; }  // Of the latest Begin.

  [[nodiscard]] std::span<char> Unused() const { return free_.first(room()); }

  // kChunkBytes that only Flush needs.
  [[nodiscard]] std::span<char> Buffer() const;

  // Room for sizes or bytes, which lasts until the next Flush.
  template <typename T>
  std::span<T> Hold(size_t count) {
    return Carve<T>(free_, count);
  }

  // The records that follow are of this block. Unless it is null, `auditor` is shown them all at
  // the next Flush. Both must last until then.
  void Begin(const pb::BlockSource& source, BlockAuditor* auditor);
  void EndBlock();

  [[nodiscard]] bool has_auditor() const { return auditor_ != nullptr; }
  [[nodiscard]] SourceBlock InSource(const NumberedBlock& records) const;

  void Add(SourceBlock records);

  // Whether the block's bytes are needed only after its records are chosen.
  [[nodiscard]] bool ReadsOnce() const;

  // If so, instead of Add: for records that begin at `offset` in a stored block. Flush reads them,
  // and needs the `room` for their bytes only if they repeat, or the run goes to a disk.
  void AddUnread(NumberedBlock records, StoredBlock stored, uint64_t offset, std::span<char> room);

  Task<> Flush();
  Task<KeptRun> Finish();

 private:
  struct Unread {
    StoredBlock stored;
    uint64_t offset;
    std::span<char> room;
    bool repeats;  // Later appearances of its records are taken from the room.
    int block;     // Of the request.
    BlockAuditor* auditor;
    SourceBlock unseen;  // By the auditor. Empty without one.
  };

  Task<> WritePart(RunParts& parts);
  Task<> Scatter(std::span<const NumberedBlock> part, std::span<char> scratch);

  // Awaits `read`. Meanwhile the task's status names the block, in case it cannot be had.
  Task<> WhileNaming(const Unread& unread, Task<> read);
  void ShowProgress(int blocks_read);

  TaskContext* task_;
  const pb::RunTask* request_;
  const ExchangePlan* plan_;
  std::span<char> memory_;
  std::span<char> free_;
  int blocks_ended_ = 0;
  const pb::BlockSource* source_ = nullptr;
  NumberSet excluded_;  // Of that block. So is the next, if the request has it.
  std::string_view dictionary_;
  BlockAuditor* auditor_ = nullptr;
  std::vector<SourceBlock> blocks_;
  std::vector<BlockAuditor*> auditors_;       // Of each of those.
  std::map<const uint32_t*, Unread> unread_;  // By the place of their sizes.
  uint64_t records_ = 0;
  KeptRun run_;
};

}  // namespace eshuf
