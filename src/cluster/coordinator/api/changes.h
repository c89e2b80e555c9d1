// What precedes every request that may change something.
#pragma once

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/core/router.h"
#include "runtime/base/task.h"

namespace eshuf {

// Refuses it during a restore. Makes the earlier attempts of a repeated request void, and gives the
// caller the fence that lets a later attempt do the same to this one.
Task<> AdmitChange(Catalog& catalog, ApiCall& call);

}  // namespace eshuf
