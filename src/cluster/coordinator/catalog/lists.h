// Long lists of excluded records. They are kept in the metadata, so that they outlive all workers
// and are in every backup. A list comes in pieces, which are named after their team and their
// bytes.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/coordinator/catalog/record_table.h"
#include "cluster/coordinator/catalog/records.h"
#include "records/order/number_set.h"
#include "runtime/base/task.h"

namespace eshuf {

// Stores a piece unless it is there, and returns its name. Throws kExhausted if lists take too much
// room.
Task<std::string> PutPiece(MetaStore& meta, std::string team, std::string bytes);

// Throws kNotFound.
Task<std::string> GetPiece(MetaStore& meta, std::string team, std::string name);

// Stores the long lists of a job that is to be created, and notes their pieces in it. Adds to
// `creation` what keeps them from being swept meanwhile.
Task<> PutLists(MetaStore& meta, NumberSets lists, pb::JobRecord& job, MetaTransaction& creation);

Task<NumberSets> GetLists(Host& host, MetaStore& meta, const pb::JobRecord& job);

// Deletes the pieces that no job has, and that nobody has put after that revision. Returns the
// store's revision.
Task<int64_t> SweepPieces(MetaStore& meta, RecordTable<pb::JobRecord>& jobs, int64_t idle_since);

}  // namespace eshuf
