// Lists of excluded records on their way to and from a cluster.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cluster/client/api_client.h"
#include "records/order/mixture.pb.h"
#include "records/order/number_set.h"
#include "runtime/base/task.h"

namespace eshuf {

// Returns the fields of POST /v1/jobs for these lists. What does not fit is sent ahead, in parts.
Task<nlohmann::json> SendExclusions(ApiClient& api, NumberSets by_name);

// POST /v1/jobs with these lists. Long ones are sent only if no job of the team has them.
Task<nlohmann::json> SubmitExcluding(ApiClient& api, nlohmann::json request, NumberSets by_name);

// Fetches the long lists of excluded records of a job with this mixture.
Task<NumberSets> FetchLongLists(ApiClient& api, std::string job, const pb::Mixture& mix);

}  // namespace eshuf
