#include "records/output/shards_as_input.h"

#include <algorithm>
#include <map>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/format/file_names.h"
#include "records/format/megatron_index.h"
#include "records/format/parquet_header.h"
#include "records/input/own_output.h"
#include "records/input/source.h"
#include "records/output/output_reader.h"
#include "records/output/parquet_shards.h"
#include "records/output/shard_check.h"
#include "records/output/shard_index.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

// What one thread takes for a shard as eshuf wrote it.
constexpr uint64_t kThreadBytes = 4 * kMiB;
constexpr uint64_t kParquetThreadBytes = 64 * kMiB;

bool HasBytesOf(const pb::InputFile& file, const ShardEntry& entry, const ReadLimits& limits) {
  Source source(file, limits);
  std::string bytes(128 * kKiB, '\0');
  ShardEntry found;
  while (const size_t count = source.Read(bytes)) {
    found.bytes += count;
    found.crc32 = Crc32({bytes.data(), count}, found.crc32);
  }
  source.CheckUnchanged();
  return found.bytes == entry.bytes && found.crc32 == entry.crc32;
}

bool HasRowsOf(const pb::InputFile& file, const ShardEntry& entry) {
  try {
    ReadParquetShard(ParquetHeaderOfShard(file), file, entry, [](const RecordBatch&) {});
    return true;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kCorrupt) throw;
    return false;
  }
}

void CheckShards(const Manifest& manifest, std::span<const pb::InputFile* const> files,
                 uint64_t memory_bytes, unsigned threads_max) {
  std::map<std::string, const ShardEntry*> entries;
  for (const ShardEntry& entry : manifest.shards) entries[DecodedName(entry.name)] = &entry;
  const bool parquet = manifest.format == kParquetName;
  const auto check = [&](pb::InputFile file, size_t decoder_bytes) {
    const auto entry = entries.find(DecodedName(file.path()));
    file.set_shard(true);
    const ReadLimits limits{.decoder_bytes_max = decoder_bytes, .memory_bytes = memory_bytes};
    if (entry != entries.end() &&
        (parquet ? HasRowsOf(file, *entry->second) : HasBytesOf(file, *entry->second, limits))) {
      return;
    }
    throw Error(ErrorKind::kInvalid,
                "{}: it differs from what the {} beside it says, so it is damaged, changed or of "
                "another epoch. To read it as it is, remove that manifest",
                file.path(), LastComponent(ManifestPath(FolderOf(file.path()))));
  };
  // Decoders have a quarter of the memory.
  const uint64_t threads = std::clamp<uint64_t>(
      memory_bytes / 4 / (parquet ? kParquetThreadBytes : kThreadBytes), 1, threads_max);
  std::vector<uint8_t> needs_more(files.size());
  InParallel(files.size(), threads, [&](size_t i) {
    try {
      check(*files[i], memory_bytes / 4 / threads);
    } catch (const WindowTooLarge&) {
      needs_more[i] = 1;
    }
  });
  for (size_t i = 0; i < files.size(); ++i) {
    if (needs_more[i] != 0) check(*files[i], memory_bytes / 4);
  }
}

// Another epoch's .idx may have the same size, and list the same bytes in all.
void CheckMegatronIndexes(const std::string& folder, const Manifest& manifest,
                          std::span<const pb::InputFile* const> files) {
  std::map<std::string, const pb::InputFile*> indexes;
  for (const pb::InputFile* const file : files) {
    if (file->has_index()) indexes[DecodedName(file->path())] = &file->index();
  }
  if (indexes.empty()) return;
  const pb::OutputPlan plan = PlanOfFolder(folder, manifest);
  RecallShards(folder, plan, manifest, [&](const pb::WrittenShard& written) {
    const ShardEntry& entry = manifest.shards[written.shard()];
    const auto index = indexes.find(DecodedName(entry.name));
    if (index == indexes.end() || IsMegatronIndexOf(*index->second, plan, entry, written.index()))
      return;
    throw Error(ErrorKind::kInvalid,
                "{}: it differs from what the {} beside it says, so it is damaged, changed or of "
                "another epoch",
                index->second->path(), kIndexName);
  });
}

}  // namespace

void CheckShardsAmong(std::span<const pb::InputFile> files, uint64_t memory_bytes,
                      unsigned threads_max) {
  std::map<std::string, std::vector<const pb::InputFile*>> by_folder;
  for (const pb::InputFile& file : files) {
    if (!LastComponent(file.path()).starts_with("shard-") || file.stream()) continue;
    by_folder[std::string(FolderOf(file.path()))].push_back(&file);
  }
  for (const auto& [folder, shards] : by_folder) {
    if (!HasOwnManifest(folder)) continue;
    const Manifest manifest = ReadManifest(folder);
    CheckShards(manifest, shards, memory_bytes, threads_max);
    if (IsMegatron(manifest.format)) CheckMegatronIndexes(folder, manifest, shards);
  }
}

}  // namespace eshuf
