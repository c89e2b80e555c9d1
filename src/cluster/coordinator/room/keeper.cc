#include "cluster/coordinator/room/keeper.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/segment.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// The pause between readings grows with the catalog, which keeps the load on the store the same.
constexpr FixedDuration kPauseForEachJob = 200us;

// While the room would take so many times the claims, nobody gains by their early release.
constexpr uint64_t kClaimsInAmpleRoom = 8;

// A count never falls, since a domain that leaves may be replaced, and a full cluster would not get
// the promise back. So racks are first counted when all have their names, which may join machines.
CountedDomains DomainsToCount(const Membership& membership, uint32_t losses,
                              CountedDomains counted) {
  const auto lacks_rack = [](const Member* worker) {
    const Location location = LocationOf(*worker);
    return location.rack == location.machine;
  };
  CountedDomains present = DomainsPresent(membership, losses);
  if (counted.racks == 0 && std::ranges::any_of(membership.Counted(), lacks_rack))
    present.racks = 0;
  return {.machines = std::max(present.machines, counted.machines),
          .racks = std::max(present.racks, counted.racks)};
}

}  // namespace

Task<> UntilDisksAreHeard(Host& host, const Membership& membership) {
  const Instant since = host.Now() + kDiskSpacePeriod;
  const auto is_old = [since](const Member& one) { return one.live && one.heard < since; };
  while (std::ranges::any_of(std::views::values(membership.members()), is_old))
    co_await host.Sleep(kReviewInterval);
}

RoomKeeper::RoomKeeper(Host& host, Catalog& catalog, Membership& membership, uint32_t copies)
    : host_(&host),
      catalog_(&catalog),
      membership_(&membership),
      losses_(copies > 1 ? copies : 0) {}

Task<> RoomKeeper::Run() { return Race(*host_, FollowCatalog(), FollowWorkers()); }

Task<> RoomKeeper::FollowWorkers() {
  co_await membership_->Settled();
  is_settled_ = true;
  while (true) {
    Review();
    // Hundreds of workers can come or go together.
    co_await WaitAtMost(*host_, membership_->changed(), kHeartbeatInterval);
    co_await host_->Sleep(kReviewInterval / 4);
  }
}

Task<> RoomKeeper::FollowCatalog() {
  while (true) {
    const bool is_read = (co_await Try(ReadCatalog())).ok();
    co_await host_->Sleep(kPauseBeforeRetry + (kPauseForEachJob * jobs_read_));
    const Instant latest = host_->Now() + kUpkeepPeriod;
    while (is_read && !is_awaited_ && !IsTight() && host_->Now() < latest) {
      co_await host_->Sleep(kReviewInterval);
    }
  }
}

bool RoomKeeper::IsTight() const {
  return headroom_.Left(owed_ + Passing().Times(kClaimsInAmpleRoom)) < 0;
}

// False if it is as before. A store that has been emptied or rolled back may have an older one.
Task<bool> RoomKeeper::ReadAccount() {
  const auto stored = co_await ReadRecord<pb::RoomAccount>(catalog_->meta, kRoomAccountKey);
  const int64_t revision = stored ? stored->revision : 0;
  if (std::exchange(stored_revision_, revision) == revision) co_return false;
  stored_ = stored ? stored->record : pb::RoomAccount();
  data_ = ExposedDataOf(stored_);
  counted_ = {.machines = std::max(counted_.machines, stored_.machines_counted()),
              .racks = std::max(counted_.racks, stored_.racks_counted())};
  co_return true;
}

// Claims are added at once, and released only when heartbeats show the bytes that they stood for.
Task<> RoomKeeper::ReadCatalog() {
  const uint64_t reading = ++readings_;
  const int64_t admissions = admissions_wanted_;
  is_awaited_ |= co_await ReadAccount();
  const CountedDomains present = DomainsToCount(*membership_, losses_, counted_);
  is_awaited_ |= is_settled_ && counted_ != present;
  if (is_known_ && !is_awaited_ && uncovered_.empty() && cache_bytes_.empty()) co_return;

  // A job's datasets are older than the job. So only those of the jobs read first are all known.
  std::vector<pb::JobRecord> jobs;
  const auto* const all = co_await catalog_->all_jobs.Read();
  jobs_read_ = all->size();
  for (const auto& [key, job] : *all) {
    const bool is_new = job->has_document() && job.revision > stored_.jobs_revision();
    if (is_new || IsActive(job.record)) jobs.push_back(job.record);
  }
  const Caches caches = co_await Caches::Read(*catalog_);
  is_awaited_ = false;
  unplaced_cache_bytes_ = stored_.unplaced_cache_bytes();
  for (const auto& [id, cache] : caches.by_id) {
    if (cache.revision > stored_.datasets_revision()) unplaced_cache_bytes_ += cache.bytes;
  }
  cache_bytes_.clear();
  for (const pb::JobRecord& job : jobs) {
    cache_bytes_[job.id()] = caches.BytesUsedBy(job);
    if (job.state() != pb::JobRecord::QUEUED) NoteRunning(job);
  }
  const RoomClaim owed{.first_bytes = stored_.owed_first_bytes(),
                       .spare_bytes = stored_.owed_spare_bytes()};
  owed_.first_bytes = std::max(owed_.first_bytes, owed.first_bytes);
  owed_.spare_bytes = std::max(owed_.spare_bytes, owed.spare_bytes);
  admissions_seen_ = admissions;
  is_known_ = true;
  Review();

  co_await UntilDisksAreHeard(*host_, *membership_);
  owed_ = owed;
  std::erase_if(uncovered_, [reading](const auto& job) { return job.second.noted_in < reading; });
  if (is_settled_ && counted_ != present &&
      present == DomainsToCount(*membership_, losses_, counted_))
    PromiseMore();
  Review();
}

