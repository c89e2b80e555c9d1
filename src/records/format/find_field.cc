#include "records/format/find_field.h"

#include <algorithm>
#include <array>
#include <vector>

#include "records/format/parquet_header.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Column = pb::Field::Column;

struct Width {
  std::string_view type_start;
  uint32_t bytes;
};

// The first row that fits counts. Values of all other types begin with their sizes.
constexpr std::array kWidths = std::to_array<Width>({
    {"boolean", 1},
    {"date", 4},
    {"double", 8},
    {"float16", 2},
    {"float", 4},
    {"interval", 12},
    {"int96", 12},
    {"int64", 8},
    {"int", 4},
    {"time[ms", 4},
    {"time", 8},
    {"uint64", 8},
    {"uint", 4},
    {"uuid", 16},
});

constexpr std::array kSignedTypes =
    std::to_array<std::string_view>({"int8", "int16", "int32", "int64"});

// As pb::RowPart::value_bytes.
uint32_t ValueBytesOf(std::string_view type) {
  constexpr std::string_view kFixed = "bytes[";
  if (type.starts_with("decimal")) type.remove_prefix(type.rfind(' ') + 1);
  if (type.starts_with(kFixed)) {
    const std::string_view digits = type.substr(kFixed.size(), type.size() - kFixed.size() - 1);
    return ParseWholeNumber<uint32_t>(digits).value_or(0);
  }
  for (const Width& width : kWidths) {
    if (type.starts_with(width.type_start)) return width.bytes;
  }
  return 0;
}

std::vector<const pb::ParquetField*> InRowOrder(const pb::ParquetField& parent) {
  std::vector<const pb::ParquetField*> children(parent.children().pointer_begin(),
                                                parent.children().pointer_end());
  std::ranges::sort(children, {}, &pb::ParquetField::name);
  return children;
}

// `path` has the levels of the field's parent.
void AddParts(const pb::ParquetField& field, pb::RowPart path, Column& column) {
  path.set_value_level(path.value_level() + 1);
  if (field.children().empty()) {
    path.set_value_bytes(ValueBytesOf(field.type()));
    *column.add_parts() = path;
    return;
  }
  if (field.type() != "struct") {
    path.set_value_level(path.value_level() + 1);
    if (path.list_level() == 0) path.set_list_level(path.value_level());
  }
  for (const pb::ParquetField* child : InRowOrder(field)) {
    AddParts(*child, path, column);
    path.set_shared_level(path.value_level());
  }
}

Column::Type TypeOf(const pb::ParquetField& column) {
  const std::string& type = column.type();
  if (type == "string" || type == "enum" || type == kNullType) return Column::STRING;
  if (type.starts_with("uint")) return Column::UNSIGNED;
  if (std::ranges::count(kSignedTypes, type) > 0 && !column.meaning().starts_with(" as duration"))
    return Column::SIGNED;
  throw Error(ErrorKind::kInvalid, "column `{}` is {:.300}, and not a string or an integer",
              column.name(), type + column.meaning());
}

Column FindColumn(const pb::ParquetSchema& schema, std::string_view name) {
  if (schema.old_rows()) {
    throw Error(ErrorKind::kInvalid,
                "to read a column of Parquet rows of eshuf 0.2.0, add their dataset again");
  }
  Column column;
  std::string others;
  for (const pb::ParquetField* each : InRowOrder(schema.row())) {
    AddParts(*each, {}, column);
    others += " `" + each->name() + '`';
    if (each->name() != name) continue;
    column.set_type(TypeOf(*each));
    return column;
  }
  throw Error(ErrorKind::kInvalid, "the rows have no column `{}`, only{:.500}", name, others);
}

}  // namespace

pb::Field FindField(const pb::Format& format, std::string_view name) {
  pb::Field field;
  field.set_name(std::string(name));
  if (IsParquet(format)) {
    *field.mutable_column() = FindColumn(ParseParquetHeader(format.header()), name);
  } else if (format.name() != "jsonl") {
    throw Error(ErrorKind::kInvalid,
                "the column `{}` can be read only from the formats parquet and jsonl, and these "
                "records have the format {}",
                name, format.name());
  }
  return field;
}

}  // namespace eshuf
