// `npy`: a NumPy array file, where a record is one index of the first axis.
// pb::Format::header is the array's Python dictionary, with 0 for the number of rows.

#include <fmt/format.h>

#include <charconv>
#include <vector>

#include "records/format/magic.h"
#include "records/format/row_cutter.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kNpyMagic = "\x93NUMPY";
constexpr size_t kVersionEnd = 8;
constexpr size_t kAlignment = 64;
constexpr size_t kRowsDigits = 21;  // NumPy leaves room for the count to grow.

struct Array {
  std::string type;  // Such as "<u2".
  uint64_t rows = 0;
  std::vector<uint64_t> row_shape;
  uint64_t row_bytes = 0;

  [[nodiscard]] std::string Dictionary(uint64_t with_rows) const {
    return fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}, {}), }}", type,
                       with_rows, fmt::join(row_shape, ", "));
  }
};

Error Malformed() { return {ErrorKind::kInvalid, "its NumPy header cannot be read"}; }

// What follows `'key':` in the dictionary.
std::string_view ValueOf(std::string_view dictionary, std::string_view key) {
  const size_t colon = dictionary.find(':', dictionary.find(key));
  if (colon == std::string::npos) throw Malformed();
  const size_t begin = dictionary.find_first_not_of(' ', colon + 1);
  if (begin == std::string::npos) throw Malformed();
  return dictionary.substr(begin);
}

std::vector<uint64_t> NumbersIn(std::string_view text) {
  std::vector<uint64_t> numbers;
  while (true) {
    text.remove_prefix(std::min(text.find_first_of("0123456789"), text.size()));
    if (text.empty()) return numbers;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), numbers.emplace_back());
    if (error != std::errc()) throw Malformed();
    text.remove_prefix(end - text.data());
  }
}

uint64_t ItemBytes(std::string_view type) {
  const std::vector<uint64_t> numbers = NumbersIn(type);
  if (type.size() < 3 || numbers.empty() || numbers[0] >= kGiB ||
      std::string_view("biufcmMSUV").find(type[1]) == std::string::npos) {
    throw Error(ErrorKind::kInvalid,
                "its array holds objects or named fields. Save it as an array of numbers");
  }
  return numbers[0] * (type[1] == 'U' ? 4 : 1);
}

Array ParseArray(std::string_view dictionary) {
  const std::string_view descr = ValueOf(dictionary, "descr");
  const bool quoted = descr[0] == '\'' || descr[0] == '"';
  Array array{.type = std::string(quoted ? descr.substr(1, descr.find(descr[0], 1) - 1) : "")};
  array.row_bytes = ItemBytes(array.type);
  const std::string_view tuple = ValueOf(dictionary, "shape");
  const std::vector<uint64_t> shape = NumbersIn(tuple.substr(0, tuple.find(')')));
  if (shape.size() < 2) {
    throw Error(ErrorKind::kInvalid,
                "its array has no rows, only single values. Save it after "
                "`.reshape(-1, TOKENS_IN_A_ROW)`, or `.reshape(-1, 1)` to shuffle those values");
  }
  if (!ValueOf(dictionary, "fortran_order").starts_with("False")) {
    throw Error(ErrorKind::kInvalid,
                "its array is in Fortran order. Save it after `numpy.ascontiguousarray`");
  }
  array.rows = shape[0];
  array.row_shape.assign(shape.begin() + 1, shape.end());
  for (const uint64_t length : array.row_shape) {
    array.row_bytes = std::min(array.row_bytes * std::min(length, kGiB * 4 - 1), kGiB * 4);
  }
  if (array.row_bytes == 0 || array.row_bytes == kGiB * 4) {
    throw Error(ErrorKind::kInvalid, "its array's rows are empty, or of 4 GiB or more");
  }
  return array;
}

class NpyCutter final : public RowCutter {
 public:
  using RowCutter::RowCutter;

  std::optional<Preamble> ReadPreamble(std::string_view head, bool at_end) override {
    if (!head.starts_with(kNpyMagic)) {
      Refuse(0, "{}",
             ForeignMagicInBinary(head).value_or(
                 "it has no NumPy header. For bare rows of tokens, use --format fixed:BYTES"));
    }
    const std::optional<std::string_view> dictionary = DictionaryIn(head);
    if (!dictionary && at_end) Refuse(head.size(), "the file is cut short within its NumPy header");
    if (!dictionary) return std::nullopt;
    try {
      array_ = ParseArray(*dictionary);
    } catch (const Error& error) {
      Refuse(0, "{}", error.what());
    }
    rows_offset_ = dictionary->end() - head.begin();
    return Preamble{.bytes = rows_offset_, .header = array_.Dictionary(0)};
  }

  void CheckLength(uint64_t file_bytes) const override {
    const uint64_t rows = (file_bytes - rows_offset_) / array_.row_bytes;
    const uint64_t end = rows_offset_ + (std::min(rows, array_.rows) * array_.row_bytes);
    if (rows < array_.rows) {
      Refuse(end, "the file is cut short: it has {} of its header's {} rows", rows, array_.rows);
    }
    if (end < file_bytes) Refuse(end, "more follows the {} rows of its header", array_.rows);
  }

 private:
  [[nodiscard]] std::optional<std::string_view> DictionaryIn(std::string_view head) const {
    if (head.size() < kVersionEnd + 4) return std::nullopt;
    const int version = static_cast<unsigned char>(head[kNpyMagic.size()]);
    if (version < 1 || version > 3) Refuse(0, "version {} of NumPy's format is unknown", version);
    const size_t begin = kVersionEnd + (version == 1 ? 2 : 4);
    const size_t size =
        version == 1 ? LoadAs<uint16_t>(&head[kVersionEnd]) : LoadAs<uint32_t>(&head[kVersionEnd]);
    if (head.size() < begin + size) return std::nullopt;
    return head.substr(begin, size);
  }

  Array array_;
  uint64_t rows_offset_ = 0;
};

class NpyFormat final : public RecordFormat {
 public:
  explicit NpyFormat(Array array) : array_(std::move(array)) {}

  [[nodiscard]] uint64_t row_bytes() const override { return array_.row_bytes; }
  [[nodiscard]] bool has_header() const override { return true; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<NpyCutter>(file, array_.row_bytes);
  }

  [[nodiscard]] std::string ShardHeader(uint64_t records) const override {
    std::string dictionary = array_.Dictionary(records);
    dictionary.append(kRowsDigits - std::to_string(records).size(), ' ');
    dictionary.append(kAlignment - ((kVersionEnd + 2 + dictionary.size() + 1) % kAlignment), ' ');
    dictionary += '\n';
    std::string header(kNpyMagic);
    AppendAs<uint16_t>(header, 1);  // Version 1.0.
    AppendAs(header, static_cast<uint16_t>(dictionary.size()));
    return header + dictionary;
  }

 private:
  Array array_;
};

}  // namespace

std::unique_ptr<RecordFormat> MakeNpyFormat(const pb::Format& format) {
  return std::make_unique<NpyFormat>(format.header().empty() ? Array{}
                                                             : ParseArray(format.header()));
}

}  // namespace eshuf
