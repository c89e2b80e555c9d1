// The body of POST /v1/jobs, checked.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/jobs/shared_files.h"
#include "records/order/consumed.h"
#include "records/order/number_set.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

struct JobRequest {
  pb::JobRecord job;  // All that the request and its datasets decide.
  std::vector<StoredDataset> inputs;
  NumberSets long_lists;                     // For PutLists.
  std::optional<Consumed> consumed_after{};  // If the request gave `consumed` by digests.
};

// Throws kInvalid, kNotFound for a dataset that the caller cannot see, and kConflict for one that
// is not whole yet.
Task<JobRequest> ReadJobRequest(CoordinatorContext& coordinator, SharedFileCheck& shared_files,
                                const Principal& caller, const nlohmann::json& body);

// The first step of reading a request: the datasets that the body's names and patterns stand for.
Task<std::vector<StoredDataset>> FindJobInputs(Host& host, Datasets& datasets,
                                               const Principal& caller, const nlohmann::json& body);

// The same from Datasets::Recall alone, so it may be wrong, and so may what it throws. No value if
// a dataset is not recalled, or the request needs more than its datasets.
std::optional<JobRequest> RecallJobRequest(const Datasets& datasets, const Principal& caller,
                                           const nlohmann::json& body);

// A parsed integer of more than 64 bits has been rounded. This puts the seed's own digits, from the
// body's `text`, in its place.
void KeepDigitsOfSeed(std::string_view text, nlohmann::json& body);

}  // namespace eshuf
