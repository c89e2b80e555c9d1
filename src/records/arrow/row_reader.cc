// From Parquet files to batches of rows.
#include <algorithm>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "records/arrow/column_cursor.h"
#include "records/arrow/limited_pool.h"
#include "records/arrow/parquet_file.h"
#include "records/arrow/row_tile.h"
#include "records/arrow/schema.h"
#include "records/format/file_names.h"
#include "records/input/extent_reader.h"
#include "records/input/parquet_library.h"
#include "records/input/partitions.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr uint64_t kAheadBytesMax = 16 * kMiB;
constexpr size_t kTiledColumnsMin = 16;
constexpr std::string_view kUnreadableHeader =
    "Deserializing page header failed";  // Arrow's words.

// Where a part of each row comes from.
struct RowPart {
  std::string name;  // For messages.
  std::optional<RowLeaf> leaf;
  std::optional<RangeIndex> index;
  std::optional<std::string> folder_value;
};

std::vector<RowPart> PartsOfRows(const pb::ParquetSchema& schema, const std::string& path,
                                 const std::shared_ptr<parquet::FileMetaData>& metadata) {
  std::vector<RowPart> parts;
  const auto add = [&](std::vector<RowLeaf> leaves) {
    for (RowLeaf& leaf : leaves) {
      parts.push_back({.name = metadata->schema()->Column(leaf.column)->path()->ToDotString(),
                       .leaf = std::move(leaf)});
    }
  };
  std::vector<std::string> names;
  for (const pb::ParquetField& column : schema.row().children()) names.push_back(column.name());
  const FileSchema own(metadata);
  const std::optional<RangeIndex> index = FindRangeIndex(own.notes(), metadata->num_rows());
  if (schema.old_rows()) {
    add(LeavesOf(metadata, /*old=*/true));
  } else {
    std::ranges::sort(names);
  }
  for (const std::string& name : names) {
    if (const FieldView stored = own.row().Child(name); stored.shape != nullptr) {
      if (!schema.old_rows()) add(LeavesOf(stored));
    } else if (index && index->name == name) {
      if (!schema.old_rows()) parts.push_back({.name = name, .index = index});
    } else if (const std::optional<Partition> folder = FindPartition(path, name)) {
      parts.push_back({.name = name, .folder_value = folder->value});
    } else {
      throw parquet::ParquetException("column `", name, "` is missing");
    }
  }
  return parts;
}

bool SuitsTiles(std::span<const RowPart> parts) {
  const auto is_flat = [](const RowPart& part) { return !part.leaf || part.leaf->IsFlat(); };
  return parts.size() >= kTiledColumnsMin && std::ranges::all_of(parts, is_flat);
}

// The rows of one extent.
class ExtentRows {
 public:
  ExtentRows(const pb::ParquetSchema& schema, const pb::Extent& extent, const ReadLimits& limits)
      : schema_(&schema),
        extent_(&extent),
        limits_(&limits),
        pool_(limits.decoder_bytes_max),
        file_(extent.file()),
        group_(FirstGroupFrom(extent.begin()) - 1),
        end_group_(FirstGroupFrom(extent.end())) {}

  // Writes the next row into `room`, and returns its size. No value at the end of the extent.
  std::optional<uint32_t> Next(std::span<char> room) {
    try {
      while (rows_left_ == 0) {
        if (!NextGroup()) return std::nullopt;
      }
      RowOutput row(room);
      if (tile_ && tile_->empty()) tile_->Fill(cursors_, rows_left_, column_);
      --rows_left_;
      if (tile_ && !tile_->empty()) {
        const std::string_view bytes = tile_->Take();
        row.PutBytes(bytes.data(), bytes.size());
        return bytes.size();
      }
      CopyRow(row);
      return row.at() - room.data();
    } catch (const RowTooLarge&) {
      throw Failure(fmt::format(
          "a record is larger than the limit of {} bytes, which grows with --memory", room.size()));
    } catch (const Error&) {
      throw;
    } catch (const std::exception& error) {
      file_.CheckUnchanged();  // If it has changed, that is the cause.
      const uint64_t header_bytes = pool_.page_header_bytes_max();
      if (std::string_view(error.what()).find(kUnreadableHeader) != std::string::npos &&
          extent_->file().size() > header_bytes) {
        throw WindowTooLarge(Failure(fmt::format(
            "a page's header is damaged, or larger than {} because its statistics hold whole "
            "values. "
            "That limit grows with --memory. Polars leaves them out with `statistics=False`",
            FormatSize(header_bytes))));
      }
      if (pool_.bytes_wanted() == 0) throw Failure(error.what());
      throw WindowTooLarge(Failure(fmt::format(
          "the pages of one row need {} or more to be decoded, and may have {}. For `eshuf "
          "shuffle` that is a quarter of --memory",
          FormatSize(pool_.bytes_wanted()), FormatSize(limits_->decoder_bytes_max))));
    }
  }

  [[nodiscard]] uint64_t file_bytes_read() const {
    return cursors_.empty() ? 0 : file_.footer().group_starts[group_] - extent_->begin();
  }

 private:
  [[nodiscard]] int FirstGroupFrom(uint64_t offset) const {
    const std::vector<uint64_t>& starts = file_.footer().group_starts;
    return static_cast<int>(std::ranges::lower_bound(starts, offset) - starts.begin());
  }

  void CopyRow(RowOutput& row) {
    int16_t highest = 0;
    for (column_ = 0; column_ < cursors_.size(); ++column_) {
      const std::optional<RowLeaf>& leaf = parts_[column_].leaf;
      if (!leaf || highest >= leaf->shared_level) {
        highest = cursors_[column_]->CopyRow(row);
      } else if (RowOutput left_out = row; cursors_[column_]->CopyRow(left_out) != highest) {
        throw parquet::ParquetException("it has a value within a struct that is null");
      }
    }
  }

