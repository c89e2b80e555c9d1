#include "records/output/record_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "records/format/bytes_text.h"
#include "records/format/npy_header.h"
#include "records/format/parquet_header.h"
#include "records/format/record_format.h"
#include "records/format/tar.h"
#include "records/input/parquet_library.h"
#include "records/output/parquet_shards.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Around a TFRecord's payload: its length with a CRC, and a CRC.
constexpr size_t kTfrecordHeadBytes = 12;
constexpr size_t kTfrecordTailBytes = 4;

template <typename T>
std::string Numbers(std::string_view bytes) {
  std::vector<T> numbers(bytes.size() / sizeof(T));
  bytes.copy(reinterpret_cast<char*>(numbers.data()), numbers.size() * sizeof(T));
  return fmt::format("{}", fmt::join(numbers, " "));
}

struct NumberType {
  std::string_view numpy_code;
  std::string_view name;  // In the name of a format of tokens.
  std::string (*print)(std::string_view);
};

constexpr std::array kNumberTypes = std::to_array<NumberType>({
    {"|u1", "uint8", Numbers<uint8_t>},
    {"|i1", "int8", Numbers<int8_t>},
    {"<u2", "uint16", Numbers<uint16_t>},
    {"<i2", "int16", Numbers<int16_t>},
    {"<u4", "uint32", Numbers<uint32_t>},
    {"<i4", "int32", Numbers<int32_t>},
    {"<u8", "uint64", Numbers<uint64_t>},
    {"<i8", "int64", Numbers<int64_t>},
    {"<f4", "float32", Numbers<float>},
    {"<f8", "float64", Numbers<double>},
});

std::string WithoutLineEnd(std::string_view line) {
  if (line.ends_with('\n')) line.remove_suffix(1);
  if (line.ends_with('\r')) line.remove_suffix(1);
  return std::string(line);
}

std::string SampleAsText(std::string_view sample) {
  std::vector<std::string> lines;
  while (const std::optional<TarMember> member = ParseTarMember(sample)) {
    if (member->kind == TarMember::Kind::kFile) {
      const std::string_view data = sample.substr(member->head_bytes, member->data_bytes);
      lines.push_back(member->name + ": " + WithoutLineEnd(BytesAsText(data)));
    }
    sample.remove_prefix(std::min(member->bytes(), sample.size()));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

std::string RowAsText(std::string_view header, std::string_view row) {
  FileInMemory file;
  const auto writer = ParquetWriter::Open(header, PageCodec::kNone, 1, file);
  writer->Append(row, std::array{static_cast<uint32_t>(row.size())});
  writer->Finish();
  return FirstRowAsText(file.bytes);
}

}  // namespace

std::string RecordAsText(const pb::Format& format, std::string_view record) {
  if (IsParquet(format)) return RowAsText(format.header(), record);
  if (MakeRecordFormat(format)->is_text()) return WithoutLineEnd(record);
  const std::string& name = format.name();
  if (name.starts_with("webdataset")) return SampleAsText(record);
  if (name.starts_with("tfrecord")) {
    record.remove_prefix(kTfrecordHeadBytes);
    record.remove_suffix(kTfrecordTailBytes);
  }
  const std::string code =
      name.starts_with("npy") ? NpyHeader::FromDictionary(format.header()).type : "";
  for (const NumberType& type : kNumberTypes) {
    const bool is_named = (name + ":").find(fmt::format(":{}:", type.name)) != std::string::npos;
    if (is_named || code == type.numpy_code) return type.print(record);
  }
  return BytesAsText(record);
}

std::string HeaderAsText(const pb::Format& format) {
  return MakeRecordFormat(format)->is_text() ? WithoutLineEnd(format.header()) : "";
}

}  // namespace eshuf
