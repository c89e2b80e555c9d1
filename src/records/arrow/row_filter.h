// Judges the rows of one Parquet file by --where.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "records/fields/filter.h"
#include "records/format/parquet_schema.pb.h"

namespace eshuf {

class RowFilter {
 public:
  // `row` has all of the file's columns. Throws parquet::ParquetException if the filter names
  // another, or compares one with a constant of another type.
  RowFilter(std::string_view where, const pb::ParquetField& row);

  [[nodiscard]] const std::vector<FieldPath>& fields() const { return filter_.fields(); }

  // For each field, `columns` has the row's bytes from the start of its top-level column on.
  bool Keeps(std::span<const std::string_view> columns);

 private:
  Filter filter_;
  std::vector<pb::Field::Column> places_;  // Of each field. So are the next two.
  std::vector<std::unique_ptr<FieldReader>> readers_;
  std::vector<FieldKind> kinds_;
  RecordBytes bytes_;
};

}  // namespace eshuf
