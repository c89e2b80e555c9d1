// Describes a job for `eshuf recipe`, and for another job that is submitted `--after` it.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "records/order/after.h"
#include "records/order/recipe.h"
#include "runtime/base/task.h"

namespace eshuf {

Task<uint64_t> FingerprintOf(CoordinatorContext& coordinator, const StoredDataset& dataset);

// It names the files only of datasets that the caller sees. Throws kConflict if the job failed or
// was cancelled.
Task<Recipe> RecipeOf(CoordinatorContext& coordinator, const Principal& caller,
                      const pb::JobRecord& job);

// Of those resting sources that have a name, and whose datasets are still kept.
using FilesByName = std::map<std::string, std::vector<std::string>>;
Task<FilesByName> RestingFiles(CoordinatorContext& coordinator, const Principal& caller,
                               const pb::Mixture& mix);

// `after` is JOB or JOB:POSITION, and `next` the job that is to follow. Throws as CheckCanFollow
// and Jobs::FindCommitted do. Without a position, the job need not have been committed yet.
Task<EarlierEpoch> FindEarlier(CoordinatorContext& coordinator, const Principal& caller,
                               std::string after, const pb::JobRecord& next);

// What `team` calls the dataset that `speaker` calls `name`: without a team, if it is its own.
std::string ShortName(std::string name, const std::string& speaker, const std::string& team);
void ShortenNames(const std::string& speaker, const std::string& team, pb::Mixture& mix);

}  // namespace eshuf
