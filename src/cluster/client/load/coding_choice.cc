#include "cluster/client/load/coding_choice.h"

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "records/format/file_names.h"
#include "records/format/parquet_header.h"

namespace eshuf {
namespace {

// Twice what text usually has.
constexpr uint64_t kExpansionLikelyMax = 8;

// A job needs room for its epoch, and at worst as much for its runs.
constexpr uint64_t kRoomForEachEpochByte = 2;

// Coding costs about 8 CPU-seconds for a GB of text, and saves 60% of the two writes and two reads
// that each byte gets. See journal/one-command.md.
constexpr uint64_t kDiskBytesPerCoreSecondMin = 150'000'000;

}  // namespace

Task<DiskCapacity> FetchDiskCapacity(ApiClient& api) {
  const nlohmann::json answer = co_await api.Get("/v1/capacity");
  DiskCapacity disks{.free_bytes = answer.at("disk_free_bytes")};
  if (const nlohmann::json& speed = answer.at("disk_bytes_per_core_second"); !speed.is_null())
    disks.bytes_per_core_second = speed.get<uint64_t>();
  co_return disks;
}

bool IsNamedAsCompressed(const pb::InputFile& file) {
  return !boost::iends_with(file.path(), DecodedName(file.path()));
}

uint64_t RecordBytesLikelyMax(const Inputs& inputs) {
  uint64_t bytes = 0;
  for (const pb::InputFile& file : inputs.files) {
    const bool expands = IsParquet(inputs.format) || IsNamedAsCompressed(file);
    bytes += file.size() * (expands ? kExpansionLikelyMax : 1);
  }
  return bytes;
}

uint64_t PlainBytesMax(const DiskCapacity& disks) {
  return disks.free_bytes / (1 + kRoomForEachEpochByte);
}

bool CodingPaysForOneEpoch(const DiskCapacity& disks, uint64_t record_bytes) {
  return PlainBytesMax(disks) < record_bytes ||
         disks.bytes_per_core_second.value_or(UINT64_MAX) < kDiskBytesPerCoreSecondMin;
}

bool HasRoomForEpoch(const DiskCapacity& disks, uint64_t epoch_bytes) {
  return disks.free_bytes / kRoomForEachEpochByte >= epoch_bytes;
}

}  // namespace eshuf
