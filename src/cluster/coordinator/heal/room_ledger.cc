#include "cluster/coordinator/heal/room_ledger.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <utility>

#include "cluster/coordinator/room/keeper.h"

namespace eshuf {
namespace {

// An update reads all records and writes all sums, so the pause grows with both.
constexpr FixedDuration kPauseForEachHolding = 200us;
constexpr FixedDuration kPauseForEachSum = 2ms;

// Its lost blobs have failed to come back several times in a row, as when a store is away.
bool IsStalled(const Finding& finding) {
  return finding.left.blobs_lost > 0 &&
         std::max(finding.rebuild.pause, finding.reread.pause) > 2 * kUpkeepPeriod;
}

}  // namespace

Task<> RoomLedger::Run() {
  for (const auto& [holding, finding] : agenda_->all()) unchecked_.insert(holding);
  while (true) {
    if (!(co_await Try(Update())).ok()) is_complete_ = false;
    co_await coordinator_->host.Sleep(
        kHeartbeatInterval + (kPauseForEachHolding * agenda_->all().size()) +
        (kPauseForEachSum * (sums_.needed.table().size() + sums_.irreplaceable.table().size())));
  }
}

uint64_t RoomLedger::HashOfFindings() const {
  const auto [machines, racks] = coordinator_->room.counted();
  size_t hash = boost::hash_value(std::pair(machines, racks));
  for (const auto& [holding, finding] : agenda_->all()) {
    if (holding.kind == Holding::kUpload) continue;
    boost::hash_combine(hash, finding.seen_from.time_since_epoch().count());
    boost::hash_combine(hash, finding.left.bytes_missing);
    boost::hash_combine(hash, finding.IsDamaged(false) || finding.input_is_gone);
    boost::hash_combine(hash, IsStalled(finding));
  }
  return hash;
}

bool RoomLedger::CanBeRebuilt(const pb::JobRecord& job) const {
  const auto is_damaged = [this](const pb::JobRecord::Input& input) {
    const Finding* const dataset = agenda_->Find({Holding::kDataset, OwnerId(input.id())});
    return dataset != nullptr && dataset->IsDamaged(false);
  };
  const Finding* const epoch = agenda_->Find({Holding::kEpoch, OwnerId(job.id())});
  return (epoch == nullptr || !epoch->input_is_gone) &&
         std::ranges::none_of(job.datasets(), is_damaged);
}

uint64_t RoomLedger::StalledBytes() const {
  uint64_t bytes = 0;
  for (const auto& [holding, finding] : agenda_->all()) {
    const auto entry = entries_.find(holding.owner);
    if (finding.left.bytes_lost == 0 || entry == entries_.end() || !entry->second.is_needed)
      continue;
    if (IsStalled(finding) || agenda_->AnyOf(finding.sources, IsStalled))
      bytes += finding.left.bytes_lost;
  }
  return bytes;
}

void RoomLedger::Replace(Entries entries) {
  const auto sum_for = [this](const Entry& entry) -> Exposure& {
    return entry.is_needed ? sums_.needed : sums_.idle_caches;
  };
  const auto is_in = [](const Entries& others, const auto& one) {
    const auto same = others.find(one.first);
    return same != others.end() && same->second == one.second;
  };
  for (const auto& old : entries_) {
    if (is_in(entries, old)) continue;
    sum_for(old.second).Remove(*old.second.exposure);
    if (old.second.is_irreplaceable) sums_.irreplaceable.Remove(*old.second.exposure);
  }
  for (const auto& now : entries) {
    if (is_in(entries_, now)) continue;
    sum_for(now.second).Add(*now.second.exposure);
    if (now.second.is_irreplaceable) sums_.irreplaceable.Add(*now.second.exposure);
  }
  entries_ = std::move(entries);
}

// False if no look has seen the holding. One whose record has changed keeps its last figures until
// its next look.
bool RoomLedger::Enter(Holding holding, int64_t revision, bool is_needed, Draft& draft) const {
  const Finding* const finding = agenda_->Find(holding);
  const bool is_seen = finding != nullptr && finding->exposure != nullptr;
  draft.is_complete &= is_seen && finding->revision == revision;
  if (!is_seen) return false;
  draft.entries[holding.owner] = {
      .exposure = finding->exposure,
      .is_needed = is_needed,
      .is_irreplaceable = holding.kind == Holding::kEpoch && finding->is_irreplaceable};
  return true;
}

void RoomLedger::EnterEpochs(const RecordTable<pb::JobRecord>::Records& jobs, Draft& draft) {
  sums_.largest_epoch_bytes = 0;
  for (const auto& [key, job] : jobs) {
    draft.account.set_jobs_revision(std::max(draft.account.jobs_revision(), job.revision));
    if (!job->has_document() || !CanBeRebuilt(job.record)) continue;
    for (const pb::JobRecord::Input& input : job->datasets()) draft.inputs.insert(input.id());
    const uint64_t bytes = EpochDiskBytes(job.record);
    sums_.largest_epoch_bytes = std::max(sums_.largest_epoch_bytes, bytes);
    if (!Enter({Holding::kEpoch, OwnerId(job->id())}, job.revision, /*is_needed=*/true, draft))
      draft.owed += RoomClaim::OfEpoch(bytes, job->copies(), 0);
  }
}

void RoomLedger::EnterCaches(const Caches& caches, Draft& draft) {
  draft.account.set_datasets_revision(caches.revision);
  idle_caches_.clear();
  uint64_t unplaced_bytes = 0;
  for (const auto& [id, cache] : caches.by_id) {
    const bool is_needed = draft.inputs.contains(id);
    if (!is_needed) idle_caches_.emplace(id);
    if (!Enter({Holding::kDataset, OwnerId(id)}, cache.revision, is_needed, draft))
      (is_needed ? draft.owed.first_bytes : unplaced_bytes) += cache.bytes;
  }
  draft.account.set_unplaced_cache_bytes(unplaced_bytes);
}

// The last healer's account stays in force until this one has looked at all that it may cover.
Task<> RoomLedger::Update() {
  std::erase_if(unchecked_, [this](Holding holding) {
    const Finding* const finding = agenda_->Find(holding);
    return finding == nullptr || finding->checked || finding->exposure != nullptr ||
           holding.kind == Holding::kUpload;
  });
  if (!unchecked_.empty()) co_return;
  const uint64_t hash = HashOfFindings();
  if (std::exchange(findings_hash_, hash) == hash && is_complete_) co_return;

  Catalog& catalog = coordinator_->catalog;
  Draft draft;
  EnterEpochs(*co_await catalog.all_jobs.Read(), draft);
  EnterCaches(co_await Caches::Read(catalog), draft);
  auto& [entries, owed, inputs, is_complete, account] = draft;
  for (const auto& [holding, finding] : agenda_->all()) {
    if (finding.is_dropped()) continue;
    (holding.kind == Holding::kEpoch ? owed.spare_bytes : owed.first_bytes) +=
        finding.left.bytes_missing;
  }
  account.set_owed_first_bytes(owed.first_bytes);
  account.set_owed_spare_bytes(owed.spare_bytes);
  account.set_machines_counted(coordinator_->room.counted().machines);
  account.set_racks_counted(coordinator_->room.counted().racks);
  Replace(std::move(entries));
  StoreIn(account, sums_);
  is_complete_ = is_complete;

  std::string content = account.SerializeAsString();
  coordinator_->room.Adopt(account, StalledBytes());
  if (content == written_) co_return;
  MetaTransaction transaction{.puts = {{kRoomAccountKey, Encode(std::move(account))}}};
  co_await catalog.meta.Commit(std::move(transaction));
  written_ = std::move(content);
}

}  // namespace eshuf
