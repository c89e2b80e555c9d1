#include "records/format/parquet_header.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kVersionLine = "{\"version\":2}\n";
constexpr std::string_view kPickColumns =
    "`shuffle` and `dataset add` can leave it out with --columns";

// Its columns are known only as texts, which are good for comparing them.
pb::ParquetSchema ParseFirstVersion(std::string_view header) {
  const size_t line_end = header.find('\n');
  const auto line = nlohmann::json::parse(header.substr(0, line_end));
  if (line.at("version") != 1) {
    throw Error(ErrorKind::kInvalid, "these Parquet rows need a newer eshuf");
  }
  pb::ParquetSchema schema;
  schema.set_old_rows(true);
  schema.set_settled(true);
  schema.add_files(std::string(header.substr(line_end + 1)));
  for (const auto& column : line.at("columns")) {
    pb::ParquetField& field = *schema.mutable_row()->add_children();
    field.set_name(column.at(0).get<std::string>());
    field.set_type(column.at(1).get<std::string>());
    if (column.size() > 2) field.set_meaning(" " + column.at(2).get<std::string>());
  }
  return schema;
}

std::string PathOf(const std::string& parent, const pb::ParquetField& child) {
  if (child.name().empty()) return parent + "[]";
  return parent.empty() ? child.name() : parent + '.' + child.name();
}

void RequireChildren(const pb::ParquetField& wanted, const pb::ParquetField& found,
                     const std::string& path, std::string_view otherwise) {
  for (const pb::ParquetField& child : wanted.children()) {
    if (FindChild(found, child.name()) != nullptr) continue;
    throw Error(ErrorKind::kInvalid, "column `{}` is {}. {}", PathOf(path, child), otherwise,
                kPickColumns);
  }
}

// Arrow cannot read a list of a fixed size that is null, or whose struct is.
bool MayBeNull(const pb::ParquetField& field) {
  return field.type() == "struct" ? std::ranges::all_of(field.children(), MayBeNull)
                                  : !field.fixed_size();
}

bool HasOnlyNullsFor(const pb::ParquetField& field, std::string_view classes) {
  if (field.children().empty()) return field.type() == kNullType;
  return std::ranges::all_of(field.children(), [&](const pb::ParquetField& child) {
    const bool named = classes.find("{" + child.name() + ": ") != std::string::npos;
    return (field.type() == "struct" && !named) || HasOnlyNullsFor(child, classes);
  });
}

// Whether `meaning` only adds class names, for parts of the field that hold no values.
bool MayTake(const pb::ParquetField& field, std::string_view meaning) {
  return meaning.starts_with(field.meaning() + std::string(kClassNames)) &&
         HasOnlyNullsFor(field, meaning);
}

// Returns whether `other` gave a type to anything that was only null, or one with nulls to pandas.
bool Widen(pb::ParquetField& field, const pb::ParquetField& other, const std::string& path) {
  field.set_required(field.required() && other.required());
  if (other.type() == kNullType && MayBeNull(field)) return false;
  if (field.type() == kNullType && MayBeNull(other)) {
    field = other;
    field.set_required(false);
    return true;
  }
  if (MayTake(field, other.meaning())) field.set_meaning(other.meaning());
  if (field.type() != other.type() ||
      (field.meaning() != other.meaning() && !MayTake(other, field.meaning()))) {
    throw Error(ErrorKind::kInvalid, "column `{}` is {:.300}, not {:.300}. {}", path,
                other.type() + other.meaning(), field.type() + field.meaning(), kPickColumns);
  }
  if (field.zone().empty()) field.set_zone(other.zone());
  if (!other.zone().empty() && other.zone() != field.zone()) {
    throw Error(ErrorKind::kInvalid,
                "column `{}` has the time zone {:.100}, not {:.100}. {}, or give all times the "
                "first zone with --format parquet:unchecked",
                path, other.zone(), field.zone(), kPickColumns);
  }
  RequireChildren(field, other, path, "missing");
  RequireChildren(other, field, path, "extra");
  JoinCategories(field, other);
  bool typed = other.masked() && !field.masked();
  if (typed) field.set_masked(true);
  for (pb::ParquetField& child : *field.mutable_children()) {
    typed |= Widen(child, *FindChild(other, child.name()), PathOf(path, child));
  }
  return typed;
}

