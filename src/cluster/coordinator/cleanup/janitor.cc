// The cluster's chores. Each is safe for two coordinators to do at once.
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/catalog/due_series.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/leases.h"
#include "cluster/coordinator/cleanup/chores.h"
#include "cluster/coordinator/cleanup/uploads.h"
#include "cluster/coordinator/cleanup/withdrawn_jobs.h"
#include "cluster/coordinator/context/repeat.h"
#include "cluster/coordinator/probes/who_answers.h"
#include "cluster/coordinator/restore/generations.h"
#include "cluster/coordinator/restore/removed_jobs.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/leases.h"
#include "cluster/protocol/load_timing.h"

namespace eshuf {
namespace {

constexpr Duration kChorePeriod = kSlowPoll / 2;
constexpr Duration kHistoryKept = 6 * kUpkeepPeriod;
constexpr size_t kRemovalsAtOnce = 16;

// Tells which keys have not been written for long. That is measured here, so no clock of
// another machine has a part in it.
class IdleWatch {
 public:
  // Keys that are not shown between two calls are forgotten.
  void BeginLook() { before_ = std::exchange(seen_, {}); }

  bool IsIdle(const std::string& key, int64_t revision, Instant now, Duration timeout) {
    const auto before = before_.find(key);
    const bool same = before != before_.end() && before->second.revision == revision;
    seen_[key] = same ? before->second : Sighting{revision, now};
    return now - seen_[key].since > timeout;
  }

 private:
  struct Sighting {
    int64_t revision;
    Instant since;
  };

  std::map<std::string, Sighting> before_;
  std::map<std::string, Sighting> seen_;
};

class Janitor {
 public:
  Janitor(CoordinatorContext& coordinator, const Board& board, const Presence& presence)
      : coordinator_(&coordinator),
        host_(&coordinator.host),
        catalog_(&coordinator.catalog),
        board_(&board),
        presence_(&presence) {}

  Task<> Run() {
    TaskGroup chores(*host_);
    chores.Spawn(Every(kChorePeriod, &Janitor::ReleaseDatasets));
    chores.Spawn(Every(kChorePeriod, &Janitor::RemoveExpired));
    chores.Spawn(Every(kChorePeriod, &Janitor::TrimSeries));
    chores.Spawn(Every(kChorePeriod, &Janitor::RepeatDrainsOfLateWorkers));
    chores.Spawn(Every(kChorePeriod, &Janitor::FollowWithdrawals));
    chores.Spawn(Every(kUploadIdleMax / 10, &Janitor::AbandonIdleUploads));
    chores.Spawn(Every(kUploadIdleMax / 10, &Janitor::ExpireIdleLoads));
    chores.Spawn(Every(kUpkeepPeriod, &Janitor::TellOfRemovals));
    chores.Spawn(Every(kHistoryKept / 3, &Janitor::TrimEvents));
    chores.Spawn(Every(kHistoryKept, &Janitor::TrimAttempts));
    chores.Spawn(Every(kHistoryKept, &Janitor::Compact));
    co_await host_->Sleep(kBriefLeaseLife / 2);  // No lease can be idle before that.
    chores.Spawn(Every(kBriefLeaseLife / 2, &Janitor::ExpireIdleLeases));
    co_await chores.Join();
  }

 private:
  using Chore = Task<> (Janitor::*)();

  Task<> Every(Duration period, Chore chore) {
    return Repeat(*host_, "chore_failed", period, [this, chore] { return IfOnDuty(chore); });
  }

  Task<> IfOnDuty(Chore chore) {
    if (presence_->IsJanitor()) co_await (this->*chore)();
  }

  Task<MetaListing> List(std::string_view prefix) {
    return catalog_->meta.List(keys::Of(prefix), 0);
  }

  Task<> ReleaseDatasets() {
    const MetaListing removed = co_await List(keys::kRemoved);
    for (const MetaEntry& entry : removed.entries) {
      const OwnerId id(StoredId(entry.key));
      if (!co_await IsOfClosedTeam(id)) co_await catalog_->datasets.Release(id);
    }
  }

  Task<bool> IsOfClosedTeam(OwnerId dataset) {
    Result<StoredDataset> found = co_await Try(catalog_->datasets.Get(dataset));
    if (found.Is(ErrorKind::kNotFound)) co_return false;
    co_return co_await IsClosed(catalog_->meta, found.value()->team());
  }

