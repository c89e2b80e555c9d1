// Makes a coordinator's mirror hold what the metadata points to, and in time nothing else.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// WebDataset keys are not read from files again, so they are mirrored wherever blocks can be.
bool AreKeysMirrored(const pb::DatasetContents& contents);

// Runs until cancelled. It deletes nothing of an owner that the metadata does not know, and no old
// document before the mirror has the new one. Nor does it delete anything of an upload, whose later
// parts the metadata may have forgotten.
Task<> KeepMirror(CoordinatorContext& coordinator);

}  // namespace eshuf
