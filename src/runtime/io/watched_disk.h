// A disk whose calls fail, where they would hang.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "runtime/io/disk.h"
#include "runtime/io/disk_watch.h"

namespace eshuf {

// Makes all calls through the watch, but for reads that the page cache answers. The first call runs
// `open`, and so does the next if that throws. Bytes pass through a buffer of `piece_bytes`, a
// multiple of a sector, for each calling thread.
std::unique_ptr<Disk> WatchDisk(std::shared_ptr<DiskWatch> watch,
                                std::function<std::unique_ptr<Disk>()> open, size_t piece_bytes);

}  // namespace eshuf