  Task<> RemoveExpired() {
    const MetaListing expiries = co_await List(keys::kExpiries);
    const int64_t now = presence_->EarliestTime();
    std::vector<JobId> due;
    std::vector<JobId> unset;
    for (const MetaEntry& entry : expiries.entries) {
      if (std::cmp_less(StoredId(entry.value), now)) due.push_back(JobId(StoredId(entry.key)));
      if (now != 0 && StoredId(entry.value) == kExpiryUnset)
        unset.emplace_back(StoredId(entry.key));
    }
    co_await ForEach(*host_, due.size(), kRemovalsAtOnce,
                     [&](size_t i) { return RemoveJob(due[i]); });
    co_await ForEach(*host_, unset.size(), kRemovalsAtOnce,
                     [&](size_t i) { return SetLateExpiry(unset[i]); });
  }

  Task<> SetLateExpiry(JobId id) {
    std::optional<StoredJob> job = co_await catalog_->jobs.Get(id);
    if (!job || job->record.expires() != 0 || presence_->EarliestTime() == 0) co_return;
    SetExpiry(job->record, presence_->LatestTime());
    co_await catalog_->jobs.Replace(*std::move(job));
  }

  Task<> RemoveJob(JobId id) {
    std::optional<StoredJob> job = co_await catalog_->jobs.Get(id);
    if (!job || co_await IsClosed(catalog_->meta, job->record.team())) co_return;
    const bool is_epoch = !IsAborted(job->record);
    const uint64_t asked = job->record.expire_after_seconds();
    const int64_t kept = job->record.expires() - job->record.ended();
    const bool is_replaced = is_epoch && (asked == 0 || std::cmp_less(kept, asked));
    const char* const why = is_replaced ? kBeyondKeepLast : "expired";
    const bool removed = co_await catalog_->jobs.Remove(*job, Actor(), why);
    if (removed && is_epoch) co_await TellOfRemoval(*coordinator_, id);
  }

  // A commit makes the job's series due. A team's confirmation does not.
  Task<> TrimSeries() {
    if (std::exchange(closed_teams_, board_->closed_teams()) != board_->closed_teams())
      due_series_.MakeAllDue();
    return due_series_.TrimEach([this](std::string prefix) {
      const auto announce = std::bind_front(TellOfRemoval, std::ref(*coordinator_));
      return catalog_->jobs.TrimSeries(std::move(prefix), announce);
    });
  }

  Task<> AbandonIdleUploads() {
    const MetaListing uploads = co_await List(keys::kUploads);
    uploads_.BeginLook();
    std::vector<OwnerId> idle;
    for (const MetaEntry& entry : uploads.entries) {
      if (uploads_.IsIdle(entry.key, entry.revision, host_->Now(), kUploadIdleMax)) {
        idle.push_back(OwnerId(StoredId(entry.key)));
      }
    }
    if (idle.empty()) co_return;
    for (const ListedLoad& listed : co_await ListLoads(catalog_->meta)) {
      if (listed.bytes_sent >= kPausedLoadBytesMin) std::erase(idle, listed.load.upload);
    }
    for (const OwnerId id : idle) {
      if (!co_await IsOfClosedTeam(id)) co_await AbandonUpload(*coordinator_, id);
    }
  }

  Task<> ExpireIdleLoads() {
    const std::vector<ListedLoad> all = co_await ListLoads(catalog_->meta);
    loads_.BeginLook();
    std::vector<ListedLoad> loads;
    std::vector<ListedLoad> paused;
    for (const ListedLoad& listed : all) {
      const Duration timeout = listed.load.paused() ? kPausedLoadLife : kUploadIdleMax;
      if (loads_.IsIdle(listed.fence.key, listed.fence.revision, host_->Now(), timeout)) {
        loads.push_back(listed);
      } else if (listed.load.paused()) {
        paused.push_back(listed);
      }
    }
    for (const ListedLoad& listed : paused) {
      if (!co_await IsStillWanted(listed.load)) loads.push_back(listed);
    }
    co_await ForEach(*host_, loads.size(), kRemovalsAtOnce,
                     [&](size_t i) { return catalog_->loads.Expire(loads[i]); });
  }

  Task<bool> IsStillWanted(Load load) {
    Datasets& datasets = catalog_->datasets;
    if ((co_await Try(datasets.Get(load.upload))).Is(ErrorKind::kNotFound)) co_return false;
    co_return !co_await datasets.Part(load.upload, load.part);
  }

