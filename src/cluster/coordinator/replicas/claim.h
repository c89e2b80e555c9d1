// Keeps coordinators from doing the same work at once. No right answer depends on it.
#pragma once

#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Runs `work` while holding `key` on a lease, and throws what it throws. If the lease ends first,
// cancels it and throws kUnavailable. False, and nothing is run, if another holds the key.
Task<bool> WhileClaiming(Host& host, MetaStore& meta, std::string key, Task<> work);

}  // namespace eshuf
