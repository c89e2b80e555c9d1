// Excluded records that a request names without listing them.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "records/order/mix_request.h"
#include "runtime/base/task.h"

namespace eshuf {

// Adds those of the fields `exclude_parts` and `exclude_hashes` to the mixture's. Throws kNotFound
// for a part that has expired, and for a hash whose list is neither given nor in a job of the team.
Task<> AddStoredLists(CoordinatorContext& coordinator, std::string team, const nlohmann::json& body,
                      MixRequest& mix);

}  // namespace eshuf
