#include "cluster/coordinator/catalog/datasets.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "cluster/coordinator/catalog/accounts.h"
#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/record_table.h"
#include "cluster/coordinator/catalog/withheld.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Record = pb::DatasetRecord;

constexpr size_t kRecalledMax = 256;

// All teams' records are often listed together, so none may be long.
constexpr size_t kHeaderInRecordBytesMax = 8 * kKiB;

void ForgetOld(auto& times, Instant now) {
  std::erase_if(times, [now](const auto& time) { return now - time.second > kUploadWritePeriod; });
}

std::string WithTeam(const Principal& caller, const std::string& name) {
  return name.find('/') == std::string::npos ? caller.team.name() + '/' + name : name;
}

std::string RecordKey(OwnerId id) { return keys::Of(keys::kDatasets, id); }
std::string PartKey(OwnerId id, uint64_t index) { return keys::Of(keys::kParts, id, index); }
std::string NameKey(const Record& record) {
  return keys::Of(keys::kNames, record.team(), record.name());
}

void AddReplacement(StoredDataset dataset, MetaTransaction& transaction) {
  if (dataset->contents().format().header().size() > kHeaderInRecordBytesMax) {
    std::string& header = *dataset.record.mutable_contents()->mutable_format()->mutable_header();
    transaction.puts.push_back(
        {keys::Of(keys::kHeaders, dataset->id()), std::exchange(header, "")});
    dataset.record.set_header_apart(true);
  }
  transaction.conditions.push_back({RecordKey(OwnerId(dataset->id())), dataset.revision});
  transaction.puts.push_back({RecordKey(OwnerId(dataset->id())), Encode(dataset.record)});
}

}  // namespace

Event DatasetEvent(Actor by, const Record& dataset, std::string_view verb, std::string_view why) {
  return {.by = std::move(by),
          .team = dataset.team(),
          .action = fmt::format("dataset.{}", verb),
          .subject = dataset.name(),
          .detail = fmt::format("{}{}id {}", why, why.empty() ? "" : "; ", IdText(dataset.id()))};
}

Task<std::optional<StoredDataset>> Datasets::Named(std::string team, std::string name) {
  const std::optional<MetaEntry> id = co_await meta_->Get(keys::Of(keys::kNames, team, name));
  if (!id) co_return std::nullopt;
  auto dataset = co_await ReadRecord<Record>(*meta_, RecordKey(OwnerId(StoredId(id->value))));
  if (dataset && dataset->record.state() == Record::REMOVED) co_return std::nullopt;
  co_return dataset;
}

Task<StoredDataset> Datasets::OpenUpload(std::string team, std::string name, uint32_t parts,
                                         uint64_t incarnation, MetaTransaction fence) {
  CheckName("dataset", name);
  if (parts == 0 || parts > kPartsMax) {
    throw Error(ErrorKind::kInvalid, "a dataset has 1 to {} parts, not {}", kPartsMax, parts);
  }
  Record record;
  record.set_team(team);
  record.set_name(name);
  record.set_parts(parts);
  record.set_created(host_->UnixSeconds());
  const auto begin = [&record, &fence, incarnation](OwnerId id) {
    record.set_id(id);
    MetaTransaction transaction = fence;
    transaction.conditions.push_back({NameKey(record), 0});
    transaction.puts = {{NameKey(record), IdText(id)},
                        {RecordKey(id), Encode(record)},
                        {keys::Of(keys::kUploads, id), IdText(incarnation)}};
    return transaction;
  };
  for (;;) {
    const Instant looked = host_->Now();
    if (const std::optional<StoredDataset> found = co_await Named(team, name)) {
      RequireNotWithheld(found->record);
      if (found->record.parts() != parts) {
        throw Error(ErrorKind::kConflict,
                    "dataset {0} already exists, in {1} part(s) and not {2}; to begin again, run "
                    "`eshuf dataset rm {0}`",
                    name, found->record.parts(), parts);
      }
      if (incarnation != 0 && !co_await TakeOver(OwnerId(found->record.id()), incarnation, fence))
        continue;
      co_await KeepAlive(OwnerId(found->record.id()));
      co_return *found;
    }
    const Semaphore::Permit turn = co_await beginning_.Acquire();
    ForgetOld(begun_lately_, host_->Now());
    const auto tried = begun_lately_.find(NameKey(record));
    if (tried != begun_lately_.end() && tried->second > looked) continue;
    const std::optional<int64_t> revision = co_await owners_->Create(begin);
    begun_lately_[NameKey(record)] = host_->Now();
    if (revision) co_return StoredDataset{record, *revision};
  }
}

