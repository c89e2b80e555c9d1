// The worker to which a folder belongs, and the folder's version. Calls block.
#pragma once

#include <optional>

#include "cluster/protocol/ids.h"
#include "runtime/io/disk.h"

namespace eshuf {

// No value without a good file. Throws kInvalid for a folder of a later version.
std::optional<WorkerId> FindWorkerId(Disk& disk);

// Gives the folder this id unless it has one, and raises its version. Throws as FindWorkerId does.
void ClaimFolder(Disk& disk, WorkerId id);

}  // namespace eshuf
