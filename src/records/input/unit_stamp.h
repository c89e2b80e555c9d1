// Tells whether two looks at a unit's local files have met the very same files. Their size and
// modification time cannot: `cp -p`, `rsync` and `tar` set those to anything.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>

#include "records/format/format.pb.h"

namespace eshuf {

// No tool sets a change time, but an image or a mounted bucket makes one up. It blocks.
bool HasRealChangeTime(const std::string& path, const struct stat& status);

// Equal stamps mean the same files, unchanged, even on two machines that share them. Unequal ones
// say nothing, since a copy has another stamp. It is 0 for a unit of objects, whose ETags follow
// from their bytes. A file that is missing, or has no change time of its own, gives a stamp that
// equals no other. It blocks, and throws kUnavailable if a mount hangs.
uint64_t StampOf(pb::InputUnit unit);

}  // namespace eshuf