// False if the upload changed meanwhile, or is gone.
Task<bool> Datasets::TakeOver(OwnerId id, uint64_t incarnation, MetaTransaction fence) {
  const std::optional<MetaEntry> sign = co_await meta_->Get(keys::Of(keys::kUploads, id));
  if (!sign) co_return (co_await Try(GetUpload(id))).ok();
  fence.conditions.push_back({sign->key, sign->revision});
  fence.puts.push_back({sign->key, IdText(incarnation)});
  co_return (co_await meta_->Commit(std::move(fence))).has_value();
}

Task<StoredDataset> Datasets::GetUpload(OwnerId id) {
  const auto upload = co_await ReadRecord<Record>(*meta_, RecordKey(id));
  if (!upload || upload->record.state() == Record::REMOVED) {
    throw Error(ErrorKind::kNotFound, "the upload was removed, or abandoned after {} s of silence",
                Seconds(kUploadIdleMax));
  }
  co_return *upload;
}

Task<std::string> Datasets::FirstDictionary(OwnerId id, std::string proposed) {
  const std::string key = keys::Of(keys::kDictionaries, id);
  while (true) {
    if (std::optional<MetaEntry> first = co_await meta_->Get(key))
      co_return std::move(first->value);
    const StoredDataset upload = co_await GetUpload(id);
    if (upload->state() == Record::READY) co_return proposed;
    MetaTransaction put{.conditions = {{key, 0}, {RecordKey(id), upload.revision}},
                        .puts = {{key, proposed}}};
    if (co_await meta_->Commit(std::move(put))) co_return proposed;
  }
}

Task<> Datasets::KeepAlive(OwnerId id) {
  const std::string key = keys::Of(keys::kUploads, id);
  ForgetOld(kept_alive_lately_, host_->Now());
  if (kept_alive_lately_.try_emplace(id, host_->Now()).second) {
    if (const std::optional<MetaEntry> sign = co_await meta_->Get(key)) {
      co_await meta_->Commit({.conditions = {{key, sign->revision}}, .puts = {{key, sign->value}}});
    }
  }
  co_await GetUpload(id);
}

// Throws if the upload cannot have it.
Task<bool> Datasets::HasPart(const StoredDataset& upload, const pb::PartRecord& part) {
  if (part.index() >= upload->parts()) {
    throw Error(ErrorKind::kInvalid, "dataset {} has no part {}: they are numbered 0 to {}",
                upload->name(), part.index(), upload->parts() - 1);
  }
  const std::optional<pb::PartRecord> first = co_await Part(OwnerId(upload->id()), part.index());
  if (first && first->fingerprint() != part.fingerprint()) {
    throw Error(ErrorKind::kConflict,
                "dataset {} already exists with different records{}; a dataset never changes",
                upload->name(),
                upload->parts() == 1 ? "" : fmt::format(" in part {}", part.index()));
  }
  co_return first.has_value();
}

Task<> Datasets::RequireUnchanged(const std::optional<LoadFence>& fence) {
  if (!fence) co_return;
  const std::optional<MetaEntry> load = co_await meta_->Get(fence->key);
  if (!load || load->revision != fence->revision) {
    throw Error(ErrorKind::kUnavailable, "the load was renewed or given up meanwhile");
  }
}

Task<> Datasets::RecordPart(OwnerId id, pb::PartRecord part, pb::TeamRecord team,
                            std::optional<Load> load) {
  // A refusal stands only if the part is still missing: another sending may have recorded it.
  for (std::optional<Error> refusal;;) {
    const StoredDataset upload = co_await GetUpload(id);
    RequireNotWithheld(upload.record);
    if (co_await HasPart(upload, part)) co_return;
    if (refusal) {
      const bool ends_upload = refusal->kind() == ErrorKind::kExhausted && upload->parts() == 1;
      if (ends_upload && !co_await Remove(upload)) continue;
      throw Error(*refusal);
    }
    Result<bool> recorded = co_await Try(TryToRecord(upload, part, team, load));
    if (recorded.Is(ErrorKind::kExhausted) || recorded.Is(ErrorKind::kNotFound)) {
      refusal = recorded.error();
    } else if (recorded.value()) {
      co_return;
    }
  }
}

