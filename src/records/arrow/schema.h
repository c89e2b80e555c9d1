// The schema of one Parquet file, in the terms in which files are compared.
#pragma once

#include <parquet/arrow/schema.h>
#include <parquet/metadata.h>

#include <memory>
#include <string>
#include <string_view>

#include "records/arrow/notes.h"
#include "records/format/parquet_header.h"

namespace eshuf {

// A field of a file, seen three ways. It lasts as long as its FileSchema.
struct FieldView {
  const pb::ParquetField* shape = nullptr;
  const parquet::arrow::SchemaField* read = nullptr;  // As Arrow reads it.
  const parquet::SchemaDescriptor* leaves = nullptr;

  [[nodiscard]] FieldView Child(int index) const {
    return {.shape = &shape->children(index), .read = &read->children.at(index), .leaves = leaves};
  }
  // Its `shape` is null if there is none.
  [[nodiscard]] FieldView Child(std::string_view name) const;
};

class FileSchema {
 public:
  // Throws parquet::ParquetException if Arrow cannot read it, or two fields have one name.
  explicit FileSchema(std::shared_ptr<parquet::FileMetaData> metadata);

  [[nodiscard]] const parquet::FileMetaData& metadata() const { return *metadata_; }
  [[nodiscard]] const Notes& notes() const { return notes_; }
  [[nodiscard]] bool has_arrow_schema() const { return has_arrow_schema_; }
  // A struct of the stored columns, without their categories.
  [[nodiscard]] FieldView row() const {
    return {.shape = &row_, .read = &read_, .leaves = metadata_->schema()};
  }

 private:
  std::shared_ptr<parquet::FileMetaData> metadata_;
  Notes notes_;
  bool has_arrow_schema_ = false;
  parquet::arrow::SchemaField read_;
  pb::ParquetField row_;
};

// The type itself, unless it is an extension.
std::shared_ptr<arrow::DataType> StorageOf(const std::shared_ptr<arrow::DataType>& type);

// A node has one parent, so a file's own cannot be put into another schema. A logical type that
// this Arrow does not know is left out, since it cannot be written.
parquet::schema::NodePtr CopyOf(const parquet::schema::Node& node, const std::string& name,
                                parquet::Repetition::type repetition);
parquet::schema::NodePtr CopyOf(const parquet::schema::Node& node);

// To a Parquet file without rows, and back.
std::string EmptyFile(const std::string& root_name, const parquet::schema::NodeVector& columns,
                      std::shared_ptr<const arrow::KeyValueMetadata> pairs);
std::shared_ptr<parquet::FileMetaData> MetadataOf(const std::string& empty_file);

}  // namespace eshuf
