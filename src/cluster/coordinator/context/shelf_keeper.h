// Makes a coordinator's shelf hold what the metadata points to, and in time nothing else.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// WebDataset keys are not read from files again, so they are shelved wherever blocks can be.
bool AreKeysShelved(const pb::DatasetContents& contents);

// Runs until cancelled. It deletes nothing of an owner that the metadata does not know, and no old
// document before the shelf has the new one. Nor does it delete anything of an upload, whose later
// parts the metadata may have forgotten.
Task<> KeepShelf(CoordinatorContext& coordinator);

}  // namespace eshuf
