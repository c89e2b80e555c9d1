// Runs in which a cache loses any number of its workers at once, and its source may change.
#pragma once

#include <cstdint>

#include "sim/world.h"

namespace eshuf::sim {

// Jobs and reads must end with the right records, or with the name of a file that has changed. The
// source is a real folder, which the run makes and removes.
Outcome SimulateMassLoss(uint64_t seed, bool verbose);

// A run of whichever kind the seed is.
Outcome SimulateSeed(uint64_t seed, bool verbose);

}  // namespace eshuf::sim
