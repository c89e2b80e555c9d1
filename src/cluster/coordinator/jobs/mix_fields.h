// The fields of POST /v1/jobs that ask for a mixture, and what a job's status says of one.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "records/order/consumed.h"
#include "records/order/mix_request.h"

namespace eshuf {

// Throws kInvalid, naming the field.
MixRequest ReadMixFields(const nlohmann::json& body);

// Reads only the body's field `exclude`.
NumberSets ReadExcluded(const nlohmann::json& body);

// As ReportSources, with `estimated`. Empty for a job that eshuf 0.1.0 made.
nlohmann::json DescribeSources(const pb::JobRecord& job);

// The field `consumed` if it is an object, which ReadMixFields leaves out.
std::optional<Consumed> ConsumedByDigest(const nlohmann::json& body);

}  // namespace eshuf
