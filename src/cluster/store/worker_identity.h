// The worker to which a folder belongs, and the folder's version. Calls block.
#pragma once

#include <optional>
#include <span>

#include "cluster/protocol/ids.h"
#include "cluster/store/disk_set.h"
#include "runtime/io/disk.h"

namespace eshuf {

// No value without a good file. Throws kInvalid for a folder of a later version.
std::optional<WorkerId> FindWorkerId(Disk& disk);

// The same for the folders of one worker, leaving out those that cannot be read. Throws kConflict
// if two belong to different workers or clusters. Without an id, it throws if half of them cannot
// be read, since the others may be replacements. Changes nothing.
std::optional<WorkerId> FindSharedWorkerId(std::span<const WorkerDisk> disks);

// Gives the folder this id unless it has it, and raises its version. Throws kConflict if it has
// another id, and as FindWorkerId does.
void ClaimFolder(Disk& disk, WorkerId id);

}  // namespace eshuf
