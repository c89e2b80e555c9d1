// Ends a generation of the metadata, and with it all earlier access. See history.h.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/restore/history.h"
#include "runtime/base/task.h"

namespace eshuf {

Task<Stored<pb::History>> ReadHistory(MetaStore& meta);

// The revision at which the metadata was last restored, forced to start or found rolled back, or 0.
Task<int64_t> WentBackAt(MetaStore& meta);
Task<bool> HasGoneBack(MetaStore& meta);

// For the transaction that ends a restore.
MetaTransaction::Put RestoredHistory(Host& host);

// Closes the teams and the issuers of ids, ends maintenances, and begins `generation`, because of
// the loss with the id `loss`. False if the history or an issuer has changed since it was read.
Task<bool> EndGeneration(Catalog& catalog, Stored<pb::History> history, uint64_t generation,
                         uint64_t loss, std::string why);

// Does that, unless it has been done for this forced start of etcd.
Task<> EndGenerationOnce(CoordinatorContext& coordinator, uint64_t forced_start);

}  // namespace eshuf
