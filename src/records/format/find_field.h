// From the name of a column or a field to where a format's records have it.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "records/fields/field.pb.h"
#include "records/format/format.pb.h"
#include "records/format/parquet_schema.pb.h"

namespace eshuf {

// Throws kInvalid, with the cause, unless the records are JSON lines, or Parquet rows with strings
// or integers in that column.
pb::Field FindField(const pb::Format& format, std::string_view name);

// The column or the field of a struct that these names lead to. Throws kInvalid if there is none.
const pb::ParquetField& FieldAt(const pb::ParquetField& row, std::span<const std::string> path);

// Where its values are, counted from the start of the top-level column that it lies in. Throws
// kInvalid unless it has strings, numbers or booleans.
pb::Field::Column FindInColumn(const pb::ParquetField& row, std::span<const std::string> path);

}  // namespace eshuf
