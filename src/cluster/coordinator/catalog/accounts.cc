#include "cluster/coordinator/catalog/accounts.h"

#include <algorithm>
#include <optional>

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Adds up what teams store: first their datasets, and then their jobs.
class AccountSum {
 public:
  void Add(const Stored<pb::DatasetRecord>& dataset) {
    if (dataset->state() == pb::DatasetRecord::REMOVED) {
      removed_[dataset->id()] = StoredBytes(dataset->contents());
    } else if (dataset->state() == pb::DatasetRecord::UPLOADING) {
      accounts_[dataset->team()].uploads.emplace(dataset->id(), dataset);
    } else {
      accounts_[dataset->team()].settled.stored_bytes += StoredBytes(dataset->contents());
    }
  }

  void Add(const pb::JobRecord& job) {
    Usage& usage = accounts_[job.team()].settled;
    if (IsActive(job)) ++usage.jobs;
    if (IsAborted(job)) return;
    usage.stored_bytes += job.bytes();
    for (const pb::JobRecord::Input& input : job.datasets()) {
      if (removed_.contains(input.id()) && kept_.emplace(job.team(), input.id()).second) {
        usage.stored_bytes += removed_[input.id()];
      }
    }
  }

  std::map<std::string, Account>& accounts() { return accounts_; }

 private:
  std::map<std::string, Account> accounts_;
  std::map<uint64_t, uint64_t> removed_;  // By id: the bytes of those that only jobs keep.
  std::set<std::pair<std::string, uint64_t>> kept_;  // Team and dataset.
};

struct OpenUpload {
  pb::DatasetRecord* record;
  Account* account;
  std::set<uint32_t> parts_loading{};
};

Task<> AddRecordedParts(MetaStore& meta, OpenUpload& upload) {
  *upload.record->mutable_tally() = co_await TallyParts(meta, *upload.record);
  upload.account->settled.stored_bytes += upload.record->tally().stored_bytes();
}

Task<> FindRecorded(MetaStore& meta, const OpenUpload& upload) {
  const OwnerId id(upload.record->id());
  if (upload.record->tally().parts() == 0) co_return;
  if (upload.parts_loading.size() * kEntriesForACall > upload.record->tally().parts()) {
    const MetaListing parts = co_await meta.List(keys::Under(keys::kParts, id), 0);
    for (const MetaEntry& part : parts.entries) {
      upload.account->recorded.emplace(id, StoredId(part.key));
    }
    co_return;
  }
  for (const uint32_t part : upload.parts_loading) {
    if (co_await meta.Get(keys::Of(keys::kParts, id, uint64_t{part})))
      upload.account->recorded.emplace(id, part);
  }
}

}  // namespace

uint64_t StoredBytes(const pb::DatasetContents& contents) {
  return contents.in_place() ? contents.bytes_not_in_place() : contents.bytes();
}

void AddToTally(const pb::PartRecord& part, pb::PartTally& tally) {
  tally.set_parts(tally.parts() + 1);
  tally.set_stored_bytes(tally.stored_bytes() + StoredBytes(part.contents()));
}

void AddPart(OwnerId upload, const pb::PartRecord& part, MetaTransaction& transaction) {
  const std::string key = keys::Of(keys::kParts, upload, uint64_t{part.index()});
  transaction.conditions.push_back({key, 0});
  transaction.puts.push_back({key, Encode(part)});
}

// An upload only gains parts, so a tally of as many parts is one of the same parts.
Task<pb::PartTally> TallyParts(MetaStore& meta, pb::DatasetRecord upload) {
  const std::string prefix = keys::Under(keys::kParts, upload.id());
  if ((co_await meta.Glimpse(prefix)).count == upload.tally().parts()) co_return upload.tally();
  const auto parts = co_await ListRecords<pb::PartRecord>(meta, prefix);
  pb::PartTally tally;
  for (const auto& part : parts) AddToTally(part.record, tally);
  co_return tally;
}

Usage Account::Total() const {
  std::map<std::pair<OwnerId, uint32_t>, uint64_t> largest;
  for (const ListedLoad& listed : loads) {
    if (!Counts(listed.load)) continue;
    uint64_t& bytes = largest[{listed.load.upload, listed.load.part}];
    bytes = std::max(bytes, listed.bytes_sent);
  }
  Usage usage = settled;
  for (const auto& [part, bytes] : largest) {
    usage.loading_bytes = std::min(usage.loading_bytes + bytes, kLoadedBytesMax);
  }
  usage.stored_bytes += usage.loading_bytes;
  return usage;
}

Accounts::Accounts(RunQueue& queue, MetaStore& meta)
    : queue_(&queue), meta_(&meta), datasets_(meta, keys::kDatasets) {}

Task<Account> Accounts::Read(std::string team) {
  AccountSum sum;
  for (const auto& [key, dataset] : *co_await datasets_.Read()) {
    if (dataset->team() == team || dataset->state() == pb::DatasetRecord::REMOVED) sum.Add(dataset);
  }
  const auto jobs = co_await ListRecords<pb::JobRecord>(*meta_, keys::Under(keys::kJobs, team));
  for (const auto& job : jobs) sum.Add(job.record);
  co_await AddUploads(sum.accounts());
  co_return std::move(sum.accounts()[team]);
}

Task<std::map<std::string, Usage>> Accounts::MeasureAll(RecordTable<pb::JobRecord>& jobs) {
  AccountSum sum;
  for (const auto& [key, dataset] : *co_await datasets_.Read()) sum.Add(dataset);
  for (const auto& [key, job] : *co_await jobs.Read()) sum.Add(job.record);
  co_await AddUploads(sum.accounts());
  std::map<std::string, Usage> usages;
  for (const auto& [team, account] : sum.accounts()) usages[team] = account.Total();
  co_return usages;
}

// Parts are counted before loads, since the write that records a part ends its load.
Task<> Accounts::AddUploads(std::map<std::string, Account>& accounts) {
  std::vector<OpenUpload> uploads;
  std::map<OwnerId, size_t> indexes;
  for (auto& [team, account] : accounts) {
    for (auto& [id, upload] : account.uploads) {
      indexes[id] = uploads.size();
      uploads.push_back({.record = &upload.record, .account = &account});
    }
  }
  if (uploads.empty()) co_return;
  co_await ForEach(*queue_, uploads.size(), kUploadsReadAtOnce,
                   [&](size_t index) { return AddRecordedParts(*meta_, uploads[index]); });
  std::optional<OwnerId> only;
  if (uploads.size() == 1) only = indexes.begin()->first;
  for (ListedLoad& listed : co_await ListLoads(*meta_, only)) {
    const auto found = indexes.find(listed.load.upload);
    if (found == indexes.end()) continue;
    uploads[found->second].parts_loading.insert(listed.load.part);
    uploads[found->second].account->loads.push_back(std::move(listed));
  }
  co_await ForEach(*queue_, uploads.size(), kUploadsReadAtOnce,
                   [&](size_t index) { return FindRecorded(*meta_, uploads[index]); });
}

}  // namespace eshuf
