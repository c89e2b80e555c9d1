// A source's side of a pull.
#pragma once

#include <functional>

#include "cluster/worker/exchange/task_context.h"
#include "runtime/net/channel.h"

namespace eshuf {

// Says whether the worker can give any of what is asked for. If so, it takes the runs out of
// `request` that must wait for another pull.
pb::PullReply PrepareReply(const JobState& state, pb::Pull& request);

// Tells the job's runs that the puller has its pieces.
void Acknowledge(JobState& state, const pb::Pull& request);

// `is_making` says whether a run has a task. Throws kNotFound for a run that neither exists nor is
// coming, and kCorrupt for a damaged one, which it drops.
Task<> AnswerPull(WorkerContext& worker, JobState& state, pb::Pull request,
                  std::function<bool(SlotRange)> is_making, Channel& channel);

}  // namespace eshuf
