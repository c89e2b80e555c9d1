#include "records/output/parquet_shards.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "records/format/file_names.h"
#include "records/format/parquet_header.h"
#include "records/input/extent_reader.h"
#include "records/output/shard_index.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr size_t kRowsVersionOffset = 16;
constexpr size_t kHeadBytes = 8;
constexpr size_t kMarkBytes = 12;

}  // namespace

std::string ParquetIndexPart(uint32_t rows_crc, std::span<const FileMark> marks) {
  std::string part;
  AppendAs(part, rows_crc);
  AppendAs(part, static_cast<uint32_t>(marks.size()));
  for (const FileMark& mark : marks) {
    AppendAs(part, mark.offset);
    AppendAs(part, mark.crc);
  }
  return part;
}

size_t ParquetIndexPartBytes(std::string_view index) {
  if (index.size() < kHeadBytes + kMarkBytes) return 0;
  const size_t bytes = kHeadBytes + (LoadAs<uint32_t>(&index[sizeof(uint32_t)]) * kMarkBytes);
  return bytes <= index.size() ? bytes : 0;
}

void CheckParquetFile(const pb::InputFile& file, const ShardEntry& entry, std::string_view part) {
  const std::unique_ptr<FileReader> reader = StorageFor(file.path()).Open(file);
  std::string buffer(kMiB, '\0');
  std::vector<FileMark> marks;
  FileMark here;
  for (size_t at = kHeadBytes; at < part.size(); at += kMarkBytes) {
    const uint64_t end = std::min(LoadAs<uint64_t>(&part[at]), file.size());
    while (here.offset < end) {
      const std::span<char> bytes = std::span(buffer).first(std::min(end - here.offset, kMiB));
      const size_t count = reader->Read(here.offset, bytes);
      here = {.offset = here.offset + bytes.size(),
              .crc = Crc32(View(bytes.first(count)), here.crc)};
    }
    marks.push_back(here);
  }
  if (here.offset != file.size() || ParquetIndexPart(entry.crc32, marks) != part) {
    throw Error(ErrorKind::kCorrupt, "{}: its size or its CRCs differ from those in the index",
                file.path());
  }
}

std::string ParquetHeaderOfShard(const pb::InputFile& shard) {
  const std::string path = JoinPath(FolderOf(shard.path()), kIndexName);
  std::string version = "\2";
  Storage& storage = StorageFor(path);
  if (const auto index = storage.Stat(path))
    storage.Open(*index)->Read(kRowsVersionOffset, version);
  pb::ParquetSchema schema = ReadParquetSchema(shard, {}, {});
  schema.set_old_rows(version.front() == 0);
  return ParquetHeaderOf(schema);
}

void ReadParquetShard(std::string_view header, const pb::InputFile& file, const ShardEntry& entry,
                      const std::function<void(const RecordBatch&)>& take) {
  // A row needs room past its end for the leaves that it leaves out, and the header names each.
  const ReadLimits limits{.batch_bytes = kReadStepBytes,
                          .record_bytes_max = entry.bytes + header.size(),
                          .decoder_bytes_max = std::numeric_limits<size_t>::max()};
  const Pages buffer(limits.BufferBytes());
  pb::InputUnit unit;
  *unit.add_extents() = MakeExtent(file, 0, file.size());
  const std::unique_ptr<UnitReader> reader = OpenParquetUnit(header, unit, limits, buffer.bytes());
  ShardEntry found;
  while (const std::optional<RecordBatch> batch = reader->Next()) {
    found.records += batch->sizes.size();
    found.bytes += batch->bytes.size();
    found.crc32 = Crc32(batch->bytes, found.crc32);
    take(*batch);
  }
  if (found.records != entry.records || found.bytes != entry.bytes || found.crc32 != entry.crc32) {
    throw Error(ErrorKind::kCorrupt, "{}: its rows differ from those in the manifest", file.path());
  }
}

}  // namespace eshuf
