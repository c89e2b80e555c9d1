// Whether records that are shuffled only once are worth compressing as they are loaded. Links play
// no part, since frames are compressed on the wire wherever cores are idle.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/client/api_client.h"
#include "records/input/input.h"
#include "runtime/base/task.h"

namespace eshuf {

// As GET /v1/capacity tells it.
struct DiskCapacity {
  uint64_t free_bytes = 0;
  std::optional<uint64_t> bytes_per_core_second;  // No value for disks in memory.
};

Task<DiskCapacity> FetchDiskCapacity(ApiClient& api);

bool IsNamedAsCompressed(const pb::InputFile& file);

// What the records of these files are unlikely to exceed, once they are decompressed.
uint64_t RecordBytesLikelyMax(const Inputs& inputs);

// How many bytes of records may stay plain, and still leave room for their epoch.
uint64_t PlainBytesMax(const DiskCapacity& disks);

// Before a load of so many bytes of records.
bool CodingPaysForOneEpoch(const DiskCapacity& disks, uint64_t record_bytes);

// After the load, for an epoch of so many bytes that are not coded.
bool HasRoomForEpoch(const DiskCapacity& disks, uint64_t epoch_bytes);

}  // namespace eshuf
