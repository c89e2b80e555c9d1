#include "cluster/coordinator/heal/service.h"

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/dependence.h"
#include "cluster/coordinator/heal/drain.h"
#include "cluster/coordinator/heal/healer.h"
#include "cluster/coordinator/heal/newer_data.h"
#include "cluster/coordinator/heal/relief.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/heal/unlisted.h"
#include "cluster/coordinator/jobs/admission.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/claim.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr Duration kTick = kSlowPoll / 2;

// Both grow with what is stored, which keeps the load on the store and on the workers the same.
constexpr Duration kListingPause = 2 * kSlowPoll;
constexpr FixedDuration kListingPauseForEachHolding = 200us;
constexpr FixedDuration kSummaryPauseForEachOwner = 2ms;

constexpr uint64_t kLargeBytes = 256 * kMiB;
constexpr std::array<size_t, kLanes> kLooksAtOnce = {64, 4, 8, 8};
constexpr size_t kRebuildsAskedMax = 256;
constexpr Duration kLopsidedPause = 6 * kUpkeepPeriod;
constexpr Duration kQuietAfter = 6 * kUpkeepPeriod;
// Between its passes, while large jobs keep running.
constexpr Duration kRegroupingPause = 60 * kUpkeepPeriod;
constexpr Duration kSparesWaitMax = kOutageTolerated;
constexpr size_t kTroubledShownMax = 1000;

// All that decides how a worker's copies count.
struct Standing {
  bool live = false;
  bool is_expected = false;  // Not even a last copy is made while it only seems to stall.
  bool failed_its_test = false;
  Duty duty = Duty::kServes;
  uint64_t incarnation = 0;
  uint64_t blobs_damaged = 0;
  int64_t graces_over = 0;

  bool operator==(const Standing&) const = default;
};

// A copy may have been lost, or there may be a new place for one, whenever this changes.
struct FleetState {
  uint64_t generation = 0;
  std::map<WorkerId, Standing> workers;
  Standing unheard;  // Of all other workers.

  [[nodiscard]] const Standing& Of(WorkerId worker) const {
    const auto found = workers.find(worker);
    return found == workers.end() ? unheard : found->second;
  }
  bool operator==(const FleetState&) const = default;
};

// The team of each job, by its id and how often it has given way.
using Running = std::map<std::pair<JobId, uint32_t>, std::string>;

// Decides when to look at what. healer.h does the looking.
class Rounds {
 public:
  Rounds(CoordinatorContext& coordinator, const Board& board, Rebuilder& rebuilder)
      : coordinator_(&coordinator),
        host_(&coordinator.host),
        meta_(&coordinator.catalog.meta),
        membership_(&coordinator.fleet.membership),
        board_(&board),
        healer_{.coordinator = coordinator, .rebuilder = rebuilder},
        agenda_(&healer_.agenda),
        drains_(coordinator, board, newer_data_, std::bind_front(&Rounds::CheckDataOf, this)),
        reports_(*host_, *meta_) {}

  // Returns once a coordinator that hears more workers wants to take over.
  Task<> Run() {
    co_await membership_->Settled();
    damaged_ = co_await ReadDamaged(*meta_);
    co_await drains_.TakeOver();
    co_await RefreshSummary();
    co_await ListHoldings();
    agenda_->Reconsider([](Holding, const Finding&) { return HolderNews{{WorkerId()}, true}; });
    TaskGroup tasks(*host_);
    tasks.Spawn(Repeat(kBoardPeriod / 2, [this] { return FollowJobs(); }));
    tasks.Spawn(Repeat(kTick, [this] { return FollowCatalog(); }));
    tasks.Spawn(Repeat(kReviewInterval, [this] { return FollowHolders(); }));
    tasks.Spawn(Repeat(kTick, [this] { return FollowFleet(); }));
    tasks.Spawn(Repeat(kTick, [this] { return FollowSituation(); }));
    tasks.Spawn(Repeat(kTick, [this] { return drains_.Update(); }));
    tasks.Spawn(Repeat(kTick, [this] { return RescueUnlisted(); }));
    tasks.Spawn(Repeat(kTick, [this] { return FollowNewerData(); }));
    tasks.Spawn(Repeat(kTick, [this] { return Review(); }));
    tasks.Spawn(Repeat(kTick, [this] { return EvenOut(); }));
    tasks.Spawn(healer_.ledger.Run());
    for (size_t lane = 0; lane < kLanes; ++lane) {
      for (size_t looks = 0; looks < kLooksAtOnce[lane]; ++looks) {
        tasks.Spawn(
            AtPriority(*host_, Priority::kBackground, Serve(static_cast<HealingLane>(lane))));
      }
    }
    co_await UntilRelieved(*host_, *meta_, *membership_);
  }

