#include "cluster/coordinator/heal/rebuild/lost_segments.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr uint64_t kSharesInAScan = 100;

// A reader waits, so a worker that is slow to say what it has is not waited for any longer.
constexpr Duration kSearchTimeout = 3 * kPingTimeout / 10;

Task<> TakeInto(Fleet fleet, const BlobList& blobs, std::optional<Survey>& survey) {
  survey = co_await Survey::Take(fleet, blobs);
}

// As in a job, what an overdue worker holds is made again if the budget allows.
Task<> UntilAllSeemLost(const Fleet& fleet, const SegmentList& suspects) {
  const auto is_given_up = [&](WorkerId holder) {
    return !fleet.membership.IsLive(holder) ||
           (fleet.membership.Find(holder)->overdue &&
            fleet.scheduler.extra().TrySpend(*fleet.membership.Find(holder)));
  };
  const auto seems_lost = [&](const pb::Segment& one) {
    return !one.blob().holders().empty() && std::ranges::all_of(HoldersOf(one.blob()), is_given_up);
  };
  while (!std::ranges::all_of(suspects, seems_lost)) co_await fleet.host.Sleep(kReviewInterval);
  co_await fleet.host.Sleep(kSearchTimeout);
}

}  // namespace

bool SeemsLost(const Membership& membership, const pb::Segment& segment) {
  const auto is_live = [&](WorkerId holder) { return membership.IsLive(holder); };
  return !segment.blob().holders().empty() &&
         std::ranges::none_of(HoldersOf(segment.blob()), is_live);
}

SegmentList SeemingLosses(const Membership& membership, const PackedEpoch& epoch, uint32_t cell) {
  SegmentList lost;
  for (const pb::Segment& segment : epoch.items()) {
    if (SeemsLost(membership, segment)) lost.push_back(segment);
  }
  std::ranges::rotate(lost, std::ranges::lower_bound(lost, cell, {}, &pb::Segment::begin));
  return lost;
}

bool CostsAScan(const PackedEpoch& epoch, const SegmentList& segments) {
  uint64_t cells = 0;
  for (const pb::Segment& segment : segments) cells += segment.end() - segment.begin();
  return cells * kSharesInAScan > epoch.rest().cells();
}

Task<SegmentList> ConfirmLosses(CoordinatorContext& coordinator, SegmentList suspects,
                                Denials* denials) {
  if (suspects.empty()) co_return suspects;
  co_await coordinator.fleet.membership.Settled();
  BlobList blobs;
  for (const pb::Segment& segment : suspects) blobs.Append(BlobList(segment.blob()));
  std::optional<Survey> survey;
  co_await Race(coordinator.host, TakeInto(coordinator.fleet, blobs, survey),
                UntilAllSeemLost(coordinator.fleet, suspects));
  if (survey) {
    const Holding epoch{Holding::kEpoch, OwnerId(suspects.front().blob().owner())};
    HolderChanges unlisted = co_await UnlistedHolders(coordinator.host, *survey);
    if (!unlisted.empty()) co_await PublishHolders(coordinator, epoch, std::move(unlisted));
    std::erase_if(suspects,
                  [&](const pb::Segment& one) { return survey->Of(one.blob()).readable(); });
  }
  if (denials == nullptr) co_return suspects;
  for (const pb::Segment& lost : suspects) {
    std::set<WorkerId>& denied_by = (*denials)[lost.begin()];
    for (const WorkerId holder : HoldersOf(lost.blob())) {
      if (survey && survey->Denies(holder, lost.blob())) denied_by.insert(holder);
    }
  }
  co_return suspects;
}

}  // namespace eshuf
