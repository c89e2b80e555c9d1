#include "cluster/coordinator/catalog/reservations.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/quota.h"
#include "cluster/coordinator/catalog/quota_division.h"
#include "runtime/base/bytes.h"

namespace eshuf {

struct QuotaClaim {
  pb::TeamRecord team;
  Load load;
  uint64_t bytes = 0;
  std::optional<pb::PartRecord> part{};  // To be recorded.
  bool must_write = false;               // To show that the load is alive.
  std::optional<Result<uint64_t>> answer{};
  Signal answered{};
};

namespace {

using Batch = std::vector<std::shared_ptr<QuotaClaim>>;  // Of one quota, and of different parts.
using Upload = Stored<pb::DatasetRecord>;

constexpr size_t kEntriesReadAtOnce = 8;
constexpr size_t kBatchClaimsMax = 256;
constexpr size_t kBatchBytesMax = 256 * kKiB;  // A part's record holds its CSV header.
constexpr size_t kLoadsEndedMax = MetaTransaction::kOperationsMax / 2;  // By one write.

// Leaves the others in their order, and drops those whose callers have given up.
Batch TakeBatch(std::deque<std::weak_ptr<QuotaClaim>>& line) {
  Batch batch;
  std::set<std::pair<OwnerId, uint32_t>> parts;
  size_t bytes = 0;
  for (const std::weak_ptr<QuotaClaim>& waiting : std::exchange(line, {})) {
    const std::shared_ptr<QuotaClaim> claim = waiting.lock();
    if (!claim) continue;
    const size_t more = claim->part ? claim->part->ByteSizeLong() : 0;
    const bool has_place =
        batch.empty() || (batch.size() < kBatchClaimsMax && bytes + more <= kBatchBytesMax &&
                          claim->team.stored_bytes_max() == batch.front()->team.stored_bytes_max());
    if (has_place && parts.emplace(claim->load.upload, claim->load.part).second) {
      batch.push_back(claim);
      bytes += more;
    } else {
      line.push_back(claim);
    }
  }
  return batch;
}

// Requests may overtake each other, so only a seal lowers a reservation.
uint64_t BytesWanted(const QuotaClaim& claim, const ListedLoad& entry) {
  return claim.part ? claim.bytes : std::max(claim.bytes, entry.bytes_sent);
}

// One write for a batch, and the answers that hold once it is applied.
struct Settlement {
  // A part's upload must be in `uploads`.
  void Grant(const QuotaClaim& claim, const ListedLoad& entry) {
    const uint64_t bytes = BytesWanted(claim, entry);
    if (claim.part) {
      AddToTally(*claim.part, *uploads.at(claim.load.upload).record.mutable_tally());
      AddPart(claim.load.upload, *claim.part, changes);
      AddEndOfLoad(entry.fence, changes);
    } else if (bytes != entry.bytes_sent || claim.must_write) {
      AddRenewal(entry, bytes, changes);
    }
  }

  [[nodiscard]] bool empty() const { return changes.puts.empty() && changes.deletes.empty(); }

  [[nodiscard]] MetaTransaction Write(const QuotaCount& count) const {
    MetaTransaction write = count.Guard(is_whole ? std::optional(usage) : std::nullopt);
    std::ranges::copy(changes.conditions, std::back_inserter(write.conditions));
    std::ranges::copy(changes.puts, std::back_inserter(write.puts));
    write.deletes = changes.deletes;
    for (const auto& [id, upload] : uploads) {
      write.conditions.push_back({keys::Of(keys::kDatasets, id), upload.revision});
      write.puts.push_back({keys::Of(keys::kDatasets, id), Encode(upload.record)});
      write.deletes.push_back(keys::Of(keys::kUploads, id));
    }
    return write;
  }

  Usage usage;           // At least the team's, after the write.
  bool is_whole = true;  // False if it has too many loads to end, and so leaves some.
  MetaTransaction changes;
  std::map<OwnerId, Upload> uploads;  // Those that gain parts.
  std::map<const QuotaClaim*, Error> refusals;
};

bool TakesParts(const Upload& upload) {
  return upload->state() == pb::DatasetRecord::UPLOADING && !upload->withheld();
}

// The records that the claims of one upload would change.
struct ClaimedUpload {
  std::vector<const QuotaClaim*> claims;
  std::optional<Upload> upload;
  std::map<Load, ListedLoad> entries;
};

Task<> AddEntry(Loads& loads, Load load, ClaimedUpload& claimed) {
  if (std::optional<ListedLoad> entry = co_await loads.Find(load))
    claimed.entries.emplace(load, std::move(*entry));
}

// It reads a bounded number of entries for each claim.
Task<> ReadClaimed(Host& host, MetaStore& meta, Loads& loads, ClaimedUpload& claimed) {
  const std::vector<const QuotaClaim*>& claims = claimed.claims;
  const OwnerId id = claims.front()->load.upload;
  claimed.upload = co_await ReadRecord<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets, id));
  if (!claimed.upload) co_return;
  if (claims.size() == 1 || claims.size() * kEntriesForACall < claimed.upload->record.parts()) {
    co_return co_await ForEach(host, claims.size(), kEntriesReadAtOnce, [&](size_t index) {
      return AddEntry(loads, claims[index]->load, claimed);
    });
  }
  for (const ListedLoad& entry : co_await ListLoads(meta, id))
    claimed.entries.emplace(entry.load, entry);
}