 private:
  Task<> Repeat(Duration pause, std::function<Task<>()> step) {
    for (;; co_await host_->Sleep(pause)) (void)co_await Try(step());
  }

  Task<> Serve(HealingLane lane) {
    while (true) {
      const Holding holding = co_await agenda_->Begin(lane);
      Finding& finding = *agenda_->Find(holding);
      co_await (lane == HealingLane::kTidying ? healer_.Tidy(holding, finding)
                                              : healer_.Look(holding, finding));
      agenda_->End(holding);
    }
  }

  // An epoch may be committed without its spare copies, and a job that gives way leaves segments
  // behind. So each is looked at as soon as it is seen to stop running.
  Task<> FollowJobs() {
    Running running;
    for (const auto& [id, job] : board_->jobs()) {
      if (job.state() != pb::JobRecord::RUNNING) continue;
      running.emplace(std::pair(id, job.gave_way()), job.team());
    }
    healer_.jobs_running = !running.empty();
    NoteLargeJobs(board_->HasLargeJobRunning());
    for (const auto& [run, team] : std::exchange(running_, running)) {
      if (running.contains(run)) continue;
      if (const auto job = co_await coordinator_->catalog.jobs.Get(team, run.first)) NoteJob(*job);
    }
  }

  // The spares of two epochs can wait for a pause between the jobs. If none comes, spares take as
  // much of the links as they need, until they have nearly caught up. No epoch waits for long.
  [[nodiscard]] bool AreSparesBehind() const {
    uint64_t largest_job = 0;
    for (const auto& [id, job] : board_->jobs()) {
      if (job.state() != pb::JobRecord::RUNNING) continue;
      largest_job = std::max(largest_job, BytesAsStored(job));
    }
    uint64_t missing = 0;
    uint64_t of_one_epoch = 0;
    for (const auto& [holding, finding] : agenda_->all()) {
      if (holding.kind != Holding::kEpoch) continue;
      if (finding.short_since && host_->Now() - *finding.short_since > kSparesWaitMax) return true;
      missing += finding.left.bytes_missing;
      of_one_epoch = std::max(of_one_epoch, finding.left.bytes_missing);
    }
    if (spares_are_behind_) return missing > largest_job / 2;
    return missing - of_one_epoch > largest_job * 3 / 2;
  }

  void NoteLargeJobs(bool running) {
    healer_.large_jobs_running = running;
    spares_are_behind_ = running && AreSparesBehind();
    healer_.copier.SetLargeJobsRunning(running, spares_are_behind_ && !drains_.AnyWaits());
    if (running) quiet_from_ = host_->Now() + kQuietAfter;
    const bool is_overdue =
        host_->Now() > healer_.regrouped_at + kRegroupingPause && !drains_.AnyWaits();
    const bool might =
        std::exchange(healer_.may_regroup, host_->Now() >= quiet_from_ || is_overdue);
    if (might || !healer_.may_regroup) return;
    for (const auto& [holding, finding] : agenda_->all()) {
      if (finding.has_too_many_sets) agenda_->AskForLook(holding);
    }
  }

