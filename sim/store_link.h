// Makes the real files that simulated workers read cost what an object store's would. A program
// that uses this must be linked with --wrap=pread.
#pragma once

#include <cstdint>

#include "sim/cluster.h"

namespace eshuf::sim {

// From now on, each byte passes the reader's link, and that of a store which all share. Returns the
// store's. Call it once.
const Device& ChargeForSourceReads(Cluster& cluster, uint64_t store_bytes_per_second);

}  // namespace eshuf::sim
