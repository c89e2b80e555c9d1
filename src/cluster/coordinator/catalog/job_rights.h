// The token and the shares that a job was submitted with. It needs them until it has committed.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// Is revoked once a committed job has lost a right. A backup may have the job as unfinished, and it
// then runs again without that right.
std::string HashOfCommit(JobId job);

// Is revoked when a further token submits the job. It ends with that token's id, since a backup may
// know neither. Whatever confirms the end of the first token has the workers record this too.
std::string HashOfSubmitter(JobId job, const std::string& token_id);

// Is revoked when a withdrawal fails a job from a backup, so that the next restore does not take a
// token that the last one lost for still valid.
std::string HashOfDenial(JobId job);

// The job's datasets that belong to other teams.
std::set<OwnerId> BorrowedDatasets(const pb::JobRecord& job);

// As RequireOpen, for the job's team and for those whose datasets it borrows.
Task<std::vector<MetaTransaction::Condition>> RequireOpenTeams(MetaStore& meta,
                                                               const pb::JobRecord& job);

// What has been read for earlier jobs of one review.
using DatasetsSeen = std::map<OwnerId, std::optional<Stored<pb::DatasetRecord>>>;

// Throws kDenied if all tokens that submitted the job have been revoked, or a share has ended. A
// transaction with the conditions that it returns fails if that happens later.
Task<std::vector<MetaTransaction::Condition>> RequireRights(MetaStore& meta,
                                                            const pb::JobRecord& job,
                                                            DatasetsSeen* seen = nullptr);

// The conditions of RequireOpenTeams and RequireRights in the usual case, read in one round trip.
// They guard all that was read, so a commit may use them however old they are. No value if any team
// is closed, or the job's first token or a share is not plainly valid: then call those two.
Task<std::optional<std::vector<MetaTransaction::Condition>>> ReadUsualRights(
    RunQueue& queue, MetaStore& meta, const pb::JobRecord& job);

}  // namespace eshuf
