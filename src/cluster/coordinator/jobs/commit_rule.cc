#include "cluster/coordinator/jobs/commit_rule.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/holdings/top_up.h"
#include "cluster/coordinator/jobs/admission.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kDatasetsAtOnce = 16;

// Of rounds of copying that do not halve what is missing.
constexpr int kSetbacksMax = 2;

// Of all the datasets of a job.
struct Standing {
  uint32_t owed = 0;
  bool unsure = false;        // One is in place, or is a cache whose files may not be read.
  std::set<OwnerId> lacking;  // Those with fewer copies.
  uint64_t bytes_missing = 0;
  bool whole_with_silent = true;
};

Task<> WeighCache(CoordinatorContext& coordinator, const StoredDataset& cache, Standing& all) {
  if (cache->team() == kAdminTeam) co_return;
  const auto document =
      co_await OrUnavailable(coordinator.documents.Dataset(cache->contents().document()));
  const Result<> allowed =
      co_await Try(RequireRootsOfLoad(coordinator, cache->team(), *document, /*cached=*/true));
  all.unsure |= !allowed.ok();
}

// A document that healing has saved on few machines leaves an older one on the silent ones, so only
// the blobs that it lists must be whole with those.
Task<> WeighOne(CoordinatorContext& coordinator, const StoredDataset& dataset, Standing& all) {
  if (dataset->contents().cached()) co_return co_await WeighCache(coordinator, dataset, all);
  const Fleet fleet = coordinator.fleet.ForJob();
  const pb::Blob& document = dataset->contents().document();
  const BlobList listed(co_await OrUnavailable(coordinator.documents.Dataset(document)));
  BlobList blobs = listed;
  blobs.Append(BlobList(document));
  const Redundancy found = co_await RedundancyOf(fleet, document, std::move(blobs));
  all.unsure |= dataset->contents().in_place();
  if (found.apart >= all.owed || !all.lacking.emplace(dataset->id()).second) co_return;
  all.bytes_missing += found.BytesMissing(all.owed);
  const bool is_whole = fleet.membership.MachinesWritable() < all.owed &&
                        (co_await RedundancyOf(fleet, document, listed)).with_silent >= all.owed;
  all.whole_with_silent &= is_whole;
}

Task<Standing> Weigh(CoordinatorContext& coordinator, std::vector<StoredDataset> datasets) {
  Membership& membership = coordinator.fleet.membership;
  co_await membership.Settled();
  Standing standing{.owed = membership.CopiesOwed(coordinator.options.DocumentCopies())};
  co_await ForEach(coordinator.host, datasets.size(), kDatasetsAtOnce,
                   [&](size_t index) { return WeighOne(coordinator, datasets[index], standing); });
  co_return standing;
}

// Gives the datasets their missing copies if that moves fewer bytes than copying the epoch would.
// It goes on for as long as that helps, since a further loss may have cut it short.
Task<Standing> WeighAndTopUp(CoordinatorContext& coordinator, const pb::JobRecord& job,
                             std::function<bool()> is_outdated) {
  Standing standing = co_await Weigh(coordinator, co_await DatasetsOf(coordinator, job));
  for (int setbacks = 0; setbacks < kSetbacksMax && !is_outdated();) {
    if (standing.lacking.empty() ||
        coordinator.fleet.membership.MachinesWritable() < standing.owed ||
        standing.bytes_missing >= (standing.owed - 1) * BytesAsStored(job)) {
      break;
    }
    auto next = standing.lacking.begin();
    const auto top_up = [&](size_t) {
      return TopUp(coordinator, {Holding::kDataset, *next++}, standing.owed, is_outdated);
    };
    (void)co_await Try(ForEach(coordinator.host, standing.lacking.size(), kDatasetsAtOnce, top_up));
    const uint64_t missing_before = standing.bytes_missing;
    standing = co_await Weigh(coordinator, co_await DatasetsOf(coordinator, job));
    if (standing.bytes_missing == missing_before) break;
    if (standing.bytes_missing > missing_before / 2) ++setbacks;
  }
  co_return standing;
}

Task<> TryToTopUp(CoordinatorContext& coordinator, const pb::JobRecord& job,
                  std::function<bool()> is_outdated) {
  (void)co_await Try(WeighAndTopUp(coordinator, job, std::move(is_outdated)));
}

