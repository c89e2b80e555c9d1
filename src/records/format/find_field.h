// From the name of a column or a field to where a format's records have it.
#pragma once

#include <string_view>

#include "records/fields/field.pb.h"
#include "records/format/format.pb.h"

namespace eshuf {

// Throws kInvalid, with the cause, unless the records are JSON lines, or Parquet rows with strings
// or integers in that column.
pb::Field FindField(const pb::Format& format, std::string_view name);

}  // namespace eshuf
