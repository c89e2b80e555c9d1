// A row of Parquet as text for people.
#include <arrow/array.h>
#include <arrow/io/memory.h>
#include <arrow/scalar.h>
#include <arrow/table.h>
#include <fmt/format.h>
#include <parquet/arrow/reader.h>
#include <parquet/exception.h>

#include <string>
#include <vector>

#include "records/format/bytes_text.h"
#include "records/input/parquet_library.h"

namespace eshuf {
namespace {

template <typename T>
T ValueOf(arrow::Result<T> result) {
  PARQUET_THROW_NOT_OK(result.status());
  return std::move(result).ValueUnsafe();
}

std::string TextOf(const arrow::Scalar& value, bool is_nested) {  // NOLINT(misc-no-recursion)
  if (!value.is_valid) return "null";
  std::vector<std::string> parts;
  if (const auto* const list = dynamic_cast<const arrow::BaseListScalar*>(&value)) {
    for (int64_t i = 0; i < list->value->length(); ++i) {
      parts.push_back(TextOf(*ValueOf(list->value->GetScalar(i)), true));
    }
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (const auto* const fields = dynamic_cast<const arrow::StructScalar*>(&value)) {
    for (int i = 0; i < value.type->num_fields(); ++i) {
      parts.push_back(value.type->field(i)->name() + ": " + TextOf(*fields->value[i], true));
    }
    return fmt::format("{{{}}}", fmt::join(parts, ", "));
  }
  if (const auto* const category = dynamic_cast<const arrow::DictionaryScalar*>(&value)) {
    return TextOf(*ValueOf(category->GetEncodedValue()), is_nested);
  }
  if (const auto* const extension = dynamic_cast<const arrow::ExtensionScalar*>(&value)) {
    return TextOf(*extension->value, is_nested);
  }
  if (const auto* const bytes = dynamic_cast<const arrow::BaseBinaryScalar*>(&value)) {
    const bool is_text = arrow::is_string(value.type->id());
    const std::string text = is_text ? std::string(bytes->view()) : BytesAsText(bytes->view());
    return is_nested ? '"' + text + '"' : text;
  }
  return value.ToString();
}

}  // namespace

std::string FirstRowAsText(std::string_view file) {
  try {
    parquet::ArrowReaderProperties properties(/*use_threads=*/false);
    properties.set_pre_buffer(false);
    properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    const auto bytes = std::make_shared<arrow::Buffer>(file);
    parquet::arrow::FileReaderBuilder builder;
    PARQUET_THROW_NOT_OK(builder.Open(std::make_shared<arrow::io::BufferReader>(bytes)));
    const auto reader = ValueOf(builder.properties(properties)->Build());
    const std::shared_ptr<arrow::Table> table = ValueOf(reader->ReadTable());
    std::vector<std::string> lines;
    lines.reserve(table->num_columns());
    for (int i = 0; i < table->num_columns(); ++i) {
      lines.push_back(table->field(i)->name() + ": " +
                      TextOf(*ValueOf(table->column(i)->GetScalar(0)), false));
    }
    return fmt::format("{}", fmt::join(lines, "\n"));
  } catch (const parquet::ParquetException& error) {
    throw Error(ErrorKind::kInvalid, "Arrow cannot read this row: {}", error.what());
  }
}

}  // namespace eshuf
