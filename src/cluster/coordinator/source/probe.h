// Asks workers on several machines whether they see a cache's files.
#pragma once

#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/source.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// Returns if the files are as they were listed, and local ones are so on two machines. Otherwise
// throws the most telling failure of a CheckFiles, which is kUnavailable only if no worker said
// anything against them.
Task<> ProbeFiles(Fleet fleet, const pb::CheckFiles& request);

// For files that are about to become a cache's source. Only one worker has read each, and its
// machine may be the only one that can, so other machines look at some from all over the tree.
// Throws kInvalid if one lacks them, and kUnavailable if one is denied them or too few have
// answered.
Task<> RequireSeenByAll(CoordinatorContext& coordinator, std::string team,
                        const google::protobuf::RepeatedPtrField<pb::DatasetFile>& files);

}  // namespace eshuf