  // False if it keeps nothing that the healer has to see to.
  bool NoteJob(const StoredJob& job) {
    if (!job->has_document() && (job->gave_way() == 0 || !IsActive(job.record))) return false;
    const HealingLane lane =
        job->bytes() < kLargeBytes ? HealingLane::kSmall : HealingLane::kLargeEpoch;
    agenda_->Note({Holding::kEpoch, OwnerId(job->id())}, {job.revision, lane, job->gave_way()});
    return true;
  }

  Task<> FollowCatalog() {
    co_await host_->Sleep(kListingPause + (kListingPauseForEachHolding * agenda_->all().size()));
    const uint64_t generation = membership_->generation();
    co_await ListHoldings();
    listed_in_ = generation;
  }

  // After a worker has come or gone, while one disk fills up long before another, and while a slow
  // worker lacks its share.
  Task<> EvenOut() {
    const bool is_due = host_->Now() - evened_at_ > kLopsidedPause &&
                        (healer_.balance.IsLopsided() || healer_.balance.any_slow());
    if (std::exchange(evened_in_, listed_in_) == listed_in_ && !is_due) co_return;
    evened_at_ = host_->Now();
    co_await healer_.EvenOut();
  }

  Task<> ListHoldings() {
    const Semaphore::Permit turn = co_await listing_.Acquire();
    const Instant began = host_->Now();
    std::set<Holding> gone;
    for (const auto& [holding, finding] : agenda_->all()) gone.insert(gone.end(), holding);
    const auto note = [&](Holding holding, Listed listed) {
      gone.erase(holding);
      agenda_->Note(holding, listed);
    };
    std::set<OwnerId> loading;
    for (const ListedLoad& load : co_await ListLoads(*meta_)) loading.insert(load.load.upload);
    for (const auto& set :
         co_await ListRecords<pb::DatasetRecord>(*meta_, keys::Of(keys::kDatasets))) {
      if (set->contents().has_document()) {
        const bool small = set->contents().bytes() < kLargeBytes;
        note({Holding::kDataset, OwnerId(set->id())},
             {.version = set.revision,
              .lane = small ? HealingLane::kSmall : HealingLane::kLargeDataset,
              .is_in_place = set->contents().in_place()});
      } else if (set->state() == pb::DatasetRecord::UPLOADING) {
        const int64_t last_part = co_await LastPart(OwnerId(set->id()));
        const bool is_loading = loading.contains(OwnerId(set->id()));
        if (last_part == 0 && is_loading) continue;
        note({Holding::kUpload, OwnerId(set->id())},
             {is_loading ? -last_part : last_part, HealingLane::kLargeDataset});
      }
    }
    for (const auto& [key, job] : *co_await coordinator_->catalog.all_jobs.Read()) {
      if (NoteJob(job)) gone.erase({Holding::kEpoch, OwnerId(job->id())});
    }
    for (const Holding holding : gone) agenda_->Drop(holding);
    listed_at_ = began;
  }

  // The revision at which one of the upload's parts last arrived or changed.
  Task<int64_t> LastPart(OwnerId upload) {
    const MetaListing parts = co_await meta_->List(keys::Under(keys::kParts, upload), 0);
    int64_t last = 0;
    for (const MetaEntry& part : parts.entries) last = std::max(last, part.revision);
    co_return last;
  }

  [[nodiscard]] FleetState StateOfFleet() const {
    const auto graces_over = [&](WorkerId worker) {
      const std::array graces{kHealingGrace, kDocumentGrace,
                              healer_.jobs_running ? kHealingGraceBesideJobs : kHealingGrace};
      const Duration silence = SilenceAgainstGraces(*membership_, worker);
      return std::ranges::count_if(graces, [&](Duration grace) { return silence > grace; });
    };
    FleetState state{.generation = membership_->generation(),
                     .unheard = {.graces_over = graces_over(WorkerId())}};
    for (const auto& [id, member] : membership_->members()) {
      state.workers[id] = {.live = member.live && !IsProbablyGone(*membership_, member),
                           .is_expected = IsExpectedToAnswer(*membership_, member),
                           .failed_its_test = member.FailedItsTest(),
                           .duty = member.duty,
                           .incarnation = member.heartbeat.incarnation(),
                           .blobs_damaged = member.heartbeat.blobs_damaged(),
                           .graces_over = graces_over(id)};
    }
    return state;
  }