// Grants all the claims. None unless the count shows that they fit.
std::optional<Settlement> SettleByCount(const std::vector<ClaimedUpload>& uploads, Usage count) {
  Settlement settlement{.usage = count};
  for (const auto& [claims, upload, entries] : uploads) {
    for (const QuotaClaim* claim : claims) {
      const auto found = entries.find(claim->load);
      if (found == entries.end() || !upload || !TakesParts(*upload)) return std::nullopt;
      const ListedLoad& entry = found->second;
      settlement.usage.stored_bytes += claim->bytes - std::min(claim->bytes, entry.bytes_sent);
      if (settlement.usage.stored_bytes > claim->team.stored_bytes_max()) return std::nullopt;
      if (claim->part) settlement.uploads.try_emplace(claim->load.upload, *upload);
      settlement.Grant(*claim, entry);
    }
  }
  return settlement;
}

std::vector<ClaimedUpload> GroupByUpload(const Batch& batch) {
  std::map<OwnerId, size_t> indexes;
  std::vector<ClaimedUpload> uploads;
  for (const std::shared_ptr<QuotaClaim>& claim : batch) {
    const auto [index, is_new] = indexes.try_emplace(claim->load.upload, uploads.size());
    if (is_new) uploads.emplace_back();
    uploads[index->second].claims.push_back(claim.get());
  }
  return uploads;
}

// Takes the claim of a listed load, unless that is for a part which cannot be recorded.
const QuotaClaim* TakeClaim(std::map<Load, const QuotaClaim*>& claims, Load load,
                            const Account& account) {
  const auto found = claims.find(load);
  if (found == claims.end()) return nullptr;
  if (found->second->part && !(account.Counts(load) && TakesParts(account.uploads.at(load.upload))))
    return nullptr;
  return claims.extract(found).mapped();
}

Demand DemandOf(const ListedLoad& entry, const QuotaClaim* claim, const Account& account) {
  const uint64_t bytes = claim == nullptr ? entry.bytes_sent : BytesWanted(*claim, entry);
  return {.load = entry.load,
          .upload_created = account.uploads.at(entry.load.upload)->created(),
          .bytes = account.Counts(entry.load) ? bytes : 0,
          .seals = claim != nullptr && claim->part};
}

Settlement SettleByAccount(const Batch& batch, const Account& account) {
  const pb::TeamRecord& team = batch.front()->team;
  std::map<Load, const QuotaClaim*> unmatched;
  for (const std::shared_ptr<QuotaClaim>& claim : batch) unmatched[claim->load] = claim.get();

  std::vector<const QuotaClaim*> claims;  // These two are in the order of the account's loads.
  std::vector<Demand> demands;
  for (const ListedLoad& entry : account.loads) {
    claims.push_back(TakeClaim(unmatched, entry.load, account));
    demands.push_back(DemandOf(entry, claims.back(), account));
  }
  const uint64_t quota_bytes = team.stored_bytes_max();
  const Division division =
      DivideRoom(quota_bytes - std::min(quota_bytes, account.settled.stored_bytes), demands);

  Settlement settlement{.usage = account.settled};
  settlement.usage.loading_bytes = division.loading_bytes;
  settlement.usage.stored_bytes += division.sealed_bytes + division.loading_bytes;
  size_t ended = 0;
  for (size_t index = 0; index < demands.size(); ++index) {
    const QuotaClaim* const claim = claims[index];
    const ListedLoad& entry = account.loads[index];
    if (division.fits[index]) {
      if (claim == nullptr) continue;
      if (claim->part) settlement.uploads.insert(*account.uploads.find(entry.load.upload));
      settlement.Grant(*claim, entry);
    } else if (claim != nullptr) {
      AddEndOfLoad(entry.fence, settlement.changes);
      settlement.refusals.emplace(claim, QuotaPassed(team, settlement.usage, demands[index].bytes));
    } else if (++ended <= kLoadsEndedMax) {
      settlement.changes.deletes.push_back(entry.fence.key);
    } else {
      settlement.is_whole = false;
    }
  }
  // If the quota is why a load was ended before, its refusal says more.
  for (const auto& [load, claim] : unmatched) {
    const bool lacks_room = claim->bytes > 0 && account.Counts(load) &&
                            settlement.usage.stored_bytes + claim->bytes > quota_bytes;
    settlement.refusals.emplace(
        claim, lacks_room ? QuotaPassed(team, settlement.usage, claim->bytes) : LoadEnded());
  }
  return settlement;
}