// The files in a header say these too, and earlier releases did not repeat them.
void ClearRepeatedFacts(pb::ParquetField& field) {
  field.clear_masked();
  field.clear_zone();
  for (pb::ParquetField& child : *field.mutable_children()) ClearRepeatedFacts(child);
}

}  // namespace

void RequireServedShards(std::string_view format_name) {
  if (format_name != kParquetName) return;
  throw Error(ErrorKind::kInvalid,
              "the cluster holds this epoch as rows, of which clients make Parquet: use `eshuf "
              "get`, `eshuf export`, `eshuf cat` or the Python package");
}

pb::ParquetSchema ParseParquetHeader(std::string_view header) {
  try {
    if (!header.starts_with(kVersionLine)) return ParseFirstVersion(header);
  } catch (const nlohmann::json::exception& error) {
    throw Error(ErrorKind::kInvalid, "not a header of Parquet rows: {}", error.what());
  }
  pb::ParquetSchema schema;
  if (!schema.ParseFromString(std::string(header.substr(kVersionLine.size()))) ||
      schema.files().empty()) {
    throw Error(ErrorKind::kInvalid, "not a header of Parquet rows");
  }
  return schema;
}

std::string ParquetHeaderOf(const pb::ParquetSchema& schema) {
  return std::string(kVersionLine) + schema.SerializeAsString();
}

std::string ParquetHeaderIdentity(std::string_view header) {
  pb::ParquetSchema schema = ParseParquetHeader(header);
  ClearRepeatedFacts(*schema.mutable_row());
  return schema.SerializeAsString();
}

bool HasOldRows(const pb::Format& format) {
  return IsParquet(format) && ParseParquetHeader(format.header()).old_rows();
}

const pb::ParquetField* FindChild(const pb::ParquetField& parent, std::string_view name) {
  const auto child = std::ranges::find(parent.children(), name, &pb::ParquetField::name);
  return child == parent.children().end() ? nullptr : &*child;
}

void JoinCategories(pb::ParquetField& field, const pb::ParquetField& other) {
  if (!field.has_categories() || !other.has_categories()) return field.clear_categories();
  pb::ParquetField::Categories& own = *field.mutable_categories();
  const auto& more = other.categories().values();
  const bool same = own.values().empty() || more.empty() || std::ranges::equal(own.values(), more);
  own.set_ordered(same && own.ordered() && other.categories().ordered());
  if (same && !own.values().empty()) return;
  std::set<std::string> known(own.values().begin(), own.values().end());
  for (const std::string& value : more) {
    if (known.insert(value).second) own.add_values(value);
  }
  if (own.ByteSizeLong() > kCategoriesBytesMax) field.clear_categories();
}

void JoinSchemas(pb::ParquetSchema& schema, const pb::ParquetSchema& other) {
  if (other.no_rows() && !schema.row().children().empty()) return;
  if (schema.no_rows()) return schema.CopyFrom(other);
  if (schema.old_rows() != other.old_rows()) {
    throw Error(ErrorKind::kInvalid, "one has the rows of eshuf 0.2.0. Add that one again");
  }
  const std::string before = schema.SerializeAsString();
  if (Widen(*schema.mutable_row(), other.row(), "")) {
    schema.mutable_files()->MergeFrom(other.files());
  }
  if (schema.old_rows() && schema.row().SerializeAsString() != other.row().SerializeAsString()) {
    throw Error(ErrorKind::kInvalid,
                "eshuf 0.2.0 stored their columns in different orders. Add both again");
  }
  auto& notes = *schema.mutable_notes();
  const auto differs = [&](const auto& note) {
    return std::ranges::count(other.notes(), note) == 0;
  };
  notes.erase(std::remove_if(notes.begin(), notes.end(), differs), notes.end());
  if (schema.SerializeAsString() != before) schema.set_settled(false);
}

}  // namespace eshuf
