// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and the workers do.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// With all live workers. Throws kUnavailable if that takes more than a few seconds.
Task<> ExchangeRevocations(CoordinatorContext& coordinator);

// Throws kUnavailable unless these workers are on most machines: of those that are known, and of
// the `machines_before` the metadata was lost.
void RequireMostMachines(const Roster& roster, const std::set<WorkerId>& answered,
                         uint64_t machines_before);

// As ExchangeRevocations, however long it takes, and returns the whole list. Throws as above.
Task<std::set<std::string>> GatherRevocations(CoordinatorContext& coordinator,
                                              uint64_t machines_before);

// The same with each worker that starts, or has missed one, until cancelled.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
