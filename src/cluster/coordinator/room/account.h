// Converts between the catalog's records, the stored pb::RoomAccount, and the figures of room.
#pragma once

#include <cstdint>
#include <map>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/room/account.pb.h"
#include "cluster/coordinator/room/headroom.h"

namespace eshuf {

inline constexpr const char* kRoomAccountKey = "healing/room";

// What the records of a JobRecord or of DatasetContents take as they are stored and shuffled.
uint64_t BytesAsStored(const auto& records) {
  return records.coded_bytes() != 0 ? records.coded_bytes() : records.bytes();
}

// Of one copy, and at most. The job's runs take no more.
uint64_t EpochDiskBytes(const pb::JobRecord& job);
uint64_t DatasetDiskBytes(const pb::DatasetContents& contents);

// The datasets that are caches.
struct Caches {
  struct Cache {
    uint64_t bytes = 0;
    int64_t revision = 0;
  };

  static Task<Caches> Read(Catalog& catalog);

  // The size of those that the job's whole record names.
  [[nodiscard]] uint64_t BytesUsedBy(const pb::JobRecord& job) const;

  std::map<uint64_t, Cache> by_id;
  int64_t revision = 0;  // Of the latest change to any dataset.
};

void StoreIn(pb::RoomAccount& account, const ExposedData& data);
ExposedData ExposedDataOf(const pb::RoomAccount& account);

}  // namespace eshuf