  Task<> ExpireIdleLeases() {
    const std::vector<ListedLease> all = co_await ListLeases(catalog_->meta);
    leases_.BeginLook();
    std::vector<ListedLease> idle;
    for (const ListedLease& listed : all) {
      const Duration life = listed.brief ? kBriefLeaseLife : kShuffleLeaseLife;
      if (leases_.IsIdle(listed.unchanged.key, listed.unchanged.revision, host_->Now(), life))
        idle.push_back(listed);
    }
    for (const ListedLease& listed : idle) {
      if (!co_await IsClosed(catalog_->meta, listed.lease.team)) co_await RemoveLeased(listed);
    }
  }

  // What has changed meanwhile is left to the next look.
  Task<> RemoveLeased(const ListedLease& listed) {
    const LeaseName& lease = listed.lease;
    const Actor by{.fence = {.conditions = {listed.unchanged}}};
    for (const StoredJob& job : co_await catalog_->jobs.List(lease.team)) {
      if (!job->run().starts_with(lease.prefix())) continue;
      if (!co_await catalog_->jobs.Remove(job, by, "expired")) co_return;
      co_await TellOfRemoval(*coordinator_, JobId(job->id()));
    }
    const MetaListing names = co_await List(keys::Of(keys::kNames, lease.team, lease.prefix()));
    for (const MetaEntry& name : names.entries) {
      const StoredDataset dataset = co_await catalog_->datasets.Get(OwnerId(StoredId(name.value)));
      const Event event = DatasetEvent(by, dataset.record, "removed", "expired");
      if (dataset->state() == pb::DatasetRecord::REMOVED ||
          !co_await catalog_->datasets.Remove(dataset, catalog_->events.Note(event))) {
        co_return;
      }
    }
    co_await DeleteLease(catalog_->meta, listed);
  }

  // A restore cannot look up the marks of a worker that is off, and that its backup does not list.
  Task<> RepeatDrainsOfLateWorkers() {
    std::map<WorkerId, DrainSubject> late;
    for (const auto& [id, member] : coordinator_->fleet.membership.members()) {
      if (!member.live || drains_repeated_.contains(id)) continue;
      late[id] = {IdText(id), member.heartbeat.name(), member.FirstName()};
    }
    if (late.empty() || co_await catalog_->meta.Get(keys::Of(keys::kRestoring))) co_return;
    const bool restored = co_await HasGoneBack(catalog_->meta);
    for (const auto& [id, worker] : late) {
      if (restored) co_await RepeatDrain(catalog_->meta, worker);
      drains_repeated_.insert(id);
    }
  }

  // For a withdrawal whose coordinator died, and for what a restore has brought back.
  Task<> FollowWithdrawals() {
    const size_t known = catalog_->teams.table().revoked().size();
    if (known == withdrawals_followed_) co_return;
    if (co_await catalog_->meta.Get(keys::Of(keys::kRestoring))) co_return;
    co_await FailWithdrawnJobs(*coordinator_);
    withdrawals_followed_ = known;
  }

  Task<> TellOfRemovals() { return removed_jobs_.CatchUp(*coordinator_); }
  Task<> TrimEvents() { return catalog_->events.Trim(); }
  Task<> TrimAttempts() { return catalog_->attempts.Trim(); }

  Task<> Compact() {
    if ((co_await catalog_->meta.Glimpse(keys::Of(keys::kBackups))).count > 0) co_return;
    const int64_t old = std::exchange(compact_next_, board_->revision());
    if (old != 0 && old < compact_next_) co_await catalog_->meta.Compact(old);
  }

  CoordinatorContext* coordinator_;
  Host* host_;
  Catalog* catalog_;
  const Board* board_;
  const Presence* presence_;
  DueSeries due_series_{catalog_->meta};
  std::set<std::string> closed_teams_;
  int64_t compact_next_ = 0;
  size_t withdrawals_followed_ = 0;
  IdleWatch uploads_;
  IdleWatch loads_;
  IdleWatch leases_;
  RemovedJobs removed_jobs_;
  std::set<WorkerId> drains_repeated_;
};

}  // namespace

Task<> RunJanitor(CoordinatorContext& coordinator, const Board& board, const Presence& presence) {
  Janitor janitor(coordinator, board, presence);
  co_await Race(coordinator.host, janitor.Run(),
                ServeWhoAnswers(coordinator.host, coordinator.server, coordinator.options.secret));
}

}  // namespace eshuf
