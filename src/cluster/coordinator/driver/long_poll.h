// A driver's calls to one worker. Each asks about all the job's tasks there, and starts those that
// the worker does not have. The worker holds the question until it has news, and the driver pokes
// it if it has news of its own first. So a job needs one connection for each worker.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/driver/attempt.h"
#include "cluster/coordinator/driver/job_update.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/protocol/timing.h"

namespace eshuf {

class LongPoll {
 public:
  // What all of a job's have in common.
  struct Setting {
    Fleet fleet;
    JobWorkers* job_workers;
    JobUpdate job_update;
    TaskTraits traits;  // The job's, since another job's driver may be the one that calls Add.
    bool in_waves;

    // Is given each status that comes, and may take its contents. It must set the attempt's own.
    std::function<void(Attempt&, pb::TaskStatus&)> on_status;

    // For an attempt that is done or has failed. It is to be removed soon, but not by this call.
    std::function<void(const Attempt&)> on_end;
  };

  LongPoll(Setting& setting, WorkerId worker);

  // `details` is a serialized RunTask, but for the id. The attempt must last until it is removed.
  void Add(Attempt& attempt, std::string details);
  void Remove(const Attempt& attempt);

  // The worker is told the driver's news at once.
  void Poke() { PokeAt(asked_); }

  // The worker is told at once if an order task may be waiting for the job update's new list.
  void NoteNewList();

 private:
  struct Topic {
    Attempt* attempt;
    std::string task;          // A serialized RunTask.
    bool known = false;        // Whether the worker has it.
    std::optional<int> place;  // Among the statuses that are awaited.

    [[nodiscard]] bool has_ended() const { return attempt->status.done() || attempt->failure; }
  };

  Task<> Run();
  Task<> Talk();
  Task<> Ask(Channel& channel);
  Task<> UntilPokeIsDue();
  void Hear();

  [[nodiscard]] bool has_open_topic() const;
  [[nodiscard]] Duration TimeoutFor(size_t request_bytes) const;
  [[nodiscard]] bool may_poke() const { return gathers_until_ < asked_ + kStatusWait; }
  [[nodiscard]] Duration TimeToGather() const;
  void PokeAt(Instant time);

  Setting* setting_;
  Host* host_;
  const Member* member_;
  WorkerState* state_;
  std::vector<Topic> topics_;
  uint64_t told_serial_ = 0;  // Of the last job update whose lists were sent.
  int failures_ = 0;          // Of calls, in a row.
  Instant asked_;
  Instant gathers_until_;
  Instant poke_at_ = Instant::max();
  Signal changed_;
  pb::FollowTasks request_;  // These two are kept for their memory.
  pb::TaskStatuses reply_;
  TaskGroup calls_;
};

}  // namespace eshuf
