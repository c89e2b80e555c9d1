// Bounds the logs of a cluster that `cluster up` started. A node logs to standard error instead.
#pragma once

#include "app/launch/settings.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Moves the contents of each long NAME.log to NAME.log.1, until cancelled. Any number of processes
// may do so at once.
Task<> KeepLogsShort(Host& host, LaunchFolder folder);

}  // namespace eshuf
