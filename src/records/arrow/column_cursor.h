// Reads one leaf column of a row group, a row at a time.
#pragma once

#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "records/arrow/limited_pool.h"
#include "records/arrow/row_encoding.h"
#include "records/arrow/row_layout.h"

namespace eshuf {

// Damage throws parquet::ParquetException.
class ColumnCursor {
 public:
  // It holds one page, and the column's dictionary. `leaf` and `pool` must outlive it.
  static std::unique_ptr<ColumnCursor> Make(parquet::RowGroupReader& group, const RowLeaf& leaf,
                                            LimitedPool& pool);
  // Columns that the file does not store.
  static std::unique_ptr<ColumnCursor> Repeating(std::optional<std::string> text);
  static std::unique_ptr<ColumnCursor> Counting(uint64_t first, uint64_t step);

  virtual ~ColumnCursor() = default;

  // Writes this column's part of the next row, and returns the highest definition level in it.
  virtual int16_t CopyRow(RowOutput& row) = 0;

  virtual bool AtEnd() { return true; }

  // The rest takes several rows at once, and is only for a column of which IsFlat holds.
  // How many rows the next two may be given: at least one.
  virtual size_t RowsAtHand() { return SIZE_MAX; }
  virtual void AddSizes(std::span<uint64_t> sizes) const = 0;
  virtual void CopyRows(std::span<RowOutput> rows) {
    for (RowOutput& row : rows) CopyRow(row);
  }
};

}  // namespace eshuf
