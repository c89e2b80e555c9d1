// Local files as a server uses them: no call hangs for ever. See watchdog.h.
#pragma once

#include "records/files/storage.h"

namespace eshuf {

Storage& WatchedStorage();

// Asks the kernel to drop its cached pages around `offset`, so that a read there reaches the mount.
// Throws if a read there that bypasses the cache gives an I/O error.
// Does nothing for a path of other storage.
void EvictWatched(const std::string& path, uint64_t offset);

}  // namespace eshuf
