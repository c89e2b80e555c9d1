// On a busy cluster, work piles up at the slowest machines. A small job's time is that of its
// slowest round trips, and it needs few workers, so it does better without those.
#pragma once

#include <cstdint>
#include <set>

#include "fleet/roster.h"

namespace eshuf {

// The workers of the machines whose heartbeats take well longer than most. They are at most a third
// of the machines, and leave enough for any number of copies.
std::set<uint64_t> CongestedWorkers(const Roster& roster);

}  // namespace eshuf
