// What --where and the renames of --columns take from a file.
#pragma once

#include <string>

#include "records/format/format.pb.h"
#include "records/format/parquet_schema.pb.h"

namespace eshuf {

// It is empty if all of the file is taken as it is.
const pb::Selection& SelectionOf(const pb::Format& format, const pb::InputFile& file);

// For the formats of datasets or their parts.
const pb::Selection& SelectionOf(const pb::Format& format);
bool HaveOneSelection(const pb::Format& one, const pb::Format& other);
void RequireOneSelection(const pb::Format& part, const pb::Format& other);  // Throws kInvalid.

// What the column `name` is called in a file that has the columns of `row`.
std::string SourceColumn(const pb::Selection& selection, const pb::ParquetField& row,
                         const std::string& name);

}  // namespace eshuf