  // The holdings of the workers that have changed get their looks at once, since a blob summary may
  // wait for a slow worker. The copying of all others goes on.
  Task<> FollowHolders() {
    const FleetState before = std::exchange(holders_state_, StateOfFleet());
    if (before == holders_state_) co_return;
    const bool losses_pile_up = LossesPileUp(*membership_);
    agenda_->Reconsider([&](Holding holding, const Finding& finding) {
      HolderNews news{.is_pressing = losses_pile_up};
      // The end of a grace changes nothing for a plan that is under way and waits for nobody.
      const bool awaits_none =
          finding.is_busy() && finding.seen_from == finding.begun && finding.left.copies_away == 0;
      const auto note = [&](WorkerId worker) {
        Standing was = before.Of(worker);
        if (awaits_none) was.graces_over = holders_state_.Of(worker).graces_over;
        if (was == holders_state_.Of(worker)) return;
        news.changed.insert(worker);
        news.is_pressing |= membership_->Drains(worker);
      };
      std::ranges::for_each(std::views::keys(finding.stored_bytes), note);
      std::ranges::for_each(healer_.blob_summary.Of(holding.owner).workers, note);
      return news;
    });
  }

  // A worker may have got its first copies of a holding just before its drain began.
  void NoteNewDrainingHolders(const BlobSummary& before) {
    agenda_->Reconsider([&](Holding holding, const Finding& /*finding*/) {
      HolderNews news{.is_pressing = true};
      for (const WorkerId worker : healer_.blob_summary.Of(holding.owner).workers) {
        if (membership_->Drains(worker) &&
            std::ranges::count(before.Of(holding.owner).workers, worker) == 0) {
          news.changed.insert(worker);
        }
      }
      return news;
    });
  }

  Task<> FollowFleet() {
    const bool blocks_arrive = host_->Now() - kLoadsHearOfDrains < membership_->last_drain_began();
    const Duration pause = (blocks_arrive ? kTick : kUpkeepPeriod) +
                           (kSummaryPauseForEachOwner * healer_.blob_summary.owners().size());
    if (StateOfFleet() != state_ || host_->Now() > healer_.blob_summary.begun() + pause) {
      co_await RefreshSummary();
    }
  }

  Task<> RefreshSummary() {
    const Semaphore::Permit turn = co_await refreshing_summary_.Acquire();
    co_await FollowHolders();
    FleetState state = holders_state_;
    BlobSummary blob_summary = co_await BlobSummary::Take(coordinator_->fleet);
    const BlobSummary summary_before = std::exchange(healer_.blob_summary, std::move(blob_summary));
    healer_.copier.ForgetCopiesMadeBefore(summary_before.begun());
    agenda_->Compare(healer_.blob_summary);
    const bool changed = state != state_;
    state_ = std::move(state);
    if (changed) {
      ++healer_.fleet_changes;
      NoteNewDrainingHolders(summary_before);
    }
    const uint32_t possible = membership_->CopiesWritable(coordinator_->options.DocumentCopies());
    const RoomByRack room = RoomInRacks(*membership_);
    const auto has_room = [&](uint64_t rack) { return room.contains(rack) && room.at(rack); };
    const size_t racks = std::min<size_t>(room.size(), possible);
    for (auto& [holding, finding] : agenda_->all()) {
      const bool amiss = !finding.left.none() || finding.failing;
      const bool has_new_places = possible > finding.copies_possible || racks > finding.racks ||
                                  (finding.left.blobs_sharing_racks > 0 &&
                                   std::ranges::any_of(finding.full_racks, has_room));
      if (amiss ? !changed : !has_new_places) continue;
      finding.look = finding.rebuild = finding.reread = {};
      agenda_->AskForLook(holding);
    }
  }

