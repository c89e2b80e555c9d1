// From the joined schemas of the inputs to the schema and the metadata of the shards.
#include <arrow/extension_type.h>
#include <arrow/ipc/writer.h>
#include <arrow/type.h>
#include <arrow/util/base64.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <deque>

#include "records/arrow/schema.h"
#include "records/input/parquet_library.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using parquet::LogicalType;
using parquet::Repetition;
using parquet::schema::GroupNode;
using parquet::schema::NodePtr;
using parquet::schema::NodeVector;

// A field as those sources have it that know its type. The first decides how it is written.
using Models = std::vector<FieldView>;

Models ModelsOf(const pb::ParquetField& child, const Models& parents) {
  Models models;
  for (const FieldView& parent : parents) {
    const FieldView model = parent.Child(child.name());
    if (model.shape != nullptr && model.shape->type() == child.type()) models.push_back(model);
  }
  return models;
}

// Lists and maps have the layout that Parquet now prescribes.
NodePtr NodeFor(const pb::ParquetField& field, const std::string& name, const Models& models) {
  const auto repetition = field.required() ? Repetition::REQUIRED : Repetition::OPTIONAL;
  if (field.children().empty()) {
    const FieldView& model = models.at(0);
    return CopyOf(*model.leaves->Column(model.read->column_index)->schema_node(), name, repetition);
  }
  const bool is_map = field.type() == "map";
  const pb::ParquetField& parent = is_map ? field.children(0) : field;
  const Models parents = is_map ? ModelsOf(parent, models) : models;
  const bool is_list = field.type() == "list";
  NodeVector parts;
  for (const pb::ParquetField& child : parent.children()) {
    parts.push_back(NodeFor(child, is_list ? "element" : child.name(), ModelsOf(child, parents)));
  }
  if (!is_map && !is_list) return GroupNode::Make(name, repetition, parts);
  const NodePtr elements =
      GroupNode::Make(is_map ? "key_value" : "list", Repetition::REPEATED, parts);
  return GroupNode::Make(name, repetition, {elements},
                         is_map ? LogicalType::Map() : LogicalType::List());
}

std::shared_ptr<arrow::DataType> WithParts(const arrow::DataType& type,
                                           const arrow::FieldVector& parts) {
  if (const auto* map = dynamic_cast<const arrow::MapType*>(&type)) {
    return std::make_shared<arrow::MapType>(parts.front(), map->keys_sorted());
  }
  if (const auto* list = dynamic_cast<const arrow::FixedSizeListType*>(&type)) {
    return arrow::fixed_size_list(parts.front(), list->list_size());
  }
  if (type.id() == arrow::Type::STRUCT) return arrow::struct_(parts);
  if (type.id() == arrow::Type::LARGE_LIST) return arrow::large_list(parts.front());
  return arrow::list(parts.front());
}

// Arrow cannot read a categorical within another column across row groups, so none has categories.
std::shared_ptr<arrow::DataType> WithCategories(const arrow::DictionaryType& type,
                                                const pb::ParquetField& field) {
  if (!field.has_categories()) return type.value_type();
  const int bits = std::min(type.bit_width(), 31);
  const bool fits = field.categories().values_size() < (1 << (bits - 1));
  return arrow::dictionary(fits ? type.index_type() : arrow::int32(), type.value_type(),
                           field.categories().ordered());
}

std::shared_ptr<arrow::Field> ArrowFieldFor(const pb::ParquetField& field, const Models& models) {
  const arrow::Field& model = *models.at(0).read->field;
  const std::shared_ptr<arrow::DataType> stored = StorageOf(model.type());
  std::shared_ptr<arrow::DataType> type = stored;
  arrow::FieldVector parts;
  for (const pb::ParquetField& child : field.children()) {
    parts.push_back(ArrowFieldFor(child, ModelsOf(child, models)));
  }
  if (!parts.empty()) type = WithParts(*stored, parts);
  if (const auto* categorical = dynamic_cast<const arrow::DictionaryType*>(stored.get())) {
    type = WithCategories(*categorical, field);
  }
  if (type->Equals(stored)) {
    type = model.type();
  } else if (const auto* extension = dynamic_cast<const arrow::ExtensionType*>(&*model.type())) {
    type = extension->Deserialize(type, extension->Serialize()).ValueOr(type);
  }
  return model.WithType(type)->WithNullable(!field.required());
}

bool HaveOneShape(const pb::ParquetField& one, const pb::ParquetField& other) {
  return one.type() == other.type() && one.required() == other.required() &&
         std::ranges::equal(one.children(), other.children(), HaveOneShape);
}

struct Columns {
  NodeVector nodes;
  arrow::FieldVector fields;

  void Add(const pb::ParquetField& column, const Models& models) {
    if (models.empty()) return AddUnstored(column);
    const FieldView& model = models.front();
    const GroupNode& root = *model.leaves->group_node();
    nodes.push_back(HaveOneShape(column, *model.shape)
                        ? CopyOf(*root.field(root.FieldIndex(column.name())))
                        : NodeFor(column, column.name(), models));
    fields.push_back(ArrowFieldFor(column, models));
  }

  // A folder's value, or pandas' index.
  void AddUnstored(const pb::ParquetField& column) {
    const bool text = column.type() == "string";
    nodes.push_back(parquet::schema::PrimitiveNode::Make(
        column.name(), Repetition::OPTIONAL, text ? LogicalType::String() : LogicalType::None(),
        text ? parquet::Type::BYTE_ARRAY : parquet::Type::INT64));
    fields.push_back(arrow::field(column.name(), text ? arrow::utf8() : arrow::int64()));
  }
};

std::string SettledFile(const pb::ParquetSchema& schema) {
  std::deque<FileSchema> files;
  Models rows;
  std::vector<NoteSource> sources;
  for (const std::string& bytes : schema.files()) {
    const FileSchema& file = files.emplace_back(MetadataOf(bytes));
    rows.push_back(file.row());
    sources.push_back({.notes = &file.notes(), .row = file.row().shape});
  }
  Columns columns;
  for (const pb::ParquetField& column : schema.row().children()) {
    columns.Add(column, ModelsOf(column, rows));
  }
  const FileSchema& first = files.front();
  const std::string& root_name = first.metadata().schema()->name();
  const Notes notes = TrueNotes(schema, sources);
  const auto same = [](const auto& field, const parquet::arrow::SchemaField& read) {
    return field->Equals(read.field);
  };
  if (notes == first.notes() && std::ranges::equal(columns.fields, rows[0].read->children, same)) {
    return EmptyFile(root_name, columns.nodes, first.metadata().key_value_metadata());
  }
  const auto pairs = std::make_shared<arrow::KeyValueMetadata>();
  for (const auto& [key, value] : notes) pairs->Append(key, value);
  if (std::ranges::any_of(files, &FileSchema::has_arrow_schema)) {
    PARQUET_ASSIGN_OR_THROW(const auto bytes,
                            arrow::ipc::SerializeSchema(arrow::Schema(columns.fields, pairs)));
    pairs->Append(kArrowKey, arrow::util::base64_encode(bytes->ToString()));
  }
  return EmptyFile(root_name, columns.nodes, pairs);
}

}  // namespace

void SettleSchema(pb::ParquetSchema& schema) {
  if (schema.settled()) return;
  try {
    std::string file = SettledFile(schema);
    schema.clear_files();
    schema.add_files(std::move(file));
    schema.set_settled(true);
  } catch (const std::exception& error) {
    throw Error(ErrorKind::kInvalid, "the schema of these Parquet rows cannot be written: {}",
                error.what());
  }
}

}  // namespace eshuf
