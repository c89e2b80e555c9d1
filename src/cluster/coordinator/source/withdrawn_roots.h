// Ends work on server-side files when an administrator withdraws the root that holds them.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/load_messages.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// What workers may read for the team just now.
Task<pb::SignedRoots> PresentRoots(CoordinatorContext& coordinator, std::string team);

// Tells that to the workers that ask, until cancelled.
Task<> ServePresentRoots(CoordinatorContext& coordinator);

// For a part that is about to be recorded. Throws kDenied unless the files that workers have read
// for it lie under the team's present roots.
Task<> RequireRootsOfLoad(CoordinatorContext& coordinator, std::string team,
                          const PackedDataset& part, bool cached);

// Throws kDenied unless the files of an in-place dataset lie under its team's present roots.
Task<> RequireRoots(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                    const PackedDataset& document);

// Runs until RequireRoots refuses one of the job's datasets, and throws that. `documents` are
// theirs, in order.
Task<> UntilRootWithdrawn(CoordinatorContext& coordinator, pb::JobRecord job,
                          std::vector<std::shared_ptr<const PackedDataset>> documents);

// Waits in the same way for a folder that Confine gave.
Task<> UntilRootWithdrawn(CoordinatorContext& coordinator, std::string team, std::string folder);

}  // namespace eshuf
