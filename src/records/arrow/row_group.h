// One row group, encoded and compressed in memory before its place in the file is known.
#pragma once

#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "records/arrow/held_pages.h"
#include "records/arrow/row_layout.h"

namespace eshuf {

class ColumnFeed;

// How a leaf column is written.
struct LeafPlan {
  RowLeaf leaf;
  std::shared_ptr<parquet::WriterProperties> properties;
  // These allow a larger dictionary, whose hash table would be too large for short values.
  std::shared_ptr<parquet::WriterProperties> long_text_properties;
  const pb::ParquetField::Categories* categories = nullptr;
};

// Row groups share nothing that changes, so each may be on a thread of its own.
class RowGroup {
 public:
  // `plans` are in the row's order, and must outlive the group.
  RowGroup(const parquet::SchemaDescriptor& schema, std::span<const LeafPlan> plans);
  ~RowGroup();

  // Throws kCorrupt unless `rows` are whole rows of the schema. Where pages end depends on how
  // the rows are cut into calls. Returns the rows that are left because it has too many nulls.
  [[nodiscard]] std::string_view Add(std::string_view rows);

  // Whether AddAll may be used, and is quicker than Add.
  static bool PrefersAll(std::span<const LeafPlan> plans);

  // As one Add for each of the `slices` of these rows, and with the same result. It encodes a few
  // columns at a time, since the encoders of many do not fit in the processor's cache together.
  // Only Close may follow.
  void AddAll(std::string_view rows, std::span<const uint32_t> sizes,
              std::span<const uint64_t> slices);

  // After the last Add. Compresses what is left.
  void Close();

  // After Close. Appends the group to the file, and returns a footer that lists it alone.
  std::unique_ptr<parquet::FileMetaData> Write(
      const std::shared_ptr<arrow::io::OutputStream>& file);

 private:
  struct Column {
    parquet::ColumnChunkMetaDataBuilder* metadata = nullptr;
    std::shared_ptr<parquet::WriterProperties> properties;
    HeldPages pages;
    std::unique_ptr<ColumnFeed> feed;

    [[nodiscard]] parquet::Compression::type codec() const {
      return properties->compression(metadata->descr()->path());
    }
  };

  void CloseColumn(Column& column);

  std::span<const LeafPlan> plans_;
  std::unique_ptr<parquet::FileMetaDataBuilder> footer_;
  parquet::RowGroupMetaDataBuilder* metadata_;
  std::vector<Column> columns_;
  int64_t rows_ = 0;
  uint64_t free_nulls_ = 0;  // They take no byte of the rows.
  int64_t uncompressed_bytes_ = 0;
};

}  // namespace eshuf
