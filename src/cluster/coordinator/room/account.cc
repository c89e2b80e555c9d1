#include "cluster/coordinator/room/account.h"

#include <algorithm>
#include <utility>

namespace eshuf {
namespace {

// In a run, a record's number and size are kept beside it.
constexpr uint64_t kRunBytesForEachRecord = 8;

// In a block, its size is.
constexpr uint64_t kBlockBytesForEachRecord = 4;

using StoredTable = google::protobuf::RepeatedPtrField<pb::RoomAccount::Holders>;

void Store(const Exposure& exposure, StoredTable& table) {
  for (const auto& [holders, bytes] : exposure.table()) {
    pb::RoomAccount::Holders& entry = *table.Add();
    entry.set_kind(static_cast<uint32_t>(holders.kind));
    for (const DomainId id : holders.domains) {
      if (id != 0) entry.add_domains(id);
    }
    entry.set_bytes(bytes);
  }
}

Exposure Restore(const StoredTable& stored) {
  Exposure::Table table;
  for (const pb::RoomAccount::Holders& entry : stored) {
    HolderSet holders{.kind = static_cast<Domain>(entry.kind())};
    std::ranges::partial_sort_copy(entry.domains(), holders.domains, std::greater());
    table[holders] += entry.bytes();
  }
  return Exposure(std::move(table));
}

}  // namespace

uint64_t EpochDiskBytes(const pb::JobRecord& job) {
  return BytesAsStored(job) + (job.records() * kRunBytesForEachRecord);
}

uint64_t DatasetDiskBytes(const pb::DatasetContents& contents) {
  if (contents.in_place()) return 0;
  return BytesAsStored(contents) + (contents.records() * kBlockBytesForEachRecord);
}

Task<Caches> Caches::Read(Catalog& catalog) {
  Caches caches;
  for (const auto& [key, dataset] : *co_await catalog.all_datasets.Read()) {
    caches.revision = std::max(caches.revision, dataset.revision);
    if (!dataset->contents().cached()) continue;
    caches.by_id[dataset->id()] = {.bytes = DatasetDiskBytes(dataset->contents()),
                                   .revision = dataset.revision};
  }
  co_return caches;
}

uint64_t Caches::BytesUsedBy(const pb::JobRecord& job) const {
  uint64_t bytes = 0;
  for (const pb::JobRecord::Input& input : job.datasets()) {
    if (const auto cache = by_id.find(input.id()); cache != by_id.end())
      bytes += cache->second.bytes;
  }
  return bytes;
}

void StoreIn(pb::RoomAccount& account, const ExposedData& data) {
  Store(data.needed, *account.mutable_needed());
  Store(data.idle_caches, *account.mutable_idle_caches());
  Store(data.irreplaceable, *account.mutable_irreplaceable());
  account.set_largest_epoch_bytes(data.largest_epoch_bytes);
}

ExposedData ExposedDataOf(const pb::RoomAccount& account) {
  return {.needed = Restore(account.needed()),
          .idle_caches = Restore(account.idle_caches()),
          .irreplaceable = Restore(account.irreplaceable()),
          .largest_epoch_bytes = account.largest_epoch_bytes()};
}

}  // namespace eshuf
