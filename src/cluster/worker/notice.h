// How a node has its workers drained before it stops.
#pragma once

#include <string>
#include <vector>

#include "runtime/base/task.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// Returns once the workers can be stopped, or waiting is of no use: when the whole cluster stops,
// or its coordinators have (see notice_timing.h). The caller sets the deadline.
// `coordinators` are RPC addresses.
Task<> GiveNotice(RpcClient& rpc, std::vector<std::string> coordinators,
                  std::vector<std::string> workers);

}  // namespace eshuf
