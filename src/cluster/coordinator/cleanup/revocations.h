// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and the workers do.
#pragma once

#include <set>

#include "cluster/coordinator/cleanup/witnesses.h"
#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// With all live workers, for a few seconds at most. Throws kUnavailable unless RequireWitnesses is
// content with those that then have the whole list.
Task<> ExchangeRevocations(CoordinatorContext& coordinator);

// For a removal or a drain, which may be the way out of the loss of most machines. If those cannot
// record these revocations, the coordinators do.
Task<> RecordDespiteSilence(CoordinatorContext& coordinator, std::set<std::string> hashes,
                            Ending ending);

// As ExchangeRevocations, however long it takes. Afterwards the catalog's TokenTable has all that
// the workers know. Throws as HearWitnesses does.
Task<> GatherRevocations(CoordinatorContext& coordinator, const FormerCluster& former);

// The same with each worker that starts, or has missed one, until cancelled. It also keeps the
// lists of witness_list.h.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
