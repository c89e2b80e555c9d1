// Passes and signed addresses name the token that they were given for, so that they end with it.
#pragma once

#include <cstdint>

#include "cluster/coordinator/api/read/services.h"
#include "runtime/net/rpc.pb.h"

namespace eshuf {

// Without a job, it is for an upload.
pb::Bearer BearerFor(const Principal& caller, const pb::JobRecord* job);

// Throws kDenied if the token was revoked, or the share or the generation that it was given under
// has ended, and as CommittedEpochs::Get does.
// Returns the holder's team, which is empty for the administrator.
Task<std::string> ConfirmBearer(ReadContext& reads, pb::Bearer bearer);

}  // namespace eshuf
