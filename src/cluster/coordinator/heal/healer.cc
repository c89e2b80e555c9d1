#include "cluster/coordinator/heal/healer.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "cluster/coordinator/heal/gate.h"
#include "cluster/coordinator/heal/rearrange.h"
#include "cluster/coordinator/heal/rereplicate.h"
#include "cluster/coordinator/heal/slow_workers.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/coordinator/source/reread.h"
#include "cluster/protocol/limits.h"

namespace eshuf {
namespace {

constexpr Duration kRetryPauseMax = 4 * kUpkeepPeriod;
constexpr FixedDuration kRetryPauseForEachHolding = 5ms;

// A rebuild that keeps failing takes at most one part in so many of the time.
constexpr int kPauseForEachRebuild = 10;

// Each keeps a document and its survey in memory.
constexpr size_t kRereadsAtOnce = 64;

// Mostly a look comes sooner, because the worker returns or its grace ends.
constexpr Duration kAwayPause = 4 * kUpkeepPeriod;

constexpr size_t kHoldingsInAPass = 256;
constexpr Duration kPassPause = kSlowPoll / 2;

// So that readers and jobs mostly have the new list before a copy on the old one goes.
constexpr Duration kTidyDelay = 2 * kSlowPoll;

// Over ten times what a look takes.
constexpr FixedDuration kRestForEachLoadedBlob = 20us;

constexpr uint64_t kLargeDocumentsBytes = 128 * kMiB;

// An upload changes with each block that arrives, so one look at it would follow the other. So does
// a dataset whose blocks a job has made again, and each of those looks stores its document anew.
Task<> RestWhileBlocksArrive(Healer& healer, Holding holding, const Finding& finding) {
  Host& host = healer.coordinator.host;
  const bool is_loaded = holding.kind == Holding::kUpload && finding.left.none();
  if (!is_loaded && finding.looks_that_only_listed < 2) co_return;
  const Duration rest = kRestForEachLoadedBlob * finding.blobs;
  const Instant until = finding.begun + (is_loaded ? rest : std::min(rest, kRetryPauseMax));
  while (!finding.is_dropped() && finding.begun_in == healer.fleet_changes &&
         !healer.agenda.IsPressed(finding.listed.lane) && host.Now() + kPassPause < until) {
    co_await host.Sleep(kPassPause);
  }
}

void Postpone(Healer& healer, Retry& retry) {
  retry.Postpone(healer.coordinator.host.Now(),
                 kRetryPauseMax + (kRetryPauseForEachHolding * healer.agenda.all().size()));
}

Task<> UntilDropped(Healer& healer, Holding holding) {
  for (;; co_await healer.coordinator.host.Sleep(kReviewInterval)) {
    const Finding* const finding = healer.agenda.Find(holding);
    if (finding == nullptr || finding->is_dropped()) co_return;
  }
}

// A look at an upload takes as much memory as joining it does, so for a large one they take turns.
// Once it is joined, this waits until the healer has learnt of that.
Task<Semaphore::Permit> TurnBesideJoins(CoordinatorContext& coordinator, Holding holding) {
  if (holding.kind != Holding::kUpload) co_return nullptr;
  uint64_t bytes = 0;
  for (const pb::PartRecord& part : co_await coordinator.catalog.datasets.Parts(holding.owner)) {
    bytes += part.contents().document().size();
  }
  for (; bytes >= kLargeDocumentsBytes; co_await coordinator.host.Sleep(kPassPause)) {
    Semaphore::Permit turn = co_await coordinator.joining.Acquire();
    if (!(co_await coordinator.catalog.datasets.Get(holding.owner))->has_contents()) co_return turn;
  }
  co_return nullptr;
}

// Once an upload is a dataset, the work on its parts would only take memory.
Task<> WhileListed(Healer& healer, Holding holding, Task<> work) {
  if (holding.kind != Holding::kUpload) return work;
  return Race(healer.coordinator.host, std::move(work), UntilDropped(healer, holding));
}

// Files in place may be changed or deleted at any time, without a sign.
bool MayFailRebuilds(Agenda& agenda, const std::vector<OwnerId>& datasets) {
  return std::ranges::any_of(datasets, [&](OwnerId id) {
    const Finding* const dataset = agenda.Find({Holding::kDataset, id});
    return dataset != nullptr && (dataset->listed.is_in_place || dataset->IsDamaged(false));
  });
}

Task<Sight> SeeAndPlan(Healer& healer, Holding holding, HealingPlan& plan,
                       bool omits_overdue = false) {
  const Semaphore::Permit turn = co_await TurnBesideJoins(healer.coordinator, holding);
  SurveyScope scope{.others = healer.blob_summary.Of(holding.owner).workers,
                    .beside_jobs = healer.jobs_running,
                    .skips_overdue = true,
                    .omits_overdue = omits_overdue};
  if (const Finding* const finding = healer.agenda.Find(holding)) {
    std::ranges::copy(finding->unlisted.workers, std::back_inserter(scope.others));
  }
  const auto may_fail_rebuilds = std::bind_front(MayFailRebuilds, std::ref(healer.agenda));
  Sight sight = co_await See(healer.coordinator, holding, std::move(scope), may_fail_rebuilds);
  plan = co_await PlanHealing(healer.coordinator.host, sight);
  co_return sight;
}

Task<uint64_t> Delete(CoordinatorContext& coordinator, Holding holding,
                      std::vector<WorkerId> workers) {
  const Semaphore::Permit turn = co_await TurnBesideJoins(coordinator, holding);
  co_return co_await DeleteLeftovers(coordinator, holding, std::move(workers));
}

// A holding gets no copies while it is being tidied, and may now need some.
Task<> ThrowOnceHoldersChange(Host& host, const Finding& finding) {
  while (!finding.holders_have_changed()) co_await host.Sleep(kReviewInterval);
  throw Error(ErrorKind::kUnavailable, "its holders have changed");
}

// A holding whose document is lost has lost all that it lists.
Task<> CountLostDocuments(CoordinatorContext& coordinator, Holding holding, Finding& finding) {
  const Inventory records = co_await ReadRecords(coordinator, holding);
  SurveyScope scope{.owner = holding.owner};
  const Survey survey =
      co_await Survey::Take(coordinator.fleet, records.AllBlobs(), std::move(scope));
  if (Shortfall lost = LostDocuments(records.pointers, survey); !lost.none()) finding.left = lost;
}

// Each pass surveys the whole dataset again, which would take the coordinator's time from jobs.
bool MustRegroup(const Healer& healer, const Finding& finding, const HealingPlan& plan) {
  return plan.has_too_many_sets && healer.may_regroup && plan.left.none() &&
         finding.regrouped_in != healer.fleet_changes;
}

bool MustRearrange(const Healer& healer, const Finding& finding, const HealingPlan& plan) {
  return plan.has_surplus_copies || plan.can_spread || MustRegroup(healer, finding, plan);
}

Task<> ReadFromSource(Healer& healer, const Sight& sight, bool& any) {
  const Holding holding = sight.holding;
  const DiskUse use = healer.ledger.IsNeeded(holding.owner) ? DiskUse::kExposed : DiskUse::kStore;
  any = co_await RereadLostBlocks(healer.coordinator, holding, sight.inventory, sight.survey, use);
}

// A store may take hours, or never answer, so this takes no turn from the looks.
Task<> Reread(Healer& healer, std::shared_ptr<const Sight> sight) {
  Host& host = healer.coordinator.host;
  const Holding holding = sight->holding;
  bool any = false;
  const Result<> read =
      co_await Try(Race(host, ReadFromSource(healer, *sight, any), UntilDropped(healer, holding)));
  bool has_failed = !read.ok();
  if (has_failed) has_failed = !co_await IsRemoved(healer.coordinator, holding);
  healer.rereading.erase(holding);
  Finding* const finding = healer.agenda.Find(holding);
  if (finding == nullptr) co_return;
  finding->source_is_gone = has_failed && read.Is(ErrorKind::kInvalid);
  if (!std::exchange(finding->reread_has_failed, has_failed) && has_failed) {
    host.Log("repair_failed", "{}: {}", IdText(holding.owner), read.error().what());
  }
  if (!any) co_return Postpone(healer, finding->reread);
  finding->reread = {};
  healer.agenda.AskForLook(holding);
}

void BeginReread(Healer& healer, Finding& finding, std::shared_ptr<const Sight> sight) {
  if (finding.reread.at || healer.rereading.contains(sight->holding)) return;
  if (healer.rereading.size() >= kRereadsAtOnce) return Postpone(healer, finding.reread);
  healer.rereading.insert(sight->holding);
  healer.rereads.Spawn(
      AtPriority(healer.coordinator.host, Priority::kBackground, Reread(healer, std::move(sight))));
}

Urgency UsualUrgency(const Sight& sight, const HealingPlan& plan, HealingLane lane) {
  if (sight.holding.kind == Holding::kEpoch) {
    if (plan.has_lost_copies) return Urgency::kSegment;
    return lane == HealingLane::kSmall ? Urgency::kSmallEpoch : Urgency::kLargeEpoch;
  }
  return sight.inventory.cached ? Urgency::kLeavingCache : Urgency::kDataset;
}

// Where the copies are, and where there is room for more. It takes the exposure out of the plan.
void NotePlaces(const Sight& sight, HealingPlan& plan, Finding& finding) {
  finding.copies_possible = sight.document_counts.possible;
  finding.racks = std::min(sight.racks.size(), sight.document_counts.wanted);
  finding.full_racks.clear();
  for (const auto& [rack, has_room] : sight.racks) {
    if (!has_room) finding.full_racks.push_back(rack);
  }
  finding.stored_bytes.assign(plan.stored_bytes.begin(), plan.stored_bytes.end());
  if (!sight.inventory.pointers.empty())
    finding.exposure = std::make_shared<const Exposure>(std::move(plan.exposure));
}

Task<> Heal(Healer& healer, Holding holding, Finding& finding) {
  Host& host = healer.coordinator.host;
  finding.put_off.reset();
  finding.holds_up_a_drain = false;
  HealingPlan plan;
  // For a blob that was missing already, each survey would wait for every machine that vanishes.
  const bool omits_overdue = finding.left.bytes_lost > 0 && finding.left.copies_missing > 0 &&
                             !healer.coordinator.fleet.membership.AnyLeaves();
  Result<Sight> seen = co_await Try(SeeAndPlan(healer, holding, plan, omits_overdue));
  if (seen.Is(ErrorKind::kUnavailable))
    co_await CountLostDocuments(healer.coordinator, holding, finding);
  const auto shared_sight = std::make_shared<const Sight>(std::move(seen.value()));
  const Sight& sight = *shared_sight;
  const bool has_source = holding.kind != Holding::kEpoch && sight.inventory.has_source;
  finding.source_will_do = has_source && !finding.failing;
  finding.left = plan.left;
  finding.blobs = sight.inventory.blobs.size();
  finding.seen_from = finding.begun;
  finding.fewest_copies = plan.fewest_copies;
  finding.is_cache = sight.inventory.cached;
  finding.is_irreplaceable = sight.counts.irreplaceable;
  finding.short_since = finding.short_since.value_or(finding.begun);
  if (plan.left.copies_missing == 0) finding.short_since.reset();
  finding.holds_up_a_drain = std::ranges::any_of(
      plan.left.needed.workers,
      std::bind_front(&Membership::Drains, &healer.coordinator.fleet.membership));
  finding.has_too_many_sets = plan.has_too_many_sets;
  finding.only_strays_on.clear();
  finding.fingerprint = sight.survey.fingerprint();
  NotePlaces(sight, plan, finding);
  finding.sources = plan.left.blobs_lost > 0 ? sight.Sources() : std::vector<OwnerId>();
  if (plan.left.blobs_lost == 0) {
    finding.rebuild = finding.reread = {};
    finding.reread_has_failed = finding.source_is_gone = finding.input_is_gone = false;
  }
  if (holding.kind != Holding::kUpload && !sight.inventory.pointers.empty()) {
    finding.revision = sight.inventory.pointers.front().revision;
  }
  const Urgency urgency = UsualUrgency(sight, plan, finding.listed.lane);
  // The copies that follow must know of the loss that this look has found.
  if (plan.left.copies_missing > 0) healer.coordinator.room.ReviewIfWorkersFellSilent();
  // However often the workers change, no more than half of the time goes into seeing.
  const Instant earliest_end = host.Now() + (host.Now() - finding.begun);
  Rivals rivals{
      .holders_have_changed =
          [&] { return host.Now() >= earliest_end && finding.holders_have_changed(); },
      .wait_before = std::bind_front(&Agenda::WaitsBefore, &healer.agenda, finding.listed.lane)};
  const Repair repair{.coordinator = healer.coordinator,
                      .copier = healer.copier,
                      .standing = healer.standing,
                      .sight = shared_sight,
                      .plan = plan,
                      .urgency = urgency,
                      .rivals = std::move(rivals),
                      .left = finding.left,
                      .unlisted = finding.unlisted,
                      .speeds = finding.speeds ? finding.speeds : std::make_shared<CopySpeeds>()};
  const Rereplication rereplication = co_await Rereplicate(repair);
  finding.put_off = rereplication.put_off;
  finding.speeds = finding.put_off ? repair.speeds : nullptr;
  finding.looks_that_only_listed =
      rereplication.only_listed ? finding.looks_that_only_listed + 1 : 0;
  const bool changed = rereplication.changed || rereplication.put_off;
  const bool rearranges = MustRearrange(healer, finding, plan);
  if (changed) {
    healer.agenda.AskForLook(holding);
  } else if (rearranges || (plan.has_leftovers && !finding.is_tidy())) {
    finding.tidy.at = finding.tidy.at.value_or(host.Now() + kTidyDelay);
    if (!rearranges) finding.only_strays_on = sight.survey.holders();
  }
  if (!changed && has_source && plan.left.blobs_lost > 0) {
    BeginReread(healer, finding, shared_sight);
  }
}

bool LacksRoomForBlocks(const CoordinatorContext& coordinator) {
  const Membership& membership = coordinator.fleet.membership;
  const std::vector<const Member*> workers = membership.Usable();
  if (workers.empty()) return false;
  const uint64_t block_bytes = WorkerMemory{workers.front()->heartbeat.memory_bytes()}.BlockBytes();
  return LacksRoomForCopies(membership, coordinator.options.DocumentCopies(), block_bytes,
                            DiskUse::kStore);
}

// Whether some worker is so far from its share that data should move. No value while it is unknown
// what the workers store, or some of them may be restarting.
std::optional<bool> Weigh(Healer& healer) {
  StoredBytesByWorker stored;
  bool settled = true;
  // Disks that are filling up cannot wait for a maintenance to end.
  const auto may_restart = [&membership = healer.coordinator.fleet.membership](const auto& entry) {
    return !entry.second.live && !membership.IsInMaintenance(entry.first) &&
           membership.Silence(entry.first) < kRestartMax;
  };
  const bool is_urgent =
      healer.balance.IsLopsided() &&
      std::ranges::none_of(healer.coordinator.fleet.membership.members(), may_restart);
  for (const auto& [holding, finding] : healer.agenda.all()) {
    for (const auto& [worker, bytes] : finding.stored_bytes) stored[worker] += bytes;
    settled &= finding.left.copies_away == 0 || is_urgent;
    if (holding.kind != Holding::kEpoch) settled &= finding.is_idle();
  }
  const bool uneven = healer.balance.Weigh(stored);
  return settled ? std::optional(uneven) : std::nullopt;
}

Task<std::set<JobId>> RunningJobsOn(Catalog& catalog, OwnerId dataset) {
  std::set<JobId> running;
  const auto jobs = co_await catalog.all_jobs.Read();
  for (const auto& [key, job] : *jobs) {
    if (job->state() == pb::JobRecord::RUNNING &&
        std::ranges::count(job->datasets(), dataset, &pb::JobRecord::Input::id) > 0) {
      running.emplace(job->id());
    }
  }
  co_return running;
}

// A job may have had a cache's blocks read again, since its workers cannot reach their holder.
Task<bool> HasSurplusInUse(Catalog& catalog, const Sight& sight, const HealingPlan& plan,
                           bool must_move) {
  if (must_move || !sight.inventory.cached || !plan.has_surplus_copies) co_return false;
  co_return !(co_await RunningJobsOn(catalog, sight.holding.owner)).empty();
}

// A job also has workers copy a cache's blocks for its own use, and lists none of those copies.
// Only the jobs that ran when they were first seen are waited for, or they could pile up.
Task<> ThrowWhileJobsUseCopies(CoordinatorContext& coordinator, OwnerId cache, Finding& finding) {
  const std::set<JobId> running = co_await RunningJobsOn(coordinator.catalog, cache);
  std::set<JobId>& awaited = finding.jobs_using_copies;
  if (awaited.empty()) awaited = running;
  std::erase_if(awaited, [&](JobId job) { return !running.contains(job); });
  if (awaited.empty() || LacksRoomForBlocks(coordinator)) co_return;
  throw Error(ErrorKind::kUnavailable, "a job may use its surplus copies");
}

// Returns how many it has moved.
Task<uint64_t> MoveCopies(Healer& healer, const Sight& sight, Finding& finding,
                          Rearrangement wanted) {
  Host& host = healer.coordinator.host;
  const bool evens_out = wanted.moves != Moves::kNone && !wanted.vacates;
  const std::function<bool()> fleet_has_changed = wanted.must_stop;
  const auto must_stop = [&] {
    return fleet_has_changed() || (evens_out && healer.EveningOutWaits());
  };
  wanted.must_stop = must_stop;
  const bool regroups = wanted.regroups;
  if (regroups && wanted.moves == Moves::kNone) (void)Weigh(healer);
  const uint64_t moved = co_await Rearrange(healer.coordinator, healer.copier, sight,
                                            healer.balance, std::move(wanted));
  if (regroups) healer.regrouped_at = host.Now();
  if (regroups && moved == 0 && !must_stop()) finding.regrouped_in = healer.fleet_changes;
  healer.copies_moved += moved;
  if (moved > 0) host.Log("evened_out", "{}: {}", IdText(sight.holding.owner), moved);
  co_return moved;
}

Task<> RearrangeAndDelete(Healer& healer, Holding holding, Finding& finding) {
  CoordinatorContext& coordinator = healer.coordinator;
  Moves moves = std::exchange(finding.moves, Moves::kNone);
  if (healer.EveningOutWaits()) moves = Moves::kNone;
  const bool vacates = std::exchange(finding.vacates, false);
  if (finding.is_cache && moves == Moves::kNone && !vacates)
    co_await ThrowWhileJobsUseCopies(coordinator, holding.owner, finding);
  if (auto workers = std::exchange(finding.only_strays_on, {});
      !workers.empty() && moves == Moves::kNone && !vacates) {
    finding.tidy_fingerprint = co_await Delete(coordinator, holding, std::move(workers));
    co_return;
  }
  const std::function<bool()> fleet_has_changed = healer.WatchFleet();
  HealingPlan plan;
  const Sight sight = co_await SeeAndPlan(healer, holding, plan);
  // A file's blocks stay together while there is room, so that a loss has few files read again.
  if (sight.inventory.cached && !healer.balance.IsLopsided()) moves = Moves::kNone;
  // An epoch may have been given more copies on purpose, since it could not be rebuilt. But on full
  // disks, those copies may be what keeps its dataset from getting its own back.
  const auto lacks_copies = [](const Finding& dataset) { return !dataset.left.none(); };
  const bool must_move = moves != Moves::kNone || vacates;
  const bool is_read = co_await HasSurplusInUse(coordinator.catalog, sight, plan, must_move);
  const bool leans = plan.has_surplus_copies && !LacksRoomForBlocks(coordinator) &&
                     (is_read || healer.agenda.AnyOf(sight.Sources(), lacks_copies));
  uint64_t moved = 0;
  if (!leans && (must_move || MustRearrange(healer, finding, plan))) {
    Rearrangement wanted{moves, MustRegroup(healer, finding, plan), vacates, fleet_has_changed};
    moved = co_await MoveCopies(healer, sight, finding, std::move(wanted));
  }
  const bool cannot_spread = moved == 0 && plan.can_spread;
  if (moved == 0 && !plan.has_leftovers && !cannot_spread) co_return;
  const uint64_t left = co_await Delete(coordinator, holding, sight.survey.holders());
  if (leans) throw Error(ErrorKind::kUnavailable, "its surplus copies are still of use");
  if (cannot_spread) throw Error(ErrorKind::kUnavailable, "no other rack takes its copies");
  finding.tidy_fingerprint = left;
}

// Datasets come first, since they stay for longer; and then those with the most to give.
void BeginPass(Healer& healer, Moves moves) {
  std::vector<std::pair<std::pair<bool, uint64_t>, Holding>> givers;
  for (const auto& [holding, finding] : healer.agenda.all()) {
    uint64_t bytes = 0;
    for (const auto& [worker, stored] : finding.stored_bytes) {
      bytes += std::min<uint64_t>(stored, std::max<int64_t>(healer.balance.Excess(worker), 0));
    }
    if (bytes > 0) givers.push_back({{holding.kind != Holding::kEpoch, bytes}, holding});
  }
  std::ranges::sort(givers, std::greater());
  for (const auto& [rank, holding] : givers | std::views::take(kHoldingsInAPass)) {
    healer.agenda.Find(holding)->moves = moves;
    healer.agenda.AskForTidying(holding);
  }
}

}  // namespace

std::function<bool()> Healer::WatchFleet() const {
  return [this, changes = fleet_changes] { return fleet_changes != changes; };
}

// A segment needs its room on one disk, perhaps beside its runs. Only on disks that are too
// small for their workers' memory can the free space be enough, and yet too scattered.
void Healer::GatherRoom(uint64_t segment_bytes) {
  if (segment_bytes == 0) {
    gathering = {};
    return;
  }
  if (gathering.at && !gathering.IsDue(coordinator.host.Now())) return;
  Postpone(*this, gathering);
  const std::optional<WorkerId> worker = balance.WantRoom(2 * segment_bytes);
  if (!worker) return;
  for (auto& [holding, finding] : agenda.all()) {
    if (std::ranges::count(std::views::keys(finding.stored_bytes), *worker) == 0) continue;
    finding.vacates = true;
    agenda.AskForTidying(holding);
  }
}

Task<> Healer::EvenOut() {
  bool is_moving = false;
  std::optional<uint64_t> timed_in;  // The membership's generation.
  balance.set_slow({});
  for (const Moves moves : {Moves::kWithinSets, Moves::kAllButHomes, Moves::kAll}) {
    do {
      std::optional<bool> uneven;
      while (!(uneven = Weigh(*this)) || (*uneven && EveningOutWaits())) {
        co_await coordinator.host.Sleep(kPassPause);
      }
      const uint64_t generation = coordinator.fleet.membership.generation();
      if (*uneven && std::exchange(timed_in, generation) != generation) {
        balance.set_slow(co_await FindSlowWorkers(coordinator.fleet));
        uneven = Weigh(*this).value_or(true);
      }
      if (!*uneven && !is_moving) co_return;
      const uint64_t before = copies_moved;
      BeginPass(*this, moves);
      do {
        co_await coordinator.host.Sleep(kPassPause);
      } while (agenda.tidyings_due() > 0);
      is_moving = copies_moved != before || (*uneven && EveningOutWaits());
    } while (is_moving);
  }
}

// A lost blob sets no time to come back: only a change on the workers can bring it back.
Task<> Healer::Look(Holding holding, Finding& finding) {
  Host& host = coordinator.host;
  co_await RestWhileBlocksArrive(*this, holding, finding);
  if (finding.is_dropped()) co_return;
  finding.begun = host.Now();
  finding.begun_in = fleet_changes;
  const uint64_t in_summary = blob_summary.Of(holding.owner).fingerprint;
  const Result<> healed = co_await Try(WhileListed(*this, holding, Heal(*this, holding, finding)));
  if (!healed.ok() && co_await IsRemoved(coordinator, holding)) co_return agenda.Drop(holding);
  finding.checked = true;
  if (!healed.ok()) finding.fingerprint = in_summary;
  finding.source_will_do &= healed.ok();
  if (!std::exchange(finding.failing, !healed.ok()) && finding.failing) {
    host.Log("repair_failed", "{}: {}", IdText(holding.owner), healed.error().what());
  }
  if (finding.failing || finding.left.copies_missing > 0) co_return Postpone(*this, finding.look);
  finding.look = {};
  if (finding.left.copies_away > 0) finding.look.at = host.Now() + kAwayPause;
}

// Of a holding that cannot be seen, any blob may be needed, and may be on any silent worker.
Task<Dependence> Healer::FindDependence(Holding holding) {
  HealingPlan plan;
  const bool is_seen = (co_await Try(SeeAndPlan(*this, holding, plan))).ok();
  if (is_seen) co_return plan.left.needed;
  if (co_await IsRemoved(coordinator, holding)) co_return Dependence();
  const std::vector<WorkerId>& holders = blob_summary.Of(holding.owner).workers;
  co_return Dependence{.workers = {holders.begin(), holders.end()}, .on_all_silent = true};
}

Task<> Healer::Tidy(Holding holding, Finding& finding) {
  const uint32_t gave_way = finding.listed.gave_way;
  Task<> tidy = Race(coordinator.host, RearrangeAndDelete(*this, holding, finding),
                     ThrowOnceHoldersChange(coordinator.host, finding));
  if ((co_await Try(WhileListed(*this, holding, std::move(tidy)))).ok()) {
    finding.tidy_gave_way = gave_way;
    finding.tidy = {};
  } else {
    Postpone(*this, finding.tidy);
  }
  agenda.AskForLook(holding);
}

// No failure is final, since input that has changed or is gone may be put back.
Task<> Healer::Rebuild(Holding epoch) {
  const Instant began = coordinator.host.Now();
  const Result<> rebuilt = co_await Try(rebuilder.Restore(epoch.job()));
  rebuilding.erase(epoch.job());
  Finding* const finding = agenda.Find(epoch);
  if (finding == nullptr) co_return;
  finding->input_is_gone = rebuilt.Is(ErrorKind::kNotFound) || rebuilt.Is(ErrorKind::kInvalid);
  if (!rebuilt.ok() && !std::exchange(finding->rebuild_has_failed, true)) {
    coordinator.host.Log("repair_failed", "{}: {}", IdText(epoch.owner), rebuilt.error().what());
  }
  const Instant now = coordinator.host.Now();
  finding->rebuild.Postpone(now, std::max(kRetryPauseMax, kPauseForEachRebuild * (now - began)));
  agenda.AskForLook(epoch);
}

}  // namespace eshuf