// False if the upload, the part or the load has changed meanwhile.
Task<bool> Datasets::TryToRecord(const StoredDataset& upload, const pb::PartRecord& part,
                                 const pb::TeamRecord& team, std::optional<Load> load) {
  if (team.stored_bytes_max() != 0) {
    CHECK(load.has_value());
    co_await reservations_->Convert(team, *load, part);
    co_return true;
  }
  const OwnerId id(upload->id());
  MetaTransaction transaction{.conditions = {{RecordKey(id), upload.revision}},
                              .deletes = {keys::Of(keys::kUploads, id)}};
  // The team may have been given a quota since this request came. Its count lacks the part.
  transaction.deletes.push_back(keys::Of(keys::kQuotas, upload->team()));
  AddPart(id, part, transaction);
  if (load) AddEndOfLoad(co_await loads_->Fence(*load), transaction);
  co_return (co_await meta_->Commit(std::move(transaction))).has_value();
}

Task<StoredDataset> Datasets::Seal(OwnerId id, pb::DatasetContents contents,
                                   std::optional<LoadFence> fence, MetaTransaction note) {
  for (;;) {
    StoredDataset upload = co_await GetUpload(id);
    RequireNotWithheld(upload.record);
    if (upload->state() == Record::READY) co_return upload;
    co_await RequireUnchanged(fence);
    if (contents.in_place()) {
      contents.set_bytes_not_in_place((co_await TallyParts(*meta_, upload.record)).stored_bytes());
    }
    MetaTransaction transaction = note;
    if (fence) AddEndOfLoad(*fence, transaction);
    upload.record.set_state(Record::READY);
    *upload.record.mutable_contents() = contents;
    AddReplacement(upload, transaction);
    transaction.deletes.push_back(keys::Of(keys::kUploads, id));
    transaction.deletes.push_back(keys::Of(keys::kDictionaries, id));
    if (const std::optional<int64_t> revision = co_await meta_->Commit(std::move(transaction))) {
      co_return StoredDataset{std::move(upload.record), *revision};
    }
  }
}

Task<std::vector<pb::PartRecord>> Datasets::Parts(OwnerId id) {
  auto stored = co_await ListRecords<pb::PartRecord>(*meta_, keys::Under(keys::kParts, id));
  std::vector<pb::PartRecord> parts;
  parts.reserve(stored.size());
  for (auto& part : stored) parts.push_back(std::move(part.record));
  co_return parts;
}

Task<std::optional<pb::PartRecord>> Datasets::Part(OwnerId id, uint32_t index) {
  const auto part = co_await ReadRecord<pb::PartRecord>(*meta_, PartKey(id, index));
  co_return part ? std::optional(part->record) : std::nullopt;
}

Task<std::optional<pb::PartRecord>> Datasets::AnyPart(OwnerId id) {
  const MetaGlimpse parts = co_await meta_->Glimpse(keys::Under(keys::kParts, id));
  if (!parts.first) co_return std::nullopt;
  co_return Decode<pb::PartRecord>(*parts.first).record;
}

Task<uint64_t> Datasets::CountParts(OwnerId id) {
  co_return (co_await meta_->Glimpse(keys::Under(keys::kParts, id))).count;
}

Task<> Datasets::Abandon(OwnerId id, uint64_t incarnation) {
  const std::optional<MetaEntry> sign = co_await meta_->Get(keys::Of(keys::kUploads, id));
  const auto upload = co_await ReadRecord<Record>(*meta_, RecordKey(id));
  if (!sign || !upload || (incarnation != 0 && sign->value != IdText(incarnation))) co_return;
  co_await Unname(*upload, {.conditions = {{sign->key, sign->revision}}});
}

Task<> Datasets::Keep(OwnerId id) {
  co_await meta_->Commit({.deletes = {keys::Of(keys::kUploads, id)}});
}

Task<StoredDataset> Datasets::Get(OwnerId id) {
  const auto dataset = co_await ReadRecord<Record>(*meta_, RecordKey(id));
  if (!dataset) throw Error(ErrorKind::kNotFound, "no dataset with the id {}", IdText(id));
  co_return *dataset;
}

