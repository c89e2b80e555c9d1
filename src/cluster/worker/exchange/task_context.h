// What the tasks of one job share on one worker, and how a task gets its memory.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "cluster/worker/context.h"
#include "cluster/worker/exchange/fair_memory.h"
#include "cluster/worker/exchange/order/open_pulls.h"
#include "cluster/worker/exchange/runs/outbox.h"
#include "cluster/worker/exchange/source_list.h"
#include "runtime/base/memory.h"
#include "runtime/base/signal.h"

namespace eshuf {

// A job's order tasks on one worker pull and write a few at a time, in turn. All at once they would
// all end each step together, and the link and the disk would take turns in standing idle.
struct OrderTurns {
  std::optional<Semaphore> pulling;  // Tasks in waves need none.
  std::optional<Semaphore> writing;  // Until the segment is synced. It depends on the cores.

  uint64_t bytes_taken = 0;  // By those that have their memory, or wait for it.

  // Once a task in waves has given up its memory, none takes any until then.
  Instant away_until;
  Duration away_for{};
};

struct JobState {
  pb::ExchangeJob job;
  ExchangePlan plan;
  Outbox runs;
  SourceList sources;
  std::set<WorkerId> failed_holders;  // Of blocks.
  OrderTurns order_turns;
  Semaphore work_pool_scan{1};  // In waves, the rest of that pool is better spent on runs.
  Duration slack{};             // As the driver last gave it.
  Signal news;                  // The sources or waves changed, a pull ended, or a part was stored.
  OpenPulls open_pulls;

  // Notified when a task has news for the driver or is destroyed. A question may outlive the job.
  std::shared_ptr<Signal> tasks_changed = std::make_shared<Signal>();
};

struct TaskContext {
  WorkerContext& worker;
  FairMemory& memory;
  JobState& state;

  // Of an order task. They shrink when it is narrowed, unless it has begun to commit its segments.
  CellRange places{};
  bool commits = false;

  pb::TaskStatus status;
  std::optional<Instant> started;
  uint64_t granted_bytes = 0;
  bool extra = false;    // A second attempt.
  bool awaited = false;  // By order tasks.
  size_t news = 0;       // How often it has had any for the driver since it last gave its status.

  // Waits for the task's turn and memory, and starts its clock. Beside a job in waves it may get
  // less, down to `bytes_min`.
  Task<MemoryPool::Grant> Begin(pb::TaskId::Kind kind, uint64_t bytes, uint64_t bytes_min);

  void TellDriver() {
    ++news;
    state.tasks_changed->NotifyAll();
  }

  // Has an order task give up its places from `end` on. That does nothing unless one of its
  // segments ends there.
  void Narrow(uint32_t end);

  // Counts the task, finished or not, towards the worker's speed. Later calls do nothing.
  void End();
};

// Each leaves its result in the job's runs or in the status.
Task<> RunPartitionTask(TaskContext& task, const pb::RunTask& request);
Task<> RunOrderTask(TaskContext& task);

}  // namespace eshuf
