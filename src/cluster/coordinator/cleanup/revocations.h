// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and the workers do.
#pragma once

#include <set>

#include "cluster/coordinator/cleanup/witnesses.h"
#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// With all live workers, for a few seconds at most. Throws kUnavailable unless half of the machines
// then have the whole list, and also half of those of each backup. See witnesses.h.
Task<> ExchangeRevocations(CoordinatorContext& coordinator);

// Has later withdrawals wait for the machines of this backup.
Task<> NoteBackup(MetaStore& meta, const FormerCluster& backup);

// The one of witnesses.h, for workers of the roster.
void RequireMostMachines(const Roster& roster, const std::set<WorkerId>& answered,
                         FormerCluster former);

// As ExchangeRevocations, however long it takes. Afterwards the catalog's TokenTable has all that
// the workers know. Throws as RequireMostMachines does.
Task<> GatherRevocations(CoordinatorContext& coordinator, const FormerCluster& former);

// The same with each worker that starts, or has missed one, until cancelled.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
