// Local files as a server uses them: no call hangs for ever. See watchdog.h.
#pragma once

#include "records/files/storage.h"

namespace eshuf {

Storage& WatchedStorage();

// Asks the kernel to drop its cached pages around `offset`, so that a read there reaches the mount.
// Does nothing for a path of other storage.
void EvictWatched(const std::string& path, uint64_t offset);

}  // namespace eshuf