  // Returns once the findings cover all that has happened before the call. A look that is under
  // way may have seen copies that are gone now, which no fingerprint shows yet.
  Task<> Refresh(std::optional<HealerTerm> term) {
    for (const auto& [holding, finding] : agenda_->all()) {
      if (finding.is_busy()) agenda_->AskForLook(holding);
    }
    co_await RefreshSummary();
    co_await ListHoldings();
    term_ = term;
    co_await agenda_->CatchUp();
  }

  Task<> FollowSituation() {
    const std::optional<HealerTerm> term = co_await ReadHealerTerm(*meta_);
    const std::optional<Situation> situation = SituationOf(term, *membership_);
    const CopySpread owed = SpreadOwed(*membership_, coordinator_->options.DocumentCopies());
    checked_for_ = checked_for_.AtMost(owed);
    if (!situation || (situation == checked_in_ && owed == checked_for_)) co_return;
    checked_in_.reset();
    co_await Refresh(term);
    (void)co_await Try(newer_data_.Follow());  // etcd may be full.
    checked_in_ = situation;
    checked_for_ = owed;
  }

  Task<> RescueUnlisted() { co_await unlisted_.Run(); }

  Task<> FollowNewerData() {
    co_await newer_data_.Follow();
    co_await host_->Sleep(kUpkeepPeriod +
                          (kSummaryPauseForEachOwner * healer_.blob_summary.owners().size()));
  }

  // What is missing may be on any worker that does not answer.
  Task<Dependence> CheckDataOf(std::set<WorkerId> draining) {
    const bool any_orphans = co_await unlisted_.AnyOrphans();
    co_await RefreshSummary();
    co_await ListHoldings();
    const std::vector<WorkerId> unanswered = healer_.blob_summary.unanswered();
    Dependence needed = co_await DependenceOn(healer_, std::move(draining));
    needed.workers.merge(co_await unlisted_.Run());
    needed.on_all_silent |= any_orphans;
    for (const WorkerId id : unanswered) {
      // One that is leaving may have blocks of a load, which a notice does not wait for.
      const Member& worker = *membership_->Find(id);
      if (needed.on_all_silent || (worker.duty == Duty::kLeaves && !worker.disk_fails()))
        needed.workers.insert(id);
    }
    co_return needed;
  }

  // They wait for the datasets' copies, which alone cannot be made again. None begins that cannot
  // end.
  void ReviewRebuilds() {
    const auto has_lost = [](const Finding& one) { return one.failing || one.left.blobs_lost > 0; };
    uint64_t largest_lost = 0;
    bool copying_datasets = false;
    StoredBytesByWorker of_datasets;
    for (const auto& [holding, finding] : agenda_->all()) {
      if (holding.kind != Holding::kEpoch) {
        copying_datasets |= finding.is_busy() && finding.left.copies_missing > 0;
        for (const auto& [worker, bytes] : finding.stored_bytes) of_datasets[worker] += bytes;
        continue;
      }
      largest_lost = std::max(largest_lost, finding.left.largest_lost);
      const bool is_due = !finding.rebuild.at || finding.rebuild.IsDue(host_->Now());
      if (has_lost(finding) && is_due && !copying_datasets &&
          healer_.rebuilding.size() < kRebuildsAskedMax &&
          !agenda_->AnyOf(finding.sources, has_lost) &&
          healer_.rebuilding.insert(holding.job()).second) {
        rebuilds_.Spawn(healer_.Rebuild(holding));
      }
    }
    healer_.copier.set_stored_bytes(std::move(of_datasets));
    healer_.GatherRoom(largest_lost);
  }

