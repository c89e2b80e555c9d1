// The readers of one field. As JSON, the input must give the `id` that another parser finds, if
// that one accepts it. As a Parquet row, its first bytes say which columns come before the field.
#include <nlohmann/json.hpp>
#include <optional>
#include <regex>
#include <string>
#include <utility>
#include <vector>

#include "fuzz/harness.h"
#include "records/fields/field_reader.h"

namespace eshuf::fuzz {
namespace {

using Json = nlohmann::json;
using Value = std::pair<FieldKind, std::string>;

Value Read(FieldReader& reader, std::string_view record) {
  const std::vector<char> tight(record.begin(), record.end());
  RecordBytes bytes;
  bytes.Open({tight.data(), tight.size()});
  std::string text;
  const FieldKind kind = reader.Read(bytes, [&](uint64_t offset, std::string_view part) {
    CHECK(offset == 0 || offset == text.size());
    text.resize(offset);
    text += part;
  });
  return {kind, kind == FieldKind::kString || kind == FieldKind::kInteger ? text : ""};
}

// No value where the parsers may differ. The other skips a byte order mark,
// and has no limit on nesting or on exponents.
std::optional<Value> ExpectedOf(std::string_view line) {
  static const std::regex kHugeExponent("[eE][-+]?[0-9]{9}");
  if (std::regex_search(line.begin(), line.end(), kHugeExponent)) return std::nullopt;
  bool is_deep = false;
  const auto watch = [&](int depth, Json::parse_event_t /*event*/, const Json& /*parsed*/) {
    is_deep |= depth > 100;
    return true;
  };
  const Json object = Json::parse(line, watch, /*allow_exceptions=*/false);
  if (!object.is_object() || !line.starts_with('{') || is_deep) return std::nullopt;
  if (!object.contains("id")) return Value(FieldKind::kMissing, "");
  const Json& id = object.at("id");
  if (id.is_string()) return Value(FieldKind::kString, id);
  if (id.is_number_integer()) return Value(FieldKind::kInteger, id.dump());
  return Value(id.is_null() ? FieldKind::kNull : FieldKind::kOther, "");
}

void ReadAsRow(std::string_view input) {
  const std::string_view shape = CutAt(input, "\n");
  if (shape.empty()) return;
  pb::Field::Column column;
  column.set_type(static_cast<pb::Field::Column::Type>(shape.size() % 3));
  for (const unsigned char bits : shape) {
    pb::RowPart& part = *column.add_parts();
    part.set_value_level(1 + (bits & 3));
    part.set_list_level(bits >> 2 & 3);
    part.set_shared_level(bits >> 4 & 3);
    part.set_value_bytes(4 * (bits >> 6));
  }
  Read(*MakeRowFieldReader(column), input);
}

}  // namespace

void Fuzz(std::string_view input) {
  const Value found = Read(*MakeJsonFieldReader("id"), input);
  CHECK(found == ExpectedOf(input).value_or(found));
  ReadAsRow(input);
}

}  // namespace eshuf::fuzz
