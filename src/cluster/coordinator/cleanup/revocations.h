// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and the workers do.
#pragma once

#include <cstdint>
#include <set>

#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// With all live workers, for a few seconds at most. Throws kUnavailable unless half of the machines
// then have the whole list. A restore hears most machines, and so one of those.
Task<> ExchangeRevocations(CoordinatorContext& coordinator);

// What a backup says of the cluster before its metadata was lost. One of 0.2.0 says nothing.
struct FormerCluster {
  uint64_t machines = 0;
  pb::Register workers;
};

// Throws kUnavailable unless these workers are on most machines. One that the backup does not know
// may have come with an empty disk, so those count neither way.
void RequireMostMachines(const Roster& roster, const std::set<WorkerId>& answered,
                         const FormerCluster& former);

// As ExchangeRevocations, however long it takes. Afterwards the catalog's TokenTable has all that
// the workers know. Throws as RequireMostMachines does.
Task<> GatherRevocations(CoordinatorContext& coordinator, const FormerCluster& former);

// The same with each worker that starts, or has missed one, until cancelled.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
