// Tells people of the disks that may be why their work stands still.
#pragma once

#include <string>

#include "cluster/coordinator/membership/membership.h"

namespace eshuf {

// Empty if none hangs, or if the work moves and only a few do.
std::string DisksThatHang(const Membership& membership, bool work_moves);

}  // namespace eshuf
