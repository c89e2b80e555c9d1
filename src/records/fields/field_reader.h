// Reads one field of a JSON line or a Parquet row, and gives a value alike from either.
// It needs little memory, however large the record is.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "records/codec/record_bytes.h"
#include "records/fields/field.pb.h"

namespace eshuf {

enum class FieldKind : uint8_t {
  kString,
  kInteger,  // Of at most 64 bits.
  kNull,
  kOther,  // Another number, a boolean, an array or an object.
  kMissing,
  kMalformed,  // A JSON line breaks its format's rules, or a row does before the field's end.
};

// Takes a string's UTF-8 or an integer's decimal digits in parts, each with its offset in that
// text. The text may begin again at the offset 0.
using TextSink = std::function<void(uint64_t offset, std::string_view part)>;

// For one thread.
class FieldReader {
 public:
  virtual ~FieldReader() = default;

  // What `text` is given counts only for a string or an integer. Throws as the record does.
  virtual FieldKind Read(RecordBytes& record, const TextSink& text) = 0;
};

// Reads the object's last member of that name, as most parsers do. Like Python, it accepts NaN,
// Infinity and half a surrogate pair, which it gives as U+FFFD.
std::unique_ptr<FieldReader> MakeJsonFieldReader(std::string_view name);

// The column must outlive the reader.
std::unique_ptr<FieldReader> MakeRowFieldReader(const pb::Field::Column& column);

inline std::unique_ptr<FieldReader> MakeFieldReader(const pb::Field& field) {
  return field.has_column() ? MakeRowFieldReader(field.column())
                            : MakeJsonFieldReader(field.name());
}

}  // namespace eshuf
