#include "records/output/output_reader.h"

#include <algorithm>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/megatron_index.h"
#include "records/format/parquet_header.h"
#include "records/input/own_output.h"
#include "records/input/unit_reader.h"
#include "records/output/parquet_shards.h"
#include "records/output/shard_check.h"
#include "records/output/shard_index.h"
#include "runtime/base/memory.h"
#include "runtime/io/machine_limits.h"

namespace eshuf {
namespace {

template <typename... Args>
Error Damaged(std::string_view path, fmt::format_string<Args...> cause, Args&&... args) {
  return {ErrorKind::kCorrupt, "{}: {}", path, fmt::format(cause, std::forward<Args>(args)...)};
}

pb::InputFile FileOf(const std::string& folder, std::string_view name) {
  const std::string path = JoinPath(folder, name);
  if (auto file = StorageFor(path).Stat(path)) return *std::move(file);
  throw Damaged(path, "it is missing");
}

Compression CompressionOf(const pb::OutputPlan& plan) {
  return plan.zstd() ? Compression::kZstd : Compression::kNone;
}

// A shard is spared the checks of an input's start: any record may have come first in it.
std::string HeaderOf(const pb::OutputPlan& plan, const pb::InputFile& shard) {
  if (IsParquet(plan.format())) return ParquetHeaderOfShard(shard);
  const std::unique_ptr<RecordFormat> format = MakeRecordFormat(plan.format());
  if (!format->has_header()) return "";
  std::string head(kHeaderBytesMax + kWindowSpareBytes, '\0');
  head.resize(
      Source(shard, {.decoder_bytes_max = kShardFrameBytes}, CompressionOf(plan), 0).Read(head));
  return format->MakeCutter(shard)->ReadPreamble(head, /*at_end=*/true).value().header;
}

// Checks the bytes around the records, and that the file ends with them.
void CheckFraming(const pb::InputFile& file, Compression compression, const ShardEntry& entry,
                  std::string_view header, std::string_view trailer) {
  const ReadLimits limits{.decoder_bytes_max = kShardFrameBytes};
  std::string bytes(header.size(), '\0');
  bytes.resize(Source(file, limits, compression, 0).Read(bytes));
  if (bytes != header) throw Damaged(file.path(), "its header is wrong");
  if (compression != Compression::kNone) return;
  if (file.size() != entry.bytes) {
    throw Damaged(file.path(), "it has {} bytes, not {}", file.size(), entry.bytes);
  }
  bytes.resize(trailer.size());
  Source(file, limits, compression, entry.bytes - trailer.size()).Read(bytes);
  if (bytes != trailer) throw Damaged(file.path(), "its trailer is wrong");
}

// Hands over the shard's records and returns its marks, if it is as its entry says.
std::string ReadShard(const std::string& folder, const pb::OutputPlan& plan,
                      const ShardEntry& entry,
                      const std::function<void(const RecordBatch&)>& take) {
  pb::InputFile file = FileOf(folder, entry.name);
  if (IsMegatron(plan.format().name())) {
    *file.mutable_index() = FileOf(folder, MegatronIndexPath(entry.name));
  }
  if (IsParquet(plan.format())) {
    ReadParquetShard(plan.format().header(), file, entry, take);
    return "";
  }
  const Compression compression = CompressionOf(plan);
  const std::string header = ShardHeader(plan.format(), entry.records);
  const std::string trailer = ShardTrailer(plan.format());
  CheckFraming(file, compression, entry, header, trailer);

  const ReadLimits limits{.batch_bytes = std::min<uint64_t>(entry.bytes, kReadStepBytes),
                          .record_bytes_max = entry.bytes,
                          .decoder_bytes_max = kShardFrameBytes};
  const Pages buffer(limits.BufferBytes());
  pb::InputUnit unit;
  *unit.add_extents() = MakeExtent(file, header.size(), Window::kNoStop);
  unit.mutable_extents(0)->mutable_file()->set_shard(true);
  const auto reader = OpenUnit(plan.format(), unit, limits, buffer.bytes(),
                               ExtentReader::Bounds::kExact, compression);
  ShardSummer summer(plan, header);
  while (const std::optional<RecordBatch> batch = reader->Next()) {
    summer.Add(batch->bytes, batch->sizes);
    take(*batch);
  }
  const pb::WrittenShard found = summer.Finish(trailer);
  if (found.bytes() != entry.bytes || found.crc32() != entry.crc32 ||
      summer.records() != entry.records || reader->skipped().total() > 0) {
    throw Damaged(file.path(),
                  "it has {} records, {} bytes and the CRC {:08x}, but the manifest says {}, {} "
                  "and {:08x}",
                  summer.records(), found.bytes(), found.crc32(), entry.records, entry.bytes,
                  entry.crc32);
  }
  return found.index();
}

void VerifyShard(const std::string& folder, const pb::OutputPlan& plan, const ShardEntry& entry,
                 const pb::InputFile& index, uint64_t index_offset, uint64_t part_bytes) {
  const std::string part = ReadRange(index, index_offset, part_bytes);
  if (IsParquet(plan.format())) CheckParquetFile(FileOf(folder, entry.name), entry, part);
  if (IsMegatron(plan.format().name())) {
    const pb::InputFile own = FileOf(folder, MegatronIndexPath(entry.name));
    if (!IsMegatronIndexOf(own, plan, entry, part)) {
      throw Damaged(own.path(), "it is damaged, or of another epoch than {}", kIndexName);
    }
  }
  const std::string marks = ReadShard(folder, plan, entry, [](const RecordBatch&) {});
  if (part.size() != part_bytes || !part.starts_with(marks) ||
      (plan.zstd() && !FramesBeginAt(FileOf(folder, entry.name), part.substr(marks.size())))) {
    throw Damaged(index.path(), "its part for {} is wrong", entry.name);
  }
}

// Where each shard's part of the index begins, and where the last one ends.
std::vector<uint64_t> PartOffsets(const pb::OutputPlan& plan, const Manifest& manifest,
                                  const pb::InputFile& index) {
  const bool parquet = IsParquet(plan.format());
  const std::string whole = parquet ? ReadRange(index, 0, index.size()) : "";
  std::vector<uint64_t> offsets = {kIndexHeaderBytes};
  for (const ShardEntry& shard : manifest.shards) {
    const auto rest = std::string_view(whole).substr(std::min(offsets.back(), whole.size()));
    offsets.push_back(offsets.back() +
                      (parquet ? ParquetIndexPartBytes(rest)
                               : MarksBytes(plan, shard) + FrameOffsetsBytes(plan, shard)));
  }
  return offsets;
}

void CheckNoOtherData(const std::string& folder, const Manifest& manifest) {
  const std::vector<std::string> own = ShardFileNames(manifest);
  for (const std::string& name : StorageFor(folder).Names(folder)) {
    if (name == kOldManifestName || name == "lost+found" || IsHiddenName(name)) continue;
    if (!BelongsToShards(own, name)) {
      throw Damaged(JoinPath(folder, name), "the manifest does not list it");
    }
  }
}

}  // namespace

pb::OutputPlan PlanOfFolder(const std::string& folder, const Manifest& manifest) {
  const std::string& first = manifest.shards.front().name;
  pb::OutputPlan plan;
  pb::Format& format = *plan.mutable_format() = ParseFormatName(manifest.format);
  if (DecodedName(first).ends_with(".tsv")) format.set_extension("tsv");
  format.set_six_digits(HasSixDigits(first));
  plan.set_records(manifest.records);
  plan.set_shards(manifest.shards.size());
  plan.set_zstd(first.ends_with(".zst"));
  format.set_header(HeaderOf(plan, FileOf(folder, first)));
  for (uint64_t shard = 0; shard < plan.shards(); ++shard) {
    const ShardEntry& entry = manifest.shards[shard];
    const uint64_t framing =
        ShardHeader(format, entry.records).size() + ShardTrailer(format).size();
    if (entry.name != StoredShardName(plan, shard) || entry.records != ShardRecords(plan, shard) ||
        entry.bytes < framing + entry.records) {
      throw Damaged(ManifestPath(folder), "its entry for {} is wrong", entry.name);
    }
    plan.set_record_bytes(plan.record_bytes() + entry.bytes - framing);
  }
  return plan;
}

void RecallShards(const std::string& folder, const pb::OutputPlan& plan, const Manifest& manifest,
                  const std::function<void(const pb::WrittenShard&)>& take) {
  const std::optional<pb::InputFile> index = StorageFor(folder).Stat(JoinPath(folder, kIndexName));
  if (!index) return;
  if (ReadRange(*index, 0, kIndexHeaderBytes) != IndexHeader(plan)) return;
  const std::vector<uint64_t> offsets = PartOffsets(plan, manifest, *index);
  if (offsets.back() != index->size() || std::ranges::adjacent_find(offsets) != offsets.end())
    return;
  const std::unique_ptr<FileReader> reader = StorageFor(folder).Open(*index);
  for (uint64_t shard = 0; shard < plan.shards(); ++shard) {
    pb::WrittenShard written;
    written.set_shard(shard);
    written.set_bytes(manifest.shards[shard].bytes);
    written.set_crc32(manifest.shards[shard].crc32);
    std::string& part = *written.mutable_index();
    part.resize(offsets[shard + 1] - offsets[shard]);
    reader->Read(offsets[shard], part);
    // The part of a file that is not stored as it is ends with its size, and in Parquet its CRC.
    const size_t tail = sizeof(uint64_t) + (IsParquet(plan.format()) ? sizeof(uint32_t) : 0);
    const bool as_it_is = !plan.zstd() && !IsParquet(plan.format());
    written.set_stored_bytes(as_it_is ? written.bytes()
                                      : LoadAs<uint64_t>(&part[part.size() - tail]));
    take(written);
  }
}

Manifest ReadManifest(const std::string& folder) {
  const std::string path = ManifestPath(folder);
  const std::optional<std::string> json = ReadFile(path);
  if (!json)
    throw Error(ErrorKind::kNotFound, "{}: it is missing, so this is no finished output", path);
  try {
    return ParseManifest(*json);
  } catch (const Error& error) {
    throw Error(error.kind(), "{}: {}", path, error.what());
  }
}

Manifest VerifyFolder(const std::string& folder) {
  Manifest manifest = ReadManifest(folder);
  const pb::OutputPlan plan = PlanOfFolder(folder, manifest);
  CheckNoOtherData(folder, manifest);
  const pb::InputFile index = FileOf(folder, kIndexName);
  const std::vector<uint64_t> offsets = PartOffsets(plan, manifest, index);
  InParallel(manifest.shards.size(), CoresAllowed(), [&](size_t shard) {
    VerifyShard(folder, plan, manifest.shards[shard], index, offsets[shard],
                offsets[shard + 1] - offsets[shard]);
  });
  if (index.size() != offsets.back() ||
      ReadRange(index, 0, kIndexHeaderBytes) != IndexHeader(plan)) {
    throw Damaged(index.path(), "its header or its size does not fit the manifest");
  }
  return manifest;
}

void ReadShardRecords(const std::string& folder, const pb::OutputPlan& plan,
                      const ShardEntry& shard,
                      const std::function<void(const RecordBatch&)>& take) {
  ReadShard(folder, plan, shard, take);
}

void ReadFolderRecords(const std::string& folder,
                       const std::function<void(const RecordBatch&)>& take) {
  const Manifest manifest = ReadManifest(folder);
  const pb::OutputPlan plan = PlanOfFolder(folder, manifest);
  for (const ShardEntry& shard : manifest.shards) ReadShard(folder, plan, shard, take);
}

}  // namespace eshuf