Task<> Datasets::AddHeader(Record& dataset) {
  if (!dataset.header_apart()) co_return;
  std::optional<MetaEntry> header = co_await meta_->Get(keys::Of(keys::kHeaders, dataset.id()));
  if (!header) throw Error(ErrorKind::kNotFound, "dataset {} was removed", dataset.name());
  dataset.mutable_contents()->mutable_format()->set_header(std::move(header->value));
}

Task<StoredDataset> Datasets::Find(const Principal& caller, std::string name) {
  const std::string full_name = WithTeam(caller, name);
  const std::string team = full_name.substr(0, full_name.find('/'));
  const std::string own_name = full_name.substr(team.size() + 1);
  CheckName("team", team);
  CheckName("dataset", own_name);
  const std::optional<StoredDataset> dataset = co_await Named(team, own_name);
  found_.erase(full_name);
  if (!dataset) co_await RequireNoRestore(*meta_);
  if (!dataset || !caller.Sees(dataset->record)) {
    throw Error(ErrorKind::kNotFound, "no dataset named {}", name);
  }
  if (found_.size() == kRecalledMax) found_.clear();
  if (dataset->record.state() == Record::READY && !dataset->record.header_apart() &&
      !dataset->record.withheld()) {
    found_.emplace(full_name, *dataset);
  }
  co_return *dataset;
}

std::optional<StoredDataset> Datasets::Recall(const Principal& caller,
                                              const std::string& name) const {
  const auto found = found_.find(WithTeam(caller, name));
  if (found == found_.end() || !caller.Sees(found->second.record)) return std::nullopt;
  return found->second;
}

Task<std::vector<StoredDataset>> Datasets::List(const Principal& caller) {
  auto datasets = co_await ListRecords<Record>(*meta_, keys::Of(keys::kDatasets));
  std::erase_if(datasets, [&](const StoredDataset& dataset) {
    return dataset->state() == Record::REMOVED || !caller.Sees(dataset.record);
  });
  std::ranges::sort(datasets, {}, [](const StoredDataset& one) { return NameKey(one.record); });
  co_return datasets;
}

Task<bool> Datasets::Replace(StoredDataset changed, MetaTransaction note) {
  AddReplacement(changed, note);
  co_return (co_await meta_->Commit(std::move(note))).has_value();
}

Task<bool> Datasets::Remove(StoredDataset dataset, MetaTransaction note) {
  co_await NoteRemoval(*meta_, dataset.record, note);
  co_return co_await Unname(std::move(dataset), std::move(note));
}

Task<bool> Datasets::Unname(StoredDataset dataset, MetaTransaction transaction) {
  dataset.record.set_state(Record::REMOVED);
  std::ranges::move(SetGrants(dataset.record, {}, 0).puts, std::back_inserter(transaction.puts));
  AddReplacement(dataset, transaction);
  transaction.puts.push_back({keys::Of(keys::kRemoved, dataset->id()), ""});
  transaction.deletes = {NameKey(dataset.record), keys::Of(keys::kUploads, dataset->id()),
                         keys::Of(keys::kDictionaries, dataset->id())};
  if (!co_await meta_->Commit(std::move(transaction))) co_return false;
  std::ignore =
      co_await Try(Release(OwnerId(dataset->id())));  // If this fails, the janitor does it.
  co_return true;
}

// A job is created only if its datasets have not changed since they were READY, so a removed
// dataset gains no uses.
Task<> Datasets::Release(OwnerId id) {
  const auto dataset = co_await ReadRecord<Record>(*meta_, RecordKey(id));
  if (!dataset || dataset->record.state() != Record::REMOVED) co_return;
  if ((co_await meta_->Glimpse(keys::Under(keys::kUses, id))).count > 0) co_return;
  MetaListing parts = co_await meta_->List(keys::Under(keys::kParts, id), 0);
  co_await DeleteEntries(*meta_, std::move(parts.entries));
  MetaTransaction transaction{
      .conditions = {{RecordKey(id), dataset->revision}},
      .deletes = {keys::Of(keys::kRemoved, id), keys::Of(keys::kHeaders, id)}};
  AddDeletion(RecordKey(id), id, transaction);
  Owners::Finish(id, transaction);
  co_await meta_->Commit(std::move(transaction));
}

}  // namespace eshuf
