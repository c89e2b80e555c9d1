#include "app/launch/etcd_log.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <set>

#include "app/launch/etcd_log.pb.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRecordBytesMax = 16 * kMiB;

// A record follows its size, whose top byte is about padding to 8 bytes. Unused space is zeros.
bool ReadRecord(std::istream& file, pb::EtcdLogRecord& record) {
  uint64_t size = 0;
  file.read(WritableBytesOf(std::span(&size, 1)).data(), sizeof size);
  size &= (uint64_t{1} << 56) - 1;
  if (!file || size == 0 || size > kRecordBytesMax) return false;
  std::string bytes(RoundUp(size, 8), '\0');
  return file.read(bytes.data(), bytes.size()) && record.ParseFromArray(bytes.data(), size);
}

LogEnd EndOf(const fs::path& path, LogEnd end) {
  std::ifstream file(path, std::ios::binary);
  pb::EtcdLogEntry entry;
  pb::EtcdLogSnapshot snapshot;
  for (pb::EtcdLogRecord record; ReadRecord(file, record);) {
    if (record.type() == pb::EtcdLogRecord::ENTRY && entry.ParseFromString(record.data())) {
      end = {entry.term(), entry.index()};  // It replaces any entries from its index on.
    } else if (record.type() == pb::EtcdLogRecord::SNAPSHOT &&
               snapshot.ParseFromString(record.data())) {
      end = std::max(end, {snapshot.term(), snapshot.index()});
    }
  }
  return end;
}

std::set<fs::path> LogFilesIn(const fs::path& data_folder) {
  const fs::path folder = data_folder / "member" / "wal";
  std::set<fs::path> files;
  if (fs::exists(folder)) files.insert(fs::directory_iterator(folder), {});
  std::erase_if(files, [](const fs::path& path) { return path.extension() != ".wal"; });
  return files;
}

// Each file begins with the CRC-32C of all records so far, and then the metadata.
pb::EtcdLogMetadata MetadataOf(const fs::path& data_folder) {
  for (const fs::path& path : LogFilesIn(data_folder)) {
    std::ifstream file(path, std::ios::binary);
    pb::EtcdLogRecord before;
    pb::EtcdLogRecord record;
    if (!ReadRecord(file, before) || !ReadRecord(file, record)) continue;
    std::string& data = *record.mutable_data();
    const uint32_t crc = ~crc32_iscsi(reinterpret_cast<unsigned char*>(data.data()),
                                      static_cast<int>(data.size()), ~before.crc());
    pb::EtcdLogMetadata metadata;
    if (crc == record.crc() && metadata.ParseFromString(data)) return metadata;
  }
  return {};
}

}  // namespace

std::optional<LogEnd> ReadEtcdLogEnd(const fs::path& data_folder) {
  std::optional<LogEnd> end;
  for (const fs::path& path : LogFilesIn(data_folder)) end = EndOf(path, end.value_or(LogEnd{}));
  return end;
}

int64_t UnixSecondsOf(fs::file_time_type time) {
  const auto since_1970 = std::chrono::file_clock::to_sys(time).time_since_epoch();
  return std::chrono::floor<std::chrono::seconds>(since_1970).count();
}

int64_t ReadEtcdLogTime(const fs::path& data_folder) {
  int64_t latest = 0;
  for (const fs::path& path : LogFilesIn(data_folder)) {
    latest = std::max(latest, UnixSecondsOf(fs::last_write_time(path)));
  }
  return latest;
}

uint64_t ReadEtcdCluster(const fs::path& data_folder) { return MetadataOf(data_folder).cluster(); }

uint64_t ReadEtcdMemberId(const fs::path& data_folder) { return MetadataOf(data_folder).member(); }

}  // namespace eshuf
