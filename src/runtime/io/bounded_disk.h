// A real folder that stays within its bounds: on its own disk, and under a size.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "runtime/io/disk.h"

namespace eshuf {

// As OpenRealDisk, but never creates the folder itself, which goes missing when its disk is
// unmounted. Unless `size_bytes` is 0, its files take no more than that, and writes beyond it throw
// kExhausted. Opening then measures all that is there.
std::unique_ptr<Disk> OpenBoundedDisk(const std::string& folder, uint64_t size_bytes,
                                      uint64_t hidden_bytes);

}  // namespace eshuf