// None if its write has failed. `failed_at` is then the revision of the count that it began from.
// If that is still the same, some other record was the cause, and only the account can tell which.
Task<std::optional<Settlement>> TryToSettle(Host& host, MetaStore& meta, Accounts& accounts,
                                            Loads& loads, const Batch& batch,
                                            std::optional<int64_t>& failed_at) {
  const std::string& team = batch.front()->team.name();
  QuotaCount count = co_await QuotaCount::Read(host, meta, team);
  const std::optional<Usage> counted = count.usage();
  std::optional<Settlement> settlement;
  if (std::exchange(failed_at, std::nullopt) != count.revision() && counted) {
    std::vector<ClaimedUpload> uploads = GroupByUpload(batch);
    co_await ForEach(host, uploads.size(), kUploadsReadAtOnce,
                     [&](size_t index) { return ReadClaimed(host, meta, loads, uploads[index]); });
    settlement = SettleByCount(uploads, *counted);
  }
  if (!settlement) {
    settlement = SettleByAccount(batch, co_await accounts.Read(team));
    count.NoteRecount();
  }
  // A recount is written even if nothing else is, so that it serves the next batches.
  if (settlement->empty() && counted) co_return settlement;
  if (co_await meta.Commit(settlement->Write(count))) co_return settlement;
  failed_at = count.revision();
  co_return std::nullopt;
}

Result<uint64_t> AnswerTo(const QuotaClaim& claim, const Settlement& settlement) {
  const auto refusal = settlement.refusals.find(&claim);
  if (refusal != settlement.refusals.end()) return Result<uint64_t>(refusal->second);
  const uint64_t quota_bytes = claim.team.stored_bytes_max();
  return Result<uint64_t>(quota_bytes - std::min(quota_bytes, settlement.usage.stored_bytes));
}

}  // namespace

Task<uint64_t> Reservations::Reserve(pb::TeamRecord team, Load load, uint64_t bytes) {
  const auto claim = std::make_shared<QuotaClaim>(std::move(team), load, bytes);
  claim->bytes = std::min(bytes, kLoadedBytesMax);
  claim->must_write = loads_->IsRenewalDue(load);
  const uint64_t spare_bytes = co_await Await(claim);
  if (claim->must_write) loads_->NoteRenewed(load);
  co_return spare_bytes;
}

Task<> Reservations::Convert(pb::TeamRecord team, Load load, pb::PartRecord part) {
  const auto claim =
      std::make_shared<QuotaClaim>(std::move(team), load, StoredBytes(part.contents()));
  claim->part = std::move(part);
  co_await Await(claim);
}

Task<uint64_t> Reservations::Await(std::shared_ptr<QuotaClaim> claim) {
  const auto [line, is_new] = lines_.try_emplace(claim->team.name());
  line->second.push_back(claim);
  if (is_new) servers_.Spawn(Serve(line->first));
  while (!claim->answer) co_await claim->answered.Wait();
  co_return claim->answer->value();
}

// This is a task of its own, so that a caller that gives up wastes no work for the others.
Task<> Reservations::Serve(std::string team) {
  std::deque<std::weak_ptr<QuotaClaim>>& line = lines_.at(team);
  for (std::optional<int64_t> failed_at;;) {
    const Batch batch = TakeBatch(line);
    if (batch.empty()) break;
    auto tried = co_await Try(TryToSettle(*host_, *meta_, *accounts_, *loads_, batch, failed_at));
    if (tried.ok() && !tried.value()) {
      line.insert(line.begin(), batch.begin(), batch.end());
      continue;
    }
    for (const std::shared_ptr<QuotaClaim>& claim : batch) {
      claim->answer.emplace(tried.ok() ? AnswerTo(*claim, *tried.value())
                                       : Result<uint64_t>(tried.error()));
      claim->answered.NotifyAll();
    }
  }
  lines_.erase(team);
}

}  // namespace eshuf
