#include "records/arrow/schema.h"

#include <arrow/extension_type.h>
#include <arrow/io/memory.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>
#include <parquet/file_writer.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "records/arrow/categories.h"
#include "records/arrow/parquet_file.h"
#include "records/input/parquet_library.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using parquet::LogicalType;
using parquet::arrow::SchemaField;
using parquet::schema::GroupNode;
using parquet::schema::Node;
using parquet::schema::PrimitiveNode;

// Headers store these words, so they are eshuf's own, and do not change with Arrow's version.
constexpr std::array kPhysicalTypes = std::to_array<std::string_view>(
    {"boolean", "int32", "int64", "int96", "float", "double", "bytes", "bytes"});
constexpr std::array kTimeUnits = std::to_array<std::string_view>({"s", "ms", "us", "ns"});
constexpr std::array kNamesOfUtc =
    std::to_array<std::string_view>({"+00:00", "Etc/GMT", "Etc/UTC", "GMT", "Z", "utc"});

template <typename Time>
std::string TimeOf(std::string_view name, const LogicalType& type) {
  const auto& time = dynamic_cast<const Time&>(type);
  return fmt::format("{}[{}{}]", name, kTimeUnits.at(time.time_unit()),
                     time.is_adjusted_to_utc() ? ", UTC" : "");
}

std::string TypeOf(const parquet::ColumnDescriptor& column) {
  std::string stored(kPhysicalTypes.at(column.physical_type()));
  if (column.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY) {
    stored += fmt::format("[{}]", column.type_length());
  }
  const LogicalType& type = *column.logical_type();
  switch (type.type()) {
    case LogicalType::Type::NIL:
      return column.schema_node()->is_optional() ? std::string(kNullType) : stored;
    case LogicalType::Type::INT: {
      const auto& integer = dynamic_cast<const parquet::IntLogicalType&>(type);
      return fmt::format("{}int{}", integer.is_signed() ? "" : "u", integer.bit_width());
    }
    case LogicalType::Type::DECIMAL:
      return fmt::format("decimal({}, {}) in {}", column.type_precision(), column.type_scale(),
                         stored);
    case LogicalType::Type::TIME:
      return TimeOf<parquet::TimeLogicalType>("time", type);
    case LogicalType::Type::TIMESTAMP:
      return TimeOf<parquet::TimestampLogicalType>("timestamp", type);
    case LogicalType::Type::GEOMETRY:
      return fmt::format("geometry({})",
                         dynamic_cast<const parquet::GeometryLogicalType&>(type).crs());
    case LogicalType::Type::GEOGRAPHY: {
      const auto& geography = dynamic_cast<const parquet::GeographyLogicalType&>(type);
      return fmt::format("geography({}, {})", geography.crs(),
                         static_cast<int>(geography.algorithm()));
    }
    case LogicalType::Type::STRING:
      return "string";
    case LogicalType::Type::ENUM:
      return "enum";
    case LogicalType::Type::DATE:
      return "date";
    case LogicalType::Type::INTERVAL:
      return "interval";
    case LogicalType::Type::JSON:
      return "json";
    case LogicalType::Type::BSON:
      return "bson";
    case LogicalType::Type::UUID:
      return "uuid";
    case LogicalType::Type::FLOAT16:
      return "float16";
    default:
      return stored;
  }
}

// The parameters are JSON as a rule, which writers space and order in their own ways.
std::string Extension(std::string_view name, const std::string& parameters) {
  const Json json = ParseNote(parameters);
  return fmt::format(" as {}{}", name,
                     json.is_discarded() ? parameters : nlohmann::json(json).dump());
}

std::string MeaningOf(const arrow::Field& field) {
  std::string meaning;
  if (const auto* known = dynamic_cast<const arrow::ExtensionType*>(field.type().get())) {
    meaning = Extension(known->extension_name(), known->Serialize());
  } else if (const auto& pairs = field.metadata()) {
    if (const auto name = pairs->Get("ARROW:extension:name"); name.ok()) {
      meaning = Extension(*name, pairs->Get("ARROW:extension:metadata").ValueOr(""));
    }
    for (const auto& [key, value] : pairs->sorted_pairs()) {
      if (key.starts_with("_PL_ENUM_VALUES")) meaning += " as Polars' enum of " + value;
    }
  }
  const std::shared_ptr<arrow::DataType> type = StorageOf(field.type());
  if (const auto* duration = dynamic_cast<const arrow::DurationType*>(type.get())) {
    meaning += fmt::format(" as duration[{}]", kTimeUnits.at(duration->unit()));
  }
  if (const auto* list = dynamic_cast<const arrow::FixedSizeListType*>(type.get())) {
    meaning += fmt::format(" of {} elements", list->list_size());
  }
  return meaning;
}

