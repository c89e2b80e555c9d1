// A source's side of a pull.
#pragma once

#include <functional>
#include <vector>

#include "cluster/worker/exchange/task_context.h"
#include "runtime/net/channel.h"

namespace eshuf {

// The state of each run that is asked for.
pb::PullReply PrepareReply(const JobState& state, const pb::Pull& request);

// The runs that such a reply is followed by.
std::vector<SlotRange> RunsReady(const pb::Pull& request, const pb::PullReply& reply);

// `is_making` says whether a run has a task. Throws kCorrupt for a damaged run, which it drops. In
// a job of one wave it throws kNotFound for a run that does not exist.
Task<> AnswerPull(WorkerContext& worker, JobState& state, const pb::Pull& request,
                  std::function<bool(SlotRange)> is_making, Channel& channel);

}  // namespace eshuf
