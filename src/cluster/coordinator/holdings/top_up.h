// Gives a dataset its missing copies at once, for a job or load that is about to rely on it. The
// healer would first wait for a silent machine to return.
#pragma once

#include <cstdint>
#include <functional>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/holdings/holding.h"
#include "runtime/base/task.h"

namespace eshuf {

// Makes and lists what it can of that many copies of each blob, in different racks if there are
// enough. It begins no more once its plan `is_outdated`. Throws as PublishHolders does.
Task<> TopUp(CoordinatorContext& coordinator, Holding holding, uint32_t copies,
             std::function<bool()> is_outdated);

}  // namespace eshuf