std::string ZoneOf(const arrow::Field& field) {
  const auto* time = dynamic_cast<const arrow::TimestampType*>(StorageOf(field.type()).get());
  if (time == nullptr) return "";
  return std::ranges::count(kNamesOfUtc, time->timezone()) > 0 ? "UTC" : time->timezone();
}

void Describe(const SchemaField& read, const parquet::SchemaDescriptor& leaves,
              pb::ParquetField& field);

void DescribeStruct(const SchemaField& read, const parquet::SchemaDescriptor& leaves,
                    pb::ParquetField& field) {
  field.set_type("struct");
  for (const SchemaField& part : read.children) {
    if (FindChild(field, part.field->name()) != nullptr) {
      throw parquet::ParquetException("two columns are named `", part.field->name(), "`");
    }
    pb::ParquetField& child = *field.add_children();
    child.set_name(part.field->name());
    Describe(part, leaves, child);
  }
}

void Describe(const SchemaField& read, const parquet::SchemaDescriptor& leaves,
              pb::ParquetField& field) {
  field.set_required(!read.field->nullable());
  field.set_meaning(MeaningOf(*read.field));
  field.set_zone(ZoneOf(*read.field));
  if (read.is_leaf()) return field.set_type(TypeOf(*leaves.Column(read.column_index)));
  if (read.children.empty()) {
    throw parquet::ParquetException("`", read.field->name(), "` has no columns");
  }
  const arrow::Type::type kind = StorageOf(read.field->type())->id();
  if (kind == arrow::Type::STRUCT) return DescribeStruct(read, leaves, field);
  field.set_fixed_size(kind == arrow::Type::FIXED_SIZE_LIST);
  field.set_type(kind == arrow::Type::MAP ? "map" : "list");
  pb::ParquetField& element = *field.add_children();
  Describe(read.children.front(), leaves, element);
  if (kind != arrow::Type::MAP) return;
  element.mutable_children(0)->set_name("key");
  element.mutable_children(1)->set_name("value");
}

// The stored columns, and then those that only the metadata or the folders hold.
pb::ParquetField ColumnsOf(const FileSchema& own, std::span<const std::string> folder_keys) {
  pb::ParquetField row = *own.row().shape;
  const auto add = [&](const std::string& name, const char* type) {
    if (FindChild(row, name) != nullptr) return;
    pb::ParquetField& column = *row.add_children();
    column.set_name(name);
    column.set_type(type);
  };
  if (const auto index = FindRangeIndex(own.notes(), own.metadata().num_rows())) {
    add(index->name, "int64");
  }
  for (const std::string& key : folder_keys) add(key, "string");
  return row;
}

void KeepColumns(std::span<const std::string> names, pb::ParquetSchema& schema) {
  const pb::ParquetField all = schema.row();
  schema.mutable_row()->clear_children();
  for (const std::string& name : names) {
    if (FindChild(schema.row(), name) != nullptr) {
      throw parquet::ParquetException("--columns names `", name, "` twice");
    }
    if (const pb::ParquetField* column = FindChild(all, name)) {
      *schema.mutable_row()->add_children() = *column;
    } else if (!schema.no_rows()) {
      std::string found;
      for (const pb::ParquetField& other : all.children()) found += " `" + other.name() + '`';
      throw parquet::ParquetException(
          fmt::format("it has no column `{}`, only{:.500}", name, found));
    }
  }
}

pb::ParquetSchema SchemaOf(ParquetFile& file, const FileSchema& own,
                           std::span<const std::string> folder_keys,
                           std::span<const std::string> columns) {
  pb::ParquetSchema schema;
  schema.set_no_rows(file.footer().rows_before.back() == 0);
  *schema.mutable_row() = ColumnsOf(own, folder_keys);
  if (!columns.empty()) KeepColumns(columns, schema);
  for (pb::ParquetField& column : *schema.mutable_row()->mutable_children()) {
    const FieldView stored = own.row().Child(column.name());
    if (stored.shape != nullptr) ReadCategories(file, *stored.read, column);
  }
  for (const auto& [key, value] : own.notes()) {
    if (IsPlainNote(key)) schema.add_notes(key + Sha256(value));
  }
  const GroupNode& root = *own.metadata().schema()->group_node();
  parquet::schema::NodeVector nodes;
  for (int i = 0; i < root.field_count(); ++i) nodes.push_back(CopyOf(*root.field(i)));
  schema.add_files(EmptyFile(root.name(), nodes, own.metadata().key_value_metadata()));
  return schema;
}

}  // namespace

FieldView FieldView::Child(std::string_view name) const {
  const auto child = std::ranges::find(shape->children(), name, &pb::ParquetField::name);
  if (child == shape->children().end()) return {};
  return Child(static_cast<int>(child - shape->children().begin()));
}

