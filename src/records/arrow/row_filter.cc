#include "records/arrow/row_filter.h"

#include <parquet/exception.h>

#include "records/format/find_field.h"
#include "records/format/parquet_header.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

ValueType TypeOf(const pb::Field::Column& column) {
  if (column.type() == pb::Field::Column::STRING) return ValueType::kString;
  return column.type() == pb::Field::Column::BOOLEAN ? ValueType::kBoolean : ValueType::kNumber;
}

}  // namespace

RowFilter::RowFilter(std::string_view where, const pb::ParquetField& row)
    : filter_(where), places_(fields().size()), kinds_(fields().size()) {
  try {
    for (size_t i = 0; i < places_.size(); ++i) {
      places_[i] = FindInColumn(row, fields()[i]);
      if (FieldAt(row, fields()[i]).type() != kNullType) filter_.RequireType(i, TypeOf(places_[i]));
      readers_.push_back(MakeRowFieldReader(places_[i]));
    }
  } catch (const Error& error) {
    throw parquet::ParquetException(error.what());  // Callers add the file's name to these.
  }
}

bool RowFilter::Keeps(std::span<const std::string_view> columns) {
  for (size_t i = 0; i < readers_.size(); ++i) {
    bytes_.Open(columns[i]);
    kinds_[i] = readers_[i]->Read(bytes_, filter_.sinks()[i]);
  }
  return filter_.Keeps(kinds_);
}

}  // namespace eshuf
