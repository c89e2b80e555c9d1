// Tells a file that is gone from one whose file system this machine may only lack.
#pragma once

#include "cluster/worker/load/source_files.h"

namespace eshuf {

// As ProbeSource, but throws kNotFound in place of kInvalid if the file's folder is missing or
// empty, as it is without its mount.
void ProbeMountedSource(const pb::SignedRoots& roots, const pb::InputFile& file);

}  // namespace eshuf
