// Lets a drain outlive the metadata. Each drain of a worker, and each end of one, is noted as the
// revocation of a hash, since the workers keep those for a restore.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

// Adds the mark to the transaction that drains or undrains the worker with this id.
Task<> AddDrainMark(MetaStore& meta, std::string worker, bool drain, MetaTransaction& change);

// Whether the last of the worker's marks among these hashes is that of a drain. No value if it has
// none.
std::optional<bool> IsMarkedAsDrained(const std::string& worker,
                                      const std::set<std::string>& revoked);

}  // namespace eshuf
