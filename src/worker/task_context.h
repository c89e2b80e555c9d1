// What the tasks of one job share on one worker, and how a task gets its memory.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/memory.h"
#include "base/signal.h"
#include "protocol/exchange.pb.h"
#include "protocol/intervals.h"
#include "worker/context.h"
#include "worker/kept_run.h"
#include "worker/spare_files.h"

namespace eshuf {

// Shares the work pool between teams by the bytes that their tasks take (start-time fair queuing).
// Large tasks leave the top of the pool to small ones, so neither kind waits for the other.
class FairMemory {
 public:
  explicit FairMemory(WorkerContext& worker) : worker_(&worker) {}

  Task<MemoryPool::Grant> Take(std::string team, uint64_t bytes);

 private:
  WorkerContext* worker_;
  uint64_t served_rank_ = 1;
  std::map<std::string, uint64_t> next_ranks_;
};

struct JobState {
  pb::ExchangeJob job;
  std::map<Interval, std::shared_ptr<KeptRun>> runs;
  pb::RunSources sources;
  Signal news;  // The sources changed, or a pull ended.
};

struct TaskContext {
  WorkerContext& worker;
  FairMemory& memory;
  SpareFiles& spares;
  MemoryPool& run_memory;  // Nobody waits for it, so the runs of one job never hold up another.
  JobState& state;

  pb::TaskStatus status;
  std::optional<Instant> started;
  uint64_t granted_bytes = 0;

  // Waits for the task's turn and memory, and starts its clock.
  Task<MemoryPool::Grant> Begin(uint64_t bytes);

  // Counts the task, finished or not, towards the worker's speed. Later calls do nothing.
  void End();
};

// Each leaves its result in the job's runs or in the status.
Task<> RunPartitionTask(TaskContext& task, const pb::RunTask& request);
Task<> RunOrderTask(TaskContext& task, CellRange range);
Task<> RunCopyTask(TaskContext& task, const pb::RunTask& request);

}  // namespace eshuf
