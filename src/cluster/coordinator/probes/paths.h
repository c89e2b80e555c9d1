// Finds the faults of the network that let heartbeats and small calls pass.
#pragma once

#include <string>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "runtime/base/task.h"

namespace eshuf {

// Tries large packets and the download port of each live worker that is not being drained. Returns
// the first that fail, as "NAME (FAULT)". One counts only if it answers small calls meanwhile.
// No firewall stands between a coordinator and its own `machine`, so the ports there are also tried
// from others, and first from those of the `coordinators`, which are addresses.
Task<std::vector<std::string>> FindBrokenPaths(Fleet fleet, std::string machine,
                                               std::vector<std::string> coordinators);

}  // namespace eshuf
