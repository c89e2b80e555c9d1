// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and workers may. Nothing waits for a number of
// workers: their lists only spare the administrator from giving back what was withdrawn.
#pragma once

#include <set>

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// Exchanges the lists with the live workers, for a few seconds at most. It never throws.
Task<> ShareRevocations(CoordinatorContext& coordinator);

// The same, however long it takes. Afterwards the catalog has applied, and its TokenTable has, all
// that the returned workers know.
Task<std::set<WorkerId>> GatherRevocations(CoordinatorContext& coordinator);

// The same with each worker that starts, or has missed one, until cancelled.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
