// A healer that misses some machines may be cut off from them, or they may be gone. It cannot tell
// which, so it goes on healing, and offers its place to any coordinator that hears more.
#pragma once

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

// For the healer. Returns once another has taken its offer.
Task<> UntilRelieved(Host& host, MetaStore& meta, const Membership& membership);

// For the others. Takes the offer if there is one, and this coordinator keeps hearing more
// machines.
Task<> RelieveHealer(Host& host, MetaStore& meta, const Membership& membership);

}  // namespace eshuf
