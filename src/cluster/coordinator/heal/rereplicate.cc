#include "cluster/coordinator/heal/rereplicate.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/coordinator/replicas/overdue.h"

namespace eshuf {
namespace {

// Those of about 100 TB.
constexpr uint64_t kBlobsStandingMax = 4'000'000;

// A holding's survey takes as much memory as this many more blobs, however few it has.
constexpr uint64_t kBlobsForEachSurvey = 10'000;

// If the holders change faster than a document is saved, every so many plans wait for their save.
constexpr int kPlansUnlistedMax = 3;

constexpr Duration kDrainWaits = 3 * kSlowPoll;  // For the saving of an outdated document.

// To race with the saving of the documents, which is given a second for each MiB first.
Task<> UntilADrainWaits(Fleet fleet, const Sight& sight, const Rivals& rivals, bool& waits) {
  Host& host = fleet.host;
  uint64_t bytes = 0;
  for (const Pointer& pointer : sight.inventory.pointers) bytes += pointer.document.size();
  co_await host.Sleep(1s * (bytes / kMiB));
  while (!rivals.holders_have_changed()) co_await host.Sleep(kReviewInterval);
  const Instant since = host.Now();
  co_await host.Sleep(kDrainWaits);
  while (fleet.membership.last_drain_began() <= since - kRestartMax)
    co_await host.Sleep(kReviewInterval);
  waits = true;
}

// The parts of an upload are saved one by one, so little is lost by stopping, while a new loss
// would have no plan for as long as thousands of them take.
Task<> UntilHoldersChange(Host& host, const Rivals& rivals, bool& changed) {
  co_await host.Sleep(kSlowPoll);
  while (!rivals.holders_have_changed()) co_await host.Sleep(kReviewInterval);
  changed = true;
}

Task<> UntilSavingGivesWay(Fleet fleet, const Sight& sight, const Rivals& rivals, bool& gave_way) {
  return sight.inventory.pointers.size() > 1 ? UntilHoldersChange(fleet.host, rivals, gave_way)
                                             : UntilADrainWaits(fleet, sight, rivals, gave_way);
}

void AddDocuments(const Membership& membership, const Sight& sight, const HealingPlan& plan,
                  HolderChanges& changes) {
  if (membership.MachinesWritable() < sight.document_counts.possible) return;
  for (const std::string& document : plan.to_save) changes[document];
}

// If this fails, the save at the end of the plan tries again.
Task<> ListBesideCopies(CoordinatorContext& coordinator, const Sight& sight, HolderChanges changes,
                        UnlistedCopies& unlisted) {
  const Result<> listed = co_await Try(
      PublishHolders(coordinator, sight.holding, std::move(changes), sight.inventory.pointers));
  if (listed.ok()) unlisted.plans = 0;
}

bool NeedsAllLinks(const Repair& repair) {
  const std::set<WorkerId>& needed = repair.plan.left.needed.workers;
  return repair.sight->set_size() > 1 && repair.sight->survey.losses_pile_up() &&
         LossesNeedAllLinks(repair.coordinator.fleet.membership, {needed.begin(), needed.end()});
}

// Re-replicates what the workers in `drains` are needed for, or everything if there are none.
Task<Rereplication> RereplicateFor(const std::set<WorkerId>& drains, const Repair& repair) {
  CoordinatorContext& coordinator = repair.coordinator;
  const Sight& sight = *repair.sight;
  const HealingPlan& plan = repair.plan;
  const Rivals& rivals = repair.rivals;
  UnlistedCopies& unlisted = repair.unlisted;
  std::function<bool()> is_outdated;
  CopyBatch batch(coordinator.host, [&] { return is_outdated(); }, CopyBatch::Rest::kHandedOn);
  if (NeedsAllLinks(repair)) batch.Scatter();
  const auto queue = std::make_shared<RepairQueue>(coordinator.fleet, repair.copier, repair.sight,
                                                   repair.urgency, drains, repair.speeds);
  const bool can_save =
      coordinator.fleet.membership.MachinesWritable() >= sight.document_counts.possible;
  // What has been rescued from draining workers is listed at once, in a document that stays.
  const auto must_list = [&] {
    return queue->level() > 0 && (queue->has_rescued() || (plan.document_is_leaving && can_save));
  };
  is_outdated = [&] {
    return must_list() || rivals.holders_have_changed() ||
           rivals.wait_before(std::min(queue->UrgencyAt(queue->level()), Urgency::kSmallEpoch));
  };
  repair.standing.Retire(sight.holding);
  if (plan.to_rereplicate != decltype(plan.to_rereplicate){}) co_await queue->TakeOn();
  TaskGroup listing(coordinator.host);
  if (unlisted.plans > 0 && repair.left.copies_missing > 0 && !must_list()) {
    HolderChanges found = co_await queue->Changes();
    AddDocuments(coordinator.fleet.membership, sight, plan, found);
    listing.Spawn(ListBesideCopies(coordinator, sight, std::move(found), unlisted));
  }
  const auto may_begin = [&](size_t level) {
    return !must_list() && !rivals.wait_before(queue->UrgencyAt(level));
  };
  co_await queue->Work(batch, may_begin, repair.left);
  Rereplication rereplication;
  if (queue->level() < kLevels) rereplication.put_off = queue->UrgencyAt(queue->level());
  const auto let_it_stand = [&] {
    if (rereplication.put_off.value_or(Urgency::kEvening) <= Urgency::kSegment &&
        rivals.holders_have_changed()) {
      repair.standing.Add(sight.holding, queue);
    }
  };
  // A document may take long to reach a slow worker. The next look finds these copies anyway.
  if (queue->level() == 0 && batch.called_off() && !plan.document_is_leaving) {
    let_it_stand();
    co_return rereplication;
  }
  if (rereplication.put_off && rivals.holders_have_changed() && !must_list() && drains.empty() &&
      unlisted.plans < kPlansUnlistedMax) {
    ++unlisted.plans;
    unlisted.workers.insert(queue->receivers().begin(), queue->receivers().end());
    let_it_stand();
    co_return rereplication;
  }
  listing.Cancel();
  HolderChanges changes = co_await queue->Changes();
  const uint64_t copies_made = queue->copies_made();
  const std::string_view event = queue->event();
  if (drains.empty()) let_it_stand();  // A drain waits for the save, which full links would slow.
  AddDocuments(coordinator.fleet.membership, sight, plan, changes);
  if (changes.empty()) co_return rereplication;
  bool gave_way = false;
  co_await Race(
      coordinator.host,
      PublishHolders(coordinator, sight.holding, std::move(changes), sight.inventory.pointers),
      UntilSavingGivesWay(coordinator.fleet, sight, rivals, gave_way));
  if (gave_way) {
    unlisted.workers.insert(queue->receivers().begin(), queue->receivers().end());
    co_return Rereplication{.put_off = UrgencyOf(sight, 0, repair.urgency)};
  }
  coordinator.host.Log(event, "{}: {} new copies", IdText(sight.holding.owner), copies_made);
  unlisted = {};
  rereplication.changed = true;
  rereplication.only_listed = copies_made == 0;
  co_return rereplication;
}

}  // namespace

void StandingQueues::Add(Holding holding, std::shared_ptr<RepairQueue> queue) {
  const uint64_t blobs = queue->blobs_surveyed() + kBlobsForEachSurvey;
  if (blobs_ + blobs > kBlobsStandingMax) return;
  blobs_ += blobs;
  Retire(holding);
  queues_[holding] = queue.get();
  tasks_.Spawn(Run(holding, std::move(queue)));
}

Task<> StandingQueues::Run(Holding holding, std::shared_ptr<RepairQueue> queue) {
  (void)co_await Try(queue->Stand(std::bind_front(must_make_way_, holding)));
  blobs_ -= queue->blobs_surveyed() + kBlobsForEachSurvey;
  if (queues_.contains(holding) && queues_.at(holding) == queue.get()) queues_.erase(holding);
}

void StandingQueues::Retire(Holding holding) {
  if (const auto entry = queues_.extract(holding)) entry.mapped()->Retire();
}

Task<Rereplication> Rereplicate(const Repair& repair) {
  std::set<WorkerId> drains = repair.plan.left.needed.workers;
  const Membership& membership = repair.coordinator.fleet.membership;
  std::erase_if(drains, [&](WorkerId worker) { return !membership.Drains(worker); });
  // Once notices run out or machines vanish in a row, the other missing copies must not starve.
  if (NeedsAllLinks(repair)) drains.clear();
  if (!drains.empty()) {
    const Rereplication rereplication = co_await RereplicateFor(drains, repair);
    if (rereplication.changed || rereplication.put_off) co_return rereplication;
    drains.clear();
  }
  co_return co_await RereplicateFor(drains, repair);
}

}  // namespace eshuf