FileSchema::FileSchema(std::shared_ptr<parquet::FileMetaData> metadata)
    : metadata_(std::move(metadata)) {
  parquet::ArrowReaderProperties properties;
  properties.set_arrow_extensions_enabled(true);
  parquet::arrow::SchemaManifest manifest;
  PARQUET_THROW_NOT_OK(parquet::arrow::SchemaManifest::Make(
      metadata_->schema(), metadata_->key_value_metadata(), properties, &manifest));
  has_arrow_schema_ = manifest.origin_schema != nullptr;
  // Like Arrow, this prefers the metadata in Arrow's schema to the file's own.
  for (const auto& pairs : {has_arrow_schema_ ? manifest.origin_schema->metadata() : nullptr,
                            metadata_->key_value_metadata()}) {
    for (int64_t i = 0; pairs && i < pairs->size(); ++i) {
      if (pairs->key(i) != kArrowKey) notes_.emplace(pairs->key(i), pairs->value(i));
    }
  }
  read_.children = std::move(manifest.schema_fields);
  DescribeStruct(read_, *metadata_->schema(), row_);
  AddMeanings(notes_, row_);
}

std::shared_ptr<arrow::DataType> StorageOf(const std::shared_ptr<arrow::DataType>& type) {
  const auto* extension = dynamic_cast<const arrow::ExtensionType*>(type.get());
  return extension != nullptr ? extension->storage_type() : type;
}

parquet::schema::NodePtr CopyOf(const Node& node, const std::string& name,
                                parquet::Repetition::type repetition) {
  const auto type = node.logical_type()->is_valid() ? node.logical_type() : LogicalType::None();
  if (node.is_primitive()) {
    const auto& leaf = dynamic_cast<const PrimitiveNode&>(node);
    return PrimitiveNode::Make(name, repetition, type, leaf.physical_type(), leaf.type_length(),
                               node.field_id());
  }
  const auto& group = dynamic_cast<const GroupNode&>(node);
  parquet::schema::NodeVector fields;
  for (int i = 0; i < group.field_count(); ++i) fields.push_back(CopyOf(*group.field(i)));
  // No logical type stands for just these.
  if (type->is_none() || node.converted_type() == parquet::ConvertedType::MAP_KEY_VALUE) {
    return GroupNode::Make(name, repetition, fields, node.converted_type(), node.field_id());
  }
  return GroupNode::Make(name, repetition, fields, type, node.field_id());
}

parquet::schema::NodePtr CopyOf(const Node& node) {
  return CopyOf(node, node.name(), node.repetition());
}

std::string EmptyFile(const std::string& root_name, const parquet::schema::NodeVector& columns,
                      std::shared_ptr<const arrow::KeyValueMetadata> pairs) {
  const auto root = GroupNode::Make(root_name, parquet::Repetition::REQUIRED, columns);
  // Without the library's version, a part that is sent again has the same header.
  const auto properties = parquet::WriterProperties::Builder().created_by("eshuf")->build();
  PARQUET_ASSIGN_OR_THROW(const auto file, arrow::io::BufferOutputStream::Create());
  parquet::ParquetFileWriter::Open(file, std::static_pointer_cast<GroupNode>(root), properties,
                                   std::move(pairs))
      ->Close();
  PARQUET_ASSIGN_OR_THROW(const auto bytes, file->Finish());
  return bytes->ToString();
}

std::shared_ptr<parquet::FileMetaData> MetadataOf(const std::string& empty_file) {
  return parquet::ReadMetaData(
      std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(empty_file)));
}

void RequireArrow() {}

pb::ParquetSchema ReadParquetSchema(const pb::InputFile& file,
                                    std::span<const std::string> folder_keys,
                                    std::span<const std::string> columns,
                                    FooterFindings* findings) {
  ParquetFile opened(file);
  try {
    if (findings != nullptr) {
      findings->last_joint = opened.FindLastJoint();
      const parquet::FileMetaData& footer = *opened.footer().metadata;
      if (footer.num_row_groups() > 0 && footer.num_columns() > 0) {
        findings->is_zstd =
            footer.RowGroup(0)->ColumnChunk(0)->compression() == parquet::Compression::ZSTD;
      }
    }
    const FileSchema own(opened.footer().metadata);
    pb::ParquetSchema schema = SchemaOf(opened, own, folder_keys, columns);
    if (findings != nullptr && columns.empty() && !schema.no_rows())
      findings->absent_column = FindAbsentColumn(own.notes(), schema.row());
    return schema;
  } catch (const Error&) {
    throw;
  } catch (const std::exception& error) {
    opened.CheckUnchanged();
    throw Error(ErrorKind::kInvalid, "{}: {}", file.path(), error.what());
  }
}

}  // namespace eshuf