Task<> UntilLossesPileUp(CoordinatorContext& coordinator) {
  while (!LossesPileUp(coordinator.fleet.membership))
    co_await coordinator.host.Sleep(kReviewInterval);
}

// Those whose copies would not count at a commit.
std::set<WorkerId> SilentWorkers(const Membership& membership) {
  std::set<WorkerId> silent;
  if (membership.MachinesWritable() >= membership.Machines()) return silent;
  for (const auto& [name, member] : membership.ByName()) {
    if (member->live ? member->disk_fails() : !member->for_jobs.stalls) silent.insert(member->id());
  }
  return silent;
}

uint32_t CopiesKept(const CoordinatorContext& coordinator, const pb::JobRecord& job,
                    const Standing& standing) {
  return standing.unsure ? std::max(job.copies(), coordinator.options.copies) : job.copies();
}

CopyGoal GoalFor(const CoordinatorContext& coordinator, const pb::JobRecord& job,
                 const Standing& standing) {
  const Membership& membership = coordinator.fleet.membership;
  uint32_t copies =
      standing.unsure ? membership.CopiesOwed(CopiesKept(coordinator, job, standing)) : 1;
  if (!standing.lacking.empty()) {
    copies = std::max(copies, standing.whole_with_silent
                                  ? coordinator.fleet.ForJob().CopiesWritable(standing.owed)
                                  : standing.owed);
  }
  return {.needed = copies, .wanted = copies};
}

}  // namespace

Task<uint32_t> CopiesOfEpoch(CoordinatorContext& coordinator, const pb::JobRecord& job,
                             const std::vector<StoredDataset>& datasets) {
  if (!job.no_spare()) co_return coordinator.options.copies;
  Standing standing;
  for (const StoredDataset& dataset : datasets) {
    standing.unsure |= dataset->contents().in_place();
    if (dataset->contents().cached())
      (void)co_await Try(WeighCache(coordinator, dataset, standing));
  }
  co_return standing.unsure ? coordinator.options.copies : 1;
}

Task<CopyGoal> CopiesBeforeCommit(CoordinatorContext& coordinator, pb::JobRecord& job,
                                  const std::vector<StoredDataset>& known, size_t segments) {
  Result<Standing> standing = co_await Try(Weigh(coordinator, known));
  if (known.empty() || !standing.ok() || !standing.value().lacking.empty()) {
    const auto never = [] { return false; };
    standing = co_await Try(WeighAndTopUp(coordinator, job, never));
  }
  if (const uint32_t kept = CopiesKept(coordinator, job, standing.value()); kept > job.copies()) {
    job.set_copies(kept);
    job.set_disk_bytes(PeakDiskBytes(job, coordinator.fleet.membership.CopiesPossible(kept)));
  }
  CopyGoal goal = GoalFor(coordinator, job, standing.value());
  if (segments == 1 && job.bytes() <= kMiB) {
    goal.wanted = std::max(goal.wanted, coordinator.fleet.membership.CopiesWritable(job.copies()));
  }
  co_return goal;
}

Task<uint32_t> CopiesNeededNow(CoordinatorContext& coordinator, const pb::JobRecord& job) {
  const Standing standing = co_await Weigh(coordinator, co_await DatasetsOf(coordinator, job));
  co_return GoalFor(coordinator, job, standing).needed;
}

Task<> PrepareForCommit(CoordinatorContext& coordinator, const pb::JobRecord& job) {
  const Membership& membership = coordinator.fleet.membership;
  std::set<WorkerId> silent;
  const auto others_are_silent = [&] { return SilentWorkers(membership) != silent; };
  // The first count has the workers look at every block, and is remembered.
  if (job.large() && !others_are_silent()) (void)co_await Try(CopiesNeededNow(coordinator, job));
  for (;; co_await coordinator.host.Sleep(kHeartbeatInterval)) {
    if (!others_are_silent()) continue;
    // Machines that fail together are missed a moment apart, and copies to the later ones hang.
    do {
      silent = SilentWorkers(membership);
      co_await coordinator.host.Sleep(2 * kHeartbeatInterval);
    } while (others_are_silent());
    // While losses pile up the healer makes these copies at once, and more would be in its way.
    if (silent.empty() || LossesPileUp(membership)) continue;
    co_await Race(coordinator.host, TryToTopUp(coordinator, job, others_are_silent),
                  UntilLossesPileUp(coordinator));
  }
}

}  // namespace eshuf
