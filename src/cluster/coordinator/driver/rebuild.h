// Drives the workers through the exchange of only some segments of a committed epoch.
#pragma once

#include <functional>
#include <span>

#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// Makes the segments again from the datasets, byte for byte, beginning them in the order given.
// Workers read and send only their records. `made` is told of each blob, with its new holder, as
// soon as that has synced it. Any number of rebuilds of one epoch may run at once. Throws as
// Shuffle does, and kUnavailable once no worker is live.
Task<> Rebuild(Fleet fleet, const ShuffleSpec& spec, std::span<const pb::Segment> lost,
               std::function<void(const pb::Segment&)> made);

}  // namespace eshuf
