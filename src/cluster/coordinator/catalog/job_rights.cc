#include "cluster/coordinator/catalog/job_rights.h"

#include <algorithm>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/catalog/teams.h"

namespace eshuf {

std::set<OwnerId> BorrowedDatasets(const pb::JobRecord& job) {
  std::set<OwnerId> borrowed;
  for (const pb::JobRecord::Input& input : job.datasets()) {
    const size_t slash = input.name().find('/');
    if (slash != std::string::npos && input.name().substr(0, slash) != job.team()) {
      borrowed.emplace(input.id());
    }
  }
  return borrowed;
}

Task<std::vector<MetaTransaction::Condition>> RequireRights(MetaStore& meta,
                                                            const pb::JobRecord& job,
                                                            DatasetsSeen* seen) {
  DatasetsSeen own;
  if (seen == nullptr) seen = &own;
  std::vector<MetaTransaction::Condition> unchanged;
  if (job.team() == kAdminTeam) co_return unchanged;
  std::vector<MetaEntry> tokens;  // A token's id is the beginning of its hash.
  if (!job.submitter().empty()) {
    tokens = co_await meta.ListFirst(keys::Of(keys::kTokens, job.submitter()), 1);
  }
  for (const MetaEntry& token : tokens) {
    if (!IsRevoked(token)) {
      unchanged.push_back({token.key, token.revision});
    } else if (!co_await meta.Get(keys::Of(keys::kTokens, HashOfKeptJobs(job.submitter())))) {
      throw Error(ErrorKind::kDenied, "the token {} was revoked before the job had committed",
                  job.submitter());
    }
  }
  for (const OwnerId id : BorrowedDatasets(job)) {
    const std::string key = keys::Of(keys::kDatasets, id);
    if (!seen->contains(id)) seen->emplace(id, co_await ReadRecord<pb::DatasetRecord>(meta, key));
    const auto& dataset = seen->at(id);
    // A removal ends the shares, but leaves the dataset to the jobs that it has.
    if (!dataset || dataset->record.state() == pb::DatasetRecord::REMOVED) continue;
    if (std::ranges::count(dataset->record.shared_with(), job.team()) == 0) {
      throw Error(ErrorKind::kDenied,
                  "dataset {}/{} was unshared with team {} before the job had committed",
                  dataset->record.team(), dataset->record.name(), job.team());
    }
    unchanged.push_back({key, dataset->revision});
  }
  co_return unchanged;
}

}  // namespace eshuf
