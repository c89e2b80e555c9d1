#include "cluster/coordinator/jobs/commit_rule.h"

#include <algorithm>
#include <set>

#include "cluster/coordinator/core/holdings/search.h"
#include "cluster/coordinator/fleet/survey.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

Task<bool> HasItsCopies(CoordinatorContext& coordinator, const pb::Blob& document) {
  const Fleet& fleet = coordinator.fleet;
  const auto blocks = co_await OrUnavailable(coordinator.documents.Dataset(document));
  BlobList blobs(blocks);
  blobs.Append(BlobList(document));
  const Redundancy found = co_await RedundancyOf(fleet, std::move(blobs));
  const uint32_t wanted = fleet.roster.CopiesPossible(coordinator.options.DocumentCopies());
  const uint32_t live_wanted = std::min(wanted, coordinator.options.copies);
  co_return (found.with_away >= wanted) && (found.good >= live_wanted);
}

Task<CopyGoal> GoalFor(CoordinatorContext& coordinator, const pb::JobRecord& job,
                       const std::vector<StoredDataset>& datasets) {
  CopyGoal goal;
  for (std::set<OwnerId> seen; const StoredDataset& dataset : datasets) {
    if (!seen.emplace(dataset->id()).second) continue;
    if (dataset->contents().in_place()) {
      goal = {.needed = job.copies(), .wanted = job.copies()};
    } else if (!co_await HasItsCopies(coordinator, dataset->contents().document())) {
      co_return CopyGoal{.needed = coordinator.options.copies,
                         .wanted = coordinator.options.DocumentCopies()};
    }
  }
  co_return goal;
}

}  // namespace

Task<CopyGoal> CopiesBeforeCommit(CoordinatorContext& coordinator, const pb::JobRecord& job,
                                  const std::vector<StoredDataset>& known, size_t segments) {
  Result<CopyGoal> by_known = co_await Try(GoalFor(coordinator, job, known));
  CopyGoal goal;
  if (known.empty() || !by_known.ok() || by_known.value().wanted > 1) {
    const std::vector<StoredDataset> current = co_await DatasetsOf(coordinator, job);
    goal = co_await GoalFor(coordinator, job, current);
  }
  if (segments == 1 && job.bytes() <= kMiB) goal.wanted = std::max(goal.wanted, job.copies());
  co_return goal;
}

}  // namespace eshuf
