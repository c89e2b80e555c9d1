// Ends the jobs whose rights have been withdrawn, also those that are queued and have no driver.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// Fails each unfinished job that has lost its token, a share or a root, unless its team is closed.
Task<> FailWithdrawnJobs(CoordinatorContext& coordinator);

}  // namespace eshuf
