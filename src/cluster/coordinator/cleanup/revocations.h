// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and the workers do.
#pragma once

#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// With all live workers. Returns whether most machines took part.
Task<bool> ExchangeRevocations(CoordinatorContext& coordinator);

// The same with each worker that starts, or has missed one, until cancelled.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