  Task<> Review() {
    const Instant now = host_->Now();
    HealingReport report{.term = term_,
                         .situation = checked_in_,
                         .owed = checked_for_,
                         .to_check = agenda_->looks_due() + healer_.rereading.size(),
                         .bytes_copied = healer_.copier.bytes_copied(),
                         .drains = drains_.states(),
                         .dispensable = DispensableWorkers(healer_, listed_at_)};
    for (auto& [holding, finding] : agenda_->all()) {
      if (finding.look.IsDue(now)) agenda_->AskForLook(holding);
      if (finding.reread.IsDue(now)) {
        finding.reread.at.reset();
        agenda_->AskForLook(holding);
      }
      if (finding.tidy.IsDue(now)) agenda_->AskForTidying(holding);
      report.checked += finding.checked ? 1 : 0;
      report.to_check +=
          (finding.failing && finding.look.at) || (finding.reread_has_failed && finding.reread.at)
              ? 1
              : 0;
      report.left.Add(finding.left);
      if (holding.kind != Holding::kEpoch) {
        report.dataset_copies_missing += finding.left.copies_missing;
      }
      if (holding.kind == Holding::kDataset &&
          finding.IsDamaged(damaged_.contains(IdText(holding.owner)))) {
        report.damaged.insert(IdText(holding.owner));
      }
      const bool troubled = finding.failing || finding.left.blobs_lost > 0;
      if (troubled && report.troubled.size() < kTroubledShownMax) {
        report.troubled.push_back(IdText(holding.owner));
      }
    }
    damaged_ = report.damaged;
    ReviewRebuilds();
    co_await reports_.Write(report);
  }

  CoordinatorContext* coordinator_;
  Host* host_;
  MetaStore* meta_;
  Membership* membership_;
  const Board* board_;
  Healer healer_;
  Agenda* agenda_;
  UnlistedRescue unlisted_{healer_};
  NewerDataWatch newer_data_{healer_};
  DrainWatch drains_;
  ReportWriter reports_;
  Semaphore listing_{1};
  Semaphore refreshing_summary_{1};
  Running running_;
  bool spares_are_behind_ = false;
  std::set<std::string> damaged_;  // By the last report, which may be another healer's.
  uint64_t listed_in_ = 0;  // The membership's generation before the last listing. So is the next.
  uint64_t evened_in_ = 0;
  Instant evened_at_;
  Instant quiet_from_ = host_->Now() + kQuietAfter;
  Instant listed_at_ = Instant::min();
  FleetState state_;                // At the last blob summary.
  FleetState holders_state_;        // That the agenda has been told of.
  std::optional<HealerTerm> term_;  // In which the holdings have been listed.
  std::optional<Situation> checked_in_;
  CopySpread checked_for_;
  TaskGroup rebuilds_{*host_};
};

Task<HttpResponse> GetReport(CoordinatorContext& coordinator, const ApiCall& /*call*/) {
  const HealingStatus status = co_await ReadReport(
      coordinator.catalog.meta, coordinator.fleet.membership, coordinator.options.DocumentCopies());
  co_return JsonResponse(ToJson(status));
}

}  // namespace

Task<> ServeHealing(CoordinatorContext& coordinator, const Board& board, Rebuilder& rebuilder) {
  coordinator.router.Add("GET", "/v1/healing", Access::kAdmin, coordinator, GetReport);
  while (true) {
    Rounds rounds(coordinator, board, rebuilder);
    Result<bool> healed = co_await Try(
        WhileClaiming(coordinator.host, coordinator.catalog.meta, kHealerKey, rounds.Run()));
    (void)co_await Try(
        RelieveHealer(coordinator.host, coordinator.catalog.meta, coordinator.fleet.membership));
    co_await coordinator.host.Sleep(kClaimPause * (healed.ok() && healed.value() ? 3 : 1));
  }
}

}  // namespace eshuf