// Only at the end of a reading are all jobs known, and all that the account has moved is on disk.
void RoomKeeper::PromiseMore() {
  const Survivors survivors =
      SurvivorsForNewData(*membership_, stored_, ExposedDataOf(stored_), losses_);
  counted_ = counted_.Revised(DomainsToCount(*membership_, losses_, counted_), survivors.losses,
                              owed_ + Passing(), /*is_current=*/true);
}

void RoomKeeper::Adopt(pb::RoomAccount& account, uint64_t stalled_bytes) {
  stalled_bytes_ = stalled_bytes;
  data_ = ExposedDataOf(account);
  Review();
  if (!for_new_data_.one_may_remain) return;
  for (size_t index = 0; const WorkerRoom& room : for_new_data_.rooms) {
    pb::RoomAccount::Worker& worker = *account.add_workers();
    worker.set_id(for_new_data_.ids[index++]);
    worker.set_size_bytes(room.size_bytes);
    worker.set_free_bytes(room.free_bytes);
    worker.set_reserve_bytes(room.reserve_bytes);
  }
}

void RoomKeeper::Review() {
  const RoomClaim passing = Passing();
  for_new_data_ = SurvivorsForNewData(*membership_, stored_, data_, losses_);
  // A running job's runs and segments are on the disks as well as in its claim.
  const uint64_t passing_bytes = (2 * passing.first_bytes) + passing.spare_bytes;
  Survivors answering = SurvivorsForCopies(*membership_, data_, losses_, passing_bytes);
  answering_ = answering.ids;
  free_bytes_ = answering.losses.empty() ? 0 : answering.losses.front().free_bytes;

  std::vector<Loss> losses = for_new_data_.losses;
  losses.insert(losses.end(), answering.losses.begin(), answering.losses.end());
  const uint64_t lacking_bytes = BytesLacking(losses);
  lacking_bytes_ = lacking_bytes - std::min(lacking_bytes, passing_bytes);
  if (is_known_ && is_settled_) {
    counted_ = counted_.Revised(DomainsToCount(*membership_, losses_, counted_),
                                for_new_data_.losses, owed_ + passing, /*is_current=*/false);
  }
  std::erase_if(losses, [this](const Loss& loss) { return !counted_.Promises(loss); });
  headroom_ = Headroom(losses, unplaced_cache_bytes_);
  copy_limits_ = CopyLimits(std::move(answering.losses), stalled_bytes_);

  Disks& disks = membership_->disks();
  disks.LimitCopies(std::bind_front(&RoomKeeper::LimitOfCopies, this));
  if (!is_known_ || !is_settled_) return;
  // Spares need no protection from loads: they are made only as far as there is room.
  disks.KeepFromLoads(for_new_data_.ids, BytesToKeepFree(for_new_data_.rooms, losses,
                                                         RoomToRebuild(passing.first_bytes)));
}

void RoomKeeper::ReviewIfWorkersFellSilent() {
  const auto answers = [this](WorkerId id) {
    return Answers(*membership_, *membership_->Find(id));
  };
  if (!std::ranges::all_of(answering_, answers)) Review();
}

// No room is kept from a block for a loss that would destroy it, since rebuilds need that block. A
// cache's block has one holder, and can be read again.
uint64_t RoomKeeper::LimitOfCopies(WorkerId to, DiskUse use, const pb::Blob* blob) const {
  if (use == DiskUse::kWork || use == DiskUse::kExposed) return CopyLimits::kNone;
  if (use == DiskUse::kRescue) return copy_limits_.ForRescues();
  const Location location = LocationOf(*membership_->Find(to));
  if (blob == nullptr) return copy_limits_.ForOthers(location);
  const auto answers = [this](WorkerId id) {
    const Member* const holder = membership_->Find(id);
    return holder != nullptr && Answers(*membership_, *holder);
  };
  std::vector<Location> holders;
  for (const WorkerId id : HoldersOf(*blob)) {
    if (answers(id)) holders.push_back(LocationOf(*membership_->Find(id)));
  }
  if (!blob->name().starts_with(kSegmentNamePrefix)) {
    if (holders.size() < 2) return copy_limits_.ForOthers(location);
    if (CountInRack(holders, location.rack) == 0 && CountRacks(holders) < holders.size())
      return CopyLimits::kNone;
  }
  return copy_limits_.ForSpares(location, holders);
}

RoomClaim RoomKeeper::ClaimOf(const pb::JobRecord& job) const {
  const uint64_t bytes = EpochDiskBytes(job);
  const auto known = cache_bytes_.find(job.id());
  if (known != cache_bytes_.end()) return RoomClaim::OfEpoch(bytes, job.copies(), known->second);
  // Its caches may also be newer than the figures of the losses.
  return RoomClaim::OfEpoch(bytes, job.copies(), 0) +
         RoomClaim{.first_bytes = std::max(bytes, job.input_bytes())};
}

void RoomKeeper::NoteRunning(const pb::JobRecord& job) {
  uncovered_[job.id()] = {.claim = ClaimOf(job), .noted_in = readings_};
}

bool RoomKeeper::HasSeenAdmissions(int64_t revision) {
  admissions_wanted_ = revision;
  is_awaited_ |= admissions_seen_ != revision;
  return admissions_seen_ == revision;
}

RoomClaim RoomKeeper::Passing() const {
  RoomClaim all;
  for (const auto& [id, job] : uncovered_) all += job.claim;
  return all;
}

std::string RoomKeeper::Lack() const {
  if (lacking_bytes_ == 0) return "";
  return fmt::format(
      "too little disk space to rebuild every epoch: {} more must be free on the workers that a "
      "loss would leave. Remove epochs, or add workers",
      FormatSize(lacking_bytes_));
}

}  // namespace eshuf
