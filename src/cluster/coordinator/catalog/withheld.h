// A dataset's removal is noted as the revocation of a hash, since the workers keep those for a
// restore. If older metadata brings the dataset back, it is withheld: it gets no new jobs until it
// is removed again or kept. Its data is never deleted unasked, since a later backup may need it.
#pragma once

#include <set>
#include <string>

#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/task.h"

namespace eshuf {

// Adds the revocation to the transaction that removes the dataset.
Task<> NoteRemoval(MetaStore& meta, pb::DatasetRecord dataset, MetaTransaction& removal);

// Whether it has changed the record.
bool WithholdIfRemoved(pb::DatasetRecord& dataset, const std::set<std::string>& revoked);

// Changes the record so that only a later removal withholds it again.
Task<> StopWithholding(MetaStore& meta, pb::DatasetRecord& dataset);

// Throws kConflict.
void RequireNotWithheld(const pb::DatasetRecord& dataset);

}  // namespace eshuf
