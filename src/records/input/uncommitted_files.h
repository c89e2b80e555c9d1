// Databricks leaves the files of failed and overwritten writes in their folder for days, and only
// markers beside them say which files count.
#pragma once

#include <span>

#include "records/format/format.pb.h"

namespace eshuf {

// Throws kInvalid, naming a file that its markers leave out.
void RefuseUncommittedFiles(std::span<const pb::InputFile> files);

}  // namespace eshuf
