// `npy`: a NumPy array file, where a record is one index of the first axis.
// pb::Format::header is the array's Python dictionary, with 0 for the number of rows.

#include <fmt/format.h>

#include <vector>

#include "records/format/magic.h"
#include "records/format/npy_header.h"
#include "records/format/row_cutter.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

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

Array ArrayOf(const NpyHeader& header) {
  Array array{.type = header.type, .row_bytes = header.item_bytes};
  const std::vector<uint64_t>& shape = header.shape;
  if (shape.size() < 2) {
    throw Error(ErrorKind::kInvalid,
                "its array has no rows, only single values. For documents of tokens, use --format "
                "tokens:TYPE:EOS. Or save it after "
                "`.reshape(-1, TOKENS_IN_A_ROW)`, or `.reshape(-1, 1)` to shuffle those values");
  }
  if (header.fortran_order) {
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
                 "it has no NumPy header. For documents of tokens, such as OLMo's, use --format "
                 "tokens:TYPE:EOS, and for bare rows --format fixed:BYTES"));
    }
    try {
      const std::optional<NpyHeader> header = NpyHeader::Read(head, at_end);
      if (!header) return std::nullopt;
      array_ = ArrayOf(*header);
      rows_offset_ = header->bytes;
    } catch (const Error& error) {
      Refuse(0, "{}", error.what());
    }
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
    dictionary.append(kAlignment - ((kNpyVersionEnd + 2 + dictionary.size() + 1) % kAlignment),
                      ' ');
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
  return std::make_unique<NpyFormat>(
      format.header().empty() ? Array{} : ArrayOf(NpyHeader::FromDictionary(format.header())));
}

}  // namespace eshuf
