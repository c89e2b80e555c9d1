#include "records/arrow/categories.h"

#include <arrow/array.h>
#include <arrow/array/builder_binary.h>
#include <arrow/array/util.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/encoding.h>

#include <algorithm>

#include "records/format/parquet_header.h"

namespace eshuf {
namespace {

// A writer goes on without the dictionary when that grows too large, or changes.
bool HasOnlyCodes(const parquet::ColumnChunkMetaData& chunk) {
  return std::ranges::none_of(chunk.encoding_stats(), [](const parquet::PageEncodingStats& pages) {
    return pages.page_type != parquet::PageType::DICTIONARY_PAGE &&
           pages.encoding != parquet::Encoding::RLE_DICTIONARY &&
           pages.encoding != parquet::Encoding::PLAIN_DICTIONARY;
  });
}

// Without categories if the row group has no dictionary, or one that is too large.
pb::ParquetField DictionaryOf(ParquetFile& file, int group, int leaf) {
  static LimitedPool unlimited(UINT64_MAX);  // It outlives the file, which keeps a buffer.
  const auto reader = file.OpenFor(group, /*ahead_bytes=*/0, unlimited);
  const auto pages = reader->RowGroup(group)->GetColumnPageReader(leaf);
  const std::shared_ptr<parquet::Page> first = pages->NextPage();
  pb::ParquetField found;
  if (!first || first->type() != parquet::PageType::DICTIONARY_PAGE) return found;
  const int count = static_cast<const parquet::DictionaryPage&>(*first).num_values();
  // A value's size takes four bytes here, and at least two in a header.
  if (std::cmp_greater(first->size(), 2 * kCategoriesBytesMax)) return found;
  if (std::cmp_greater(count, kCategoriesBytesMax)) return found;
  const auto decoder = parquet::MakeTypedDecoder<parquet::ByteArrayType>(parquet::Encoding::PLAIN);
  decoder->SetData(count, first->data(), first->size());
  pb::ParquetField::Categories& categories = *found.mutable_categories();
  categories.set_ordered(true);
  for (parquet::ByteArray value; decoder->Decode(&value, 1) == 1;) {
    categories.add_values(value.ptr, value.len);
  }
  return found;
}

}  // namespace

void ReadCategories(ParquetFile& file, const parquet::arrow::SchemaField& read,
                    pb::ParquetField& column) {
  const parquet::FileMetaData& metadata = *file.footer().metadata;
  const auto* type = dynamic_cast<const arrow::DictionaryType*>(read.field->type().get());
  if (type == nullptr || !read.is_leaf() ||
      metadata.schema()->Column(read.column_index)->physical_type() != parquet::Type::BYTE_ARRAY) {
    return;
  }
  column.mutable_categories()->set_ordered(type->ordered());
  for (int group = 0; group < metadata.num_row_groups() && column.has_categories(); ++group) {
    const auto chunk = metadata.RowGroup(group)->ColumnChunk(read.column_index);
    if (chunk->num_values() == 0) continue;
    JoinCategories(column, HasOnlyCodes(*chunk) ? DictionaryOf(file, group, read.column_index)
                                                : pb::ParquetField());
  }
}

// Only an Arrow array can put values that no row uses into a dictionary, so this writes one of no
// rows.
void PutCategories(const pb::ParquetField::Categories& categories, parquet::ColumnWriter& writer) {
  arrow::BinaryBuilder builder;
  for (const std::string& value : categories.values()) PARQUET_THROW_NOT_OK(builder.Append(value));
  PARQUET_ASSIGN_OR_THROW(const auto values, builder.Finish());
  PARQUET_ASSIGN_OR_THROW(const auto codes, arrow::MakeEmptyArray(arrow::int32()));
  const arrow::DictionaryArray none(arrow::dictionary(arrow::int32(), arrow::binary()), codes,
                                    values);
  parquet::ArrowWriteContext context(arrow::system_memory_pool(),
                                     parquet::default_arrow_writer_properties().get());
  PARQUET_THROW_NOT_OK(writer.WriteArrow(nullptr, nullptr, 0, none, &context, false));
}

}  // namespace eshuf
