// Keeps the lists of revoked tokens and grants in the metadata and on every worker the same. A
// backup does not know of later revocations, and the workers do.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/restore/witnesses.h"
#include "runtime/base/task.h"

namespace eshuf {

// With all live workers, for a few seconds at most. Throws kUnavailable unless RequireWitnesses is
// content with those that then have the whole list.
Task<> ExchangeRevocations(CoordinatorContext& coordinator);

// As ExchangeRevocations, for a request that has set the roots of the team under `key`, or has
// unshared the dataset or job there with `team`. It also ends what only a newer backup has.
Task<> ConfirmWithdrawal(CoordinatorContext& coordinator, std::string key, std::string team);

// False only if this metadata has never been backed up, so that no restore can undo anything.
Task<bool> MayHaveBackup(MetaStore& meta);

// As ExchangeRevocations, for a removal or a drain. Those may be the way out of the loss of most
// machines, so they need no witness where there is no backup.
Task<> ConfirmRemovals(CoordinatorContext& coordinator);

// Runs a request that ends something. If it finds nothing, an earlier one may have ended that
// without being confirmed, and then this throws as ConfirmRemovals does.
Task<HttpResponse> ConfirmingAbsence(CoordinatorContext& coordinator, Task<HttpResponse> request);

// As ExchangeRevocations, however long it takes. Afterwards the catalog's TokenTable has all that
// the workers know. Throws as HearWitnesses does.
Task<> GatherRevocations(CoordinatorContext& coordinator, const FormerCluster& former);

// The same with each worker that starts, or has missed one, until cancelled. It also keeps the
// lists of witness_list.h.
Task<> KeepExchangingRevocations(CoordinatorContext& coordinator);

}  // namespace eshuf
