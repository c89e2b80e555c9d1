// How often a driver asks about its tasks and reviews them. A worker holds each question for a
// moment and answers at once when the task ends, so asking without a pause hears of everything
// promptly. But with ten thousand tasks of some seconds each, the questions are most of a
// coordinator's work.
#pragma once

#include <cstddef>

#include "cluster/protocol/exchange.pb.h"
#include "runtime/io/host.h"

namespace eshuf {

// How long to wait after this status before asking again, in a job with `under_way` tasks. Zero
// unless those are very many and this one is well, and it ends in time unless it doubles its pace.
Duration PauseAfter(pb::TaskId::Kind kind, const pb::TaskStatus& status, size_t under_way);

// A review looks at every task, so among very many it comes less often.
Duration ReviewInterval(size_t under_way);

}  // namespace eshuf
