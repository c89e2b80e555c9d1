// Several disks as one.
#pragma once

#include <memory>

#include "runtime/io/disk.h"

namespace eshuf {

class DiskSet;

// Each file lies whole on one disk, at its usual path, and no index says on which. A folder shows
// the names that any disk in use has, each once. A failing disk fails the calls whose answer it
// might change, until it is dropped from the set.
//
// Only a file that was created through the result can be renamed or discarded, and only a rename
// gives it a name that can be synced. A folder exists from its first file.
std::unique_ptr<Disk> JoinDisks(DiskSet& disks);

}  // namespace eshuf
