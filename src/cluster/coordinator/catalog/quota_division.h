// Decides which of a team's loads get the room that its quota leaves them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/coordinator/catalog/loads.h"

namespace eshuf {

struct Demand {
  Load load;
  int64_t upload_created = 0;
  uint64_t bytes = 0;
  bool seals = false;  // Its part is to be recorded now. At most one load of a part does.
};

struct Division {
  std::vector<bool> fits;  // By demand.
  uint64_t sealed_bytes = 0;
  uint64_t loading_bytes = 0;
};

// Paused loads keep what they have, even beyond `room_bytes`. The rest goes to earlier uploads and
// lower parts first, so that two loads never refuse each other. A part takes the bytes with which
// it is sealed, or else those of its largest load that fits.
Division DivideRoom(uint64_t room_bytes, std::span<const Demand> demands);

}  // namespace eshuf
