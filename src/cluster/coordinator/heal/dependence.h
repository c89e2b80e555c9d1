// Which workers the stored data relies on. Each worker is judged by its own data, so these answers
// do not wait for a moment at which the whole cluster is whole.
#pragma once

#include <set>

#include "cluster/coordinator/heal/healer.h"
#include "runtime/base/task.h"

namespace eshuf {

// The answer is complete for the `draining` workers, as of the healer's last blob summary and
// listing. Holdings of theirs whose findings may be outdated are surveyed again, beside any
// copying.
Task<Dependence> DependenceOn(Healer& healer, std::set<WorkerId> draining);

// The silent workers that no data needs, by the findings alone. The holdings were last listed at
// `listed_at`.
std::set<WorkerId> DispensableWorkers(Healer& healer, Instant listed_at);

}  // namespace eshuf
