// docs/internals/stored-formats.md gives the bytes of a Parquet row.
#include <fmt/format.h>

#include <algorithm>

#include "records/fields/field_reader.h"

namespace eshuf {
namespace {

// Past the row's end it gives zeros, which end every loop over levels.
class RowCursor {
 public:
  explicit RowCursor(RecordBytes& record) : record_(&record) {}

  [[nodiscard]] bool overran() const { return overran_; }

  uint32_t TakeNumber() {
    uint32_t number = 0;
    for (int shift = 0; shift < 32; shift += 7) {
      const uint32_t byte = TakeByte();
      number |= (byte & 0x7f) << shift;
      if (byte < 0x80) break;
    }
    return number;
  }

  uint64_t TakeLittleEndian(uint32_t bytes) {
    uint64_t value = 0;
    for (uint32_t i = 0; i < bytes; ++i) value |= uint64_t{TakeByte()} << (8 * i);
    return value;
  }

  void TakeString(const TextSink& text) {
    const uint64_t size = TakeNumber();
    uint64_t done = 0;
    do {
      const std::string_view part = TakeSome(size - done);
      text(done, part);
      done += part.size();
    } while (done < size && !overran_);
  }

  // Returns the part's highest level.
  uint32_t SkipPart(const pb::RowPart& part) {
    uint32_t highest = TakeNumber();
    if (highest == part.value_level()) SkipValues(part, 1);
    if (part.list_level() == 0 || highest < part.list_level()) return highest;
    while (const uint32_t count = TakeNumber()) {
      TakeNumber();  // The repetition level.
      const uint32_t level = TakeNumber();
      if (level == part.value_level()) SkipValues(part, count);
      highest = std::max(highest, level);
    }
    return highest;
  }

 private:
  std::string_view TakeSome(uint64_t most) {
    if (most == 0) return {};
    if (ahead_.empty()) ahead_ = record_->From(offset_);
    overran_ |= ahead_.empty();
    const std::string_view part = ahead_.substr(0, most);
    Skip(part.size());
    return part;
  }

  uint8_t TakeByte() {
    const std::string_view byte = TakeSome(1);
    return byte.empty() ? 0 : byte.front();
  }

  void Skip(uint64_t bytes) {
    offset_ += bytes;
    ahead_.remove_prefix(std::min<uint64_t>(bytes, ahead_.size()));
  }

  void SkipValues(const pb::RowPart& part, uint64_t count) {
    if (part.value_bytes() != 0) return Skip(count * part.value_bytes());
    for (; count > 0 && !overran_; --count) Skip(TakeNumber());
  }

  RecordBytes* record_;
  uint64_t offset_ = 0;
  std::string_view ahead_;  // Some of the bytes from that offset on.
  bool overran_ = false;
};

class RowFieldReader final : public FieldReader {
 public:
  explicit RowFieldReader(const pb::Field::Column& column) : column_(&column) {}

  FieldKind Read(RecordBytes& record, const TextSink& text) override {
    RowCursor row(record);
    uint32_t highest = 0;
    for (int index = 0; index + 1 < column_->parts_size(); ++index) {
      const pb::RowPart& part = column_->parts(index);
      if (highest >= part.shared_level()) highest = row.SkipPart(part);
    }
    const FieldKind kind = TakeValue(row, *column_->parts().rbegin(), text);
    return row.overran() ? FieldKind::kMalformed : kind;
  }

 private:
  FieldKind TakeValue(RowCursor& row, const pb::RowPart& part, const TextSink& text) const {
    if (row.TakeNumber() != part.value_level()) return FieldKind::kNull;
    if (column_->type() == pb::Field::Column::STRING) {
      row.TakeString(text);
      return FieldKind::kString;
    }
    const bool wide = part.value_bytes() == sizeof(uint64_t);
    const uint64_t bits = row.TakeLittleEndian(wide ? sizeof(uint64_t) : sizeof(uint32_t));
    const int64_t with_sign = wide ? static_cast<int64_t>(bits) : static_cast<int32_t>(bits);
    text(0, column_->type() == pb::Field::Column::SIGNED ? fmt::to_string(with_sign)
                                                         : fmt::to_string(bits));
    return FieldKind::kInteger;
  }

  const pb::Field::Column* column_;
};

}  // namespace

std::unique_ptr<FieldReader> MakeRowFieldReader(const pb::Field::Column& column) {
  return std::make_unique<RowFieldReader>(column);
}

}  // namespace eshuf
