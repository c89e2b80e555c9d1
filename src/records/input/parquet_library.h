// Between Parquet files and rows, which the rest of eshuf moves as opaque records. Calls block.
//
// Apache Arrow's library is too large for a worker. So these functions are real only in the program
// eshuf-arrow, which links records/arrow. In any other program they throw ArrowNeeded.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/files/storage.h"
#include "records/format/parquet_schema.pb.h"
#include "records/input/input.h"
#include "runtime/base/error.h"

namespace eshuf {

// Has `main` run the same command again as eshuf-arrow.
class ArrowNeeded : public Error {
 public:
  ArrowNeeded() : Error(ErrorKind::kInvalid, "Parquet is read and written only by eshuf-arrow") {}
};

// A command calls this before it does anything that must not be done twice.
void RequireArrow();

// What a footer shows beside the schema.
struct FooterFindings {
  uint64_t last_joint = 0;    // If several files were joined into this one, where the last begins.
  std::string absent_column;  // Its writer's metadata lists it, but neither file nor folder has it.
  std::optional<bool> is_zstd{};  // Of its first column. No value if it has no row group.
};

// Each of `folder_keys` that the file lacks becomes a column. If there are `columns`, only those
// are kept, in their order.
pb::ParquetSchema ReadParquetSchema(const pb::InputFile& file,
                                    std::span<const std::string> folder_keys,
                                    std::span<const std::string> columns,
                                    FooterFindings* findings = nullptr);

// Puts the one file that shards are modelled on in the place of the schema's files.
void SettleSchema(pb::ParquetSchema& schema);

// As UnitReader::Open. An extent stands for the row groups that begin in that share of its file.
// The pages that are being decoded count against `limits.decoder_bytes_max`.
std::unique_ptr<UnitReader> OpenParquetUnit(std::string_view header, const pb::InputUnit& unit,
                                            const ReadLimits& limits, std::span<char> buffer);

// For people: a line for each column of the first row of this whole Parquet file.
std::string FirstRowAsText(std::string_view file);

enum class PageCodec : uint8_t { kNone, kSnappy, kZstd };

// A place in a file, and the CRC-32 of all bytes before it.
struct FileMark {
  uint64_t offset = 0;
  uint32_t crc = 0;
};

// Appends one Parquet file to a FileWriter. Its bytes depend only on the header, the rows, the
// codec and the library's version.
class ParquetWriter {
 public:
  // `threads` is how many row groups are encoded at once.
  static std::unique_ptr<ParquetWriter> Open(std::string_view header, PageCodec codec,
                                             unsigned threads, FileWriter& file);

  // The heap that a writer takes for each of its threads, besides its largest row. Two writers
  // of one thread each fit in it too.
  static uint64_t BytesPerThread(std::string_view header);

  virtual ~ParquetWriter() = default;

  // As ShardWriter::Append. Throws kCorrupt if the bytes are no rows of this header.
  virtual void Append(std::string_view bytes, std::span<const uint32_t> sizes) = 0;

  // Returns a mark for the end of each row group, and one for the end of the file.
  virtual std::vector<FileMark> Finish() = 0;
};

}  // namespace eshuf
