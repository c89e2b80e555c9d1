// The workers that a cluster had at its backup. A restore asks those what has ended since, and
// registers those that are not back yet, so that no load settles for fewer copies.
#pragma once

#include <cstdint>

#include "cluster/coordinator/catalog/backup.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/restore/revocations.h"
#include "runtime/base/task.h"

namespace eshuf {

Task<> AddWorkersToBackup(CoordinatorContext& coordinator, MetaListing& catalog);

// See NoteBackup. A store that is full takes no note, and must still be backed up.
Task<> NoteWorkersOfBackup(CoordinatorContext& coordinator, uint32_t machines);

// Adds the workers, from the entries that are about to be restored, or from those that have been.
Task<FormerCluster> ReadFormerCluster(MetaStore& meta, const BackupEntries& entries,
                                      FormerCluster former);

// For a backup that does not say how many there were: at least the holders of any one document.
Task<uint64_t> MachinesThatDatasetsShow(MetaStore& meta);

// Repeats the drains and undrains since the backup. A drained worker may be stopped at any time.
// The revocations must have been gathered.
Task<> UpdateDrains(CoordinatorContext& coordinator, const FormerCluster& former);

// Returns once every coordinator has had time to learn of them.
// Machines beyond the operator's count are taken to have left.
Task<> RegisterAbsentWorkers(CoordinatorContext& coordinator, const FormerCluster& cluster);

}  // namespace eshuf
