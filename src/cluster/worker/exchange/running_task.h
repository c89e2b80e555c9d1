// One partition or order task on a worker. It starts when made, and stops when destroyed.
#pragma once

#include <memory>
#include <optional>

#include "cluster/protocol/timing.h"
#include "cluster/worker/exchange/task_context.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {

class RunningTask {
 public:
  RunningTask(TaskContext context, const pb::RunTask& request);
  RunningTask(const RunningTask&) = delete;
  RunningTask& operator=(const RunningTask&) = delete;
  ~RunningTask();

  [[nodiscard]] bool over() const { return context_.status.done() || failure_; }
  // In waves some source is always late, and the task goes on with the others.
  [[nodiscard]] bool stuck() const {
    return !context_.state.job.has_waves() &&
           (!context_.status.stuck_on().empty() || !context_.status.runs_missing().empty());
  }
  [[nodiscard]] bool lacks_lists() const { return pulls_ && !context_.state.sources.has_all(); }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

  // Since the last Status.
  [[nodiscard]] bool has_news() const { return over() || context_.news > 0; }
  [[nodiscard]] bool has_urgent_news() const { return context_.news > kWavesUnreportedMax; }

  pb::TaskStatus Status();
  void Narrow(uint32_t end) { context_.Narrow(end); }

  // Returns once it can be destroyed without waiting for the disk.
  Task<> Stop();

  Instant asked;  // When a driver last did.

 private:
  void UpdateSeconds();
  Task<> Work(const pb::RunTask& request);
  Task<> Run(pb::RunTask request);

  TaskContext context_;
  bool pulls_;
  uint32_t first_end_;  // Of its id.
  std::optional<Error> failure_;
  OffloadGate gate_;
  TaskGroup work_;
};

}  // namespace eshuf
