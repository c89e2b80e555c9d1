// A load checks the keys of one WebDataset dataset. This has workers check those of several
// together.
#pragma once

#include <memory>
#include <span>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/documents/packed.h"
#include "runtime/base/task.h"

namespace eshuf {

// Throws kInvalid, naming a key that two of the datasets have, and kUnavailable if keys or workers
// are out of reach.
Task<> RequireDistinctKeys(Fleet fleet,
                           std::span<const std::shared_ptr<const PackedDataset>> datasets);

}  // namespace eshuf
