// How large a job's tasks are. Large ones make large messages; small ones overlap better and are
// cheaper to lose. None of it affects the output.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/protocol/limits.h"

namespace eshuf {

struct Sizing {
  WorkerMemory memory;  // Of the smallest worker. So is the next.
  uint64_t cores;
  uint64_t workers_on_time;  // Of those that get tasks.

  uint64_t partition_bytes_max;
  uint32_t partition_tasks_at_once;  // On one worker. So is the next.
  uint32_t order_tasks_at_once;
  uint32_t pulling_tasks;  // Of those.
  uint64_t order_tasks;
  uint64_t share_bytes;  // Of the job, for one worker.
  bool crowded;  // Other jobs keep the workers busy, so it is to be cheap rather than quick.
  uint64_t link_users = 1;        // The most workers that one host has.
  uint32_t waves_open = 0;        // At once, or 0 for a job of one wave.
  bool waves_fit_memory = false;  // The runs of those need no disk.
};

// A small job's tasks fit beside those of large jobs, whatever else runs. Each is so small, and
// pulls from so many sources, that a larger job would pay dearly for the same.
bool IsSmallJob(uint64_t bytes, uint64_t workers, uint64_t work_bytes_each);

// The usable workers. While more than that only stall, those too, since it is chance which are
// heard at one moment.
std::vector<const Member*> WorkersAtHand(const Membership& membership);

// Of a host that has more workers than cores, only one for each core, and the rest just hold data.
// More tasks at once would only wait for the cores, and each worker that has a task costs every
// other one a connection, and a pull for each of its tasks.
std::vector<const Member*> SelectWithinCores(std::vector<const Member*> workers);

// Throws kUnavailable if no worker is usable.
Sizing SizeJob(const Membership& membership, uint64_t records, uint64_t bytes, bool crowded);

}  // namespace eshuf
