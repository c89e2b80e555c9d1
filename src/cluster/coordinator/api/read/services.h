// The parts of ServeReadApi. A task adds its routes and handlers before it first waits, and runs
// until cancelled.
#pragma once

#include <string_view>

#include "cluster/coordinator/api/read/epochs.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/rebuild/rebuilder.h"
#include "cluster/reader/reader.h"
#include "runtime/base/task.h"

namespace eshuf {

struct ReadContext {
  CoordinatorContext& coordinator;
  CommittedEpochs& epochs;
  Rebuilder& rebuilder;
};

// Adds GET /v1/jobs/JOB/WHAT. Its answers, and its 503s, say whether the epoch is being rebuilt.
void AddReaderRoute(ReadContext& reads, std::string_view what, Router::Handler handler);

// For any HTTP client: the manifest, shards, segments and signed addresses.
void AddFileRoutes(ReadContext& reads);

// Where records came from.
void AddOriginRoutes(ReadContext& reads, const SegmentLocator& locator);

// For workers and eshuf's own client: where segments lie. It adds the routes above too.
Task<> ServePlaces(ReadContext& reads);

// Has the workers write epochs to storage that they share.
Task<> ServeExports(ReadContext& reads);

}  // namespace eshuf