  std::unique_ptr<ColumnCursor> CursorFor(const RowPart& part, parquet::RowGroupReader& group) {
    if (part.leaf) return ColumnCursor::Make(group, *part.leaf, pool_);
    if (!part.index) return ColumnCursor::Repeating(part.folder_value);
    const uint64_t step = part.index->step;
    return ColumnCursor::Counting(part.index->start + (file_.footer().rows_before[group_] * step),
                                  step);
  }

  bool NextGroup() {
    for (column_ = 0; column_ < cursors_.size(); ++column_) {
      if (!cursors_[column_]->AtEnd()) {
        throw parquet::ParquetException("it has more rows than its row group");
      }
    }
    cursors_.clear();
    file_.CheckUnchanged();
    if (++group_ >= end_group_) return false;
    const std::shared_ptr<parquet::FileMetaData>& metadata = file_.footer().metadata;
    const auto counts = metadata->RowGroup(group_);
    const int64_t rows = counts->num_rows();
    if (rows == 0 && (counts->num_columns() == 0 || counts->ColumnChunk(0)->num_values() == 0)) {
      return true;
    }
    if (parts_.empty()) parts_ = PartsOfRows(*schema_, GivenPath(extent_->file()), metadata);
    if (parts_.empty()) throw parquet::ParquetException("its rows have no columns");
    if (!tile_ && SuitsTiles(parts_)) tile_.emplace();
    const uint64_t ahead_bytes = std::min(limits_->decoder_bytes_max / 4, kAheadBytesMax);
    reader_ = file_.OpenFor(group_, ahead_bytes, pool_);
    const auto group = reader_->RowGroup(group_);
    for (column_ = 0; column_ < parts_.size(); ++column_) {
      cursors_.push_back(CursorFor(parts_[column_], *group));
    }
    rows_left_ = rows;
    return true;
  }

  [[nodiscard]] Error Failure(std::string_view cause) const {
    const std::string column =
        column_ < parts_.size() ? fmt::format(", column `{}`", parts_[column_].name) : "";
    return {ErrorKind::kInvalid,
            "{}, row group {}{}: {}",
            GivenPath(extent_->file()),
            group_,
            column,
            cause};
  }

  const pb::ParquetSchema* schema_;
  const pb::Extent* extent_;
  const ReadLimits* limits_;
  LimitedPool pool_;
  ParquetFile file_;
  std::vector<RowPart> parts_;
  int group_;
  int end_group_;
  std::unique_ptr<parquet::ParquetFileReader> reader_;
  std::vector<std::unique_ptr<ColumnCursor>> cursors_;
  std::optional<RowTile> tile_;
  size_t column_ = 0;  // The one at work, for messages.
  int64_t rows_left_ = 0;
};

class RowReader final : public UnitReader {
 public:
  RowReader(std::string_view header, pb::InputUnit unit, const ReadLimits& limits,
            std::span<char> buffer)
      : schema_(ParseParquetHeader(header)),
        unit_(std::move(unit)),
        limits_(limits),
        buffer_(buffer),
        sizes_(Carve<uint32_t>(buffer, std::max<size_t>(limits.batch_bytes / 16, 1))),
        bytes_(buffer) {
    limits_.record_bytes_max =
        std::min<size_t>(limits.record_bytes_max, std::numeric_limits<int32_t>::max());
  }

  std::optional<RecordBatch> Next() override {
    RecordBatch batch;
    size_t records = 0;
    size_t bytes = 0;
    const auto full = [&] {
      return records == sizes_.size() || (records > 0 && bytes >= limits_.batch_bytes);
    };
    while (!full() && next_extent_ < unit_.extents_size()) {
      const pb::Extent& extent = unit_.extents(next_extent_);
      if (!rows_) rows_.emplace(schema_, extent, limits_);
      const size_t records_before = records;
      while (!full()) {
        const auto size = rows_->Next(bytes_.subspan(bytes, limits_.record_bytes_max));
        if (!size) {
          rows_.reset();
          file_bytes_read_ += extent.end() - extent.begin();
          ++next_extent_;
          break;
        }
        bytes += sizes_[records++] = *size;
      }
      if (records > records_before) batch.origins.push_back({extent, records - records_before});
    }
    if (records == 0) return std::nullopt;
    batch.bytes = View(bytes_.first(bytes));
    batch.sizes = sizes_.first(records);
    batch.spent = buffer_.first(bytes_.data() + bytes - buffer_.data());
    return batch;
  }

  [[nodiscard]] Skipped skipped() const override { return {}; }
  [[nodiscard]] uint64_t file_bytes_read() const override {
    return file_bytes_read_ + (rows_ ? rows_->file_bytes_read() : 0);
  }

 private:
  pb::ParquetSchema schema_;
  pb::InputUnit unit_;
  ReadLimits limits_;
  std::span<char> buffer_;
  std::span<uint32_t> sizes_;
  std::span<char> bytes_;
  int next_extent_ = 0;
  std::optional<ExtentRows> rows_;
  uint64_t file_bytes_read_ = 0;  // Of the extents that are done.
};

}  // namespace

std::unique_ptr<UnitReader> OpenParquetUnit(std::string_view header, const pb::InputUnit& unit,
                                            const ReadLimits& limits, std::span<char> buffer) {
  CHECK(buffer.size() >= limits.BufferBytes());
  return std::make_unique<RowReader>(header, unit, limits, buffer);
}

}  // namespace eshuf
