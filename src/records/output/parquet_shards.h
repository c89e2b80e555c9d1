// Where a folder of Parquet shards differs from others. The manifest describes the shards' rows,
// and the index describes the files, whose bytes depend on the library's version. Calls block.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "records/files/storage.h"
#include "records/format/manifest.h"
#include "records/input/parquet_library.h"

namespace eshuf {

// For a ParquetWriter whose bytes go somewhere else than to storage.
struct FileInMemory final : FileWriter {
  void Append(std::string_view more) override { bytes += more; }
  void Commit() override {}

  std::string bytes;
};

// A shard's part of the index. `rows_crc` is the manifest's, and ties the two together.
std::string ParquetIndexPart(uint32_t rows_crc, std::span<const FileMark> marks);

// The size of the part that `index` begins with, or 0 if it begins with no whole one.
size_t ParquetIndexPartBytes(std::string_view index);

// Throws kCorrupt unless the file has the bytes that this part of the index was made from.
void CheckParquetFile(const pb::InputFile& file, const ShardEntry& entry, std::string_view part);

// The header of the shard's rows, whose version the index beside it gives.
std::string ParquetHeaderOfShard(const pb::InputFile& shard);

// Hands over the shard's rows. Throws kCorrupt afterwards if they differ from the manifest's.
void ReadParquetShard(std::string_view header, const pb::InputFile& file, const ShardEntry& entry,
                      const std::function<void(const RecordBatch&)>& take);

}  // namespace eshuf
