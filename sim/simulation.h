// One run from its seed to its verdict.
#pragma once

#include <cstdint>

#include "sim/scenario.h"
#include "sim/world.h"

namespace eshuf::sim {

// The same seed always gives the same outcome. With `verbose`, the log goes to standard output.
Outcome Simulate(uint64_t seed, bool verbose);

// The same for a scenario written by hand. The seed decides only delays and ids.
Outcome Simulate(const Scenario& scenario, uint64_t seed, bool verbose);

}  // namespace eshuf::sim
