// Boost.JSON's parser takes its input in pieces and builds no tree, so it needs no memory for a
// record. See journal/holdout-by-a-key.md.
#include <fmt/format.h>

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <limits>
#include <optional>
#include <string>

#include "records/fields/field_reader.h"
#include "records/fields/python_json.h"

namespace eshuf {
namespace {

using Code = boost::json::error_code;
using Text = boost::json::string_view;

// The parser recurses, on the small stack of a worker's thread.
constexpr size_t kDepthMax = 200;

// NOLINTBEGIN(readability-identifier-naming): the parser prescribes these names.

// Follows the parser's events to the end of the record's value, since a later member replaces an
// earlier one of its name.
class MemberFinder {
 public:
  static constexpr size_t max_object_size = std::numeric_limits<size_t>::max();
  static constexpr size_t max_array_size = max_object_size;
  static constexpr size_t max_key_size = max_object_size;
  static constexpr size_t max_string_size = max_object_size;

  MemberFinder() = default;
  MemberFinder(std::string_view name, const TextSink& text) : name_(name), text_(&text) {}

  [[nodiscard]] std::optional<FieldKind> kind() const { return kind_; }

  bool on_object_begin(Code& /*code*/) { return Enter(); }
  bool on_array_begin(Code& /*code*/) { return Enter(); }
  bool on_object_end(size_t /*members*/, Code& code) { return Leave(code); }
  bool on_array_end(size_t /*elements*/, Code& code) { return Leave(code); }

  bool on_key_part(Text part, size_t end, Code& /*code*/) {
    const size_t begin = end - part.size();
    matches_ = depth_ == 1 && (begin == 0 || matches_) && end <= name_.size() &&
               name_.substr(begin, part.size()) == std::string_view(part);
    return true;
  }
  bool on_key(Text part, size_t end, Code& code) {
    on_key_part(part, end, code);
    at_field_ = matches_ && end == name_.size();
    return true;
  }

  bool on_string_part(Text part, size_t end, Code& /*code*/) {
    if (at_field_) (*text_)(end - part.size(), part);
    return true;
  }
  bool on_string(Text part, size_t end, Code& code) {
    on_string_part(part, end, code);
    return EndValue(FieldKind::kString, code);
  }

  bool on_int64(int64_t value, Text /*digits*/, Code& code) { return EndInteger(value, code); }
  bool on_uint64(uint64_t value, Text /*digits*/, Code& code) { return EndInteger(value, code); }
  bool on_double(double /*value*/, Text /*digits*/, Code& code) {
    return EndValue(FieldKind::kOther, code);
  }
  bool on_bool(bool /*value*/, Code& code) { return EndValue(FieldKind::kOther, code); }
  bool on_null(Code& code) { return EndValue(FieldKind::kNull, code); }

  static bool on_document_begin(Code& /*code*/) { return true; }
  static bool on_document_end(Code& /*code*/) { return true; }
  static bool on_number_part(Text /*part*/, Code& /*code*/) { return true; }
  static bool on_comment_part(Text /*part*/, Code& /*code*/) { return true; }
  static bool on_comment(Text /*part*/, Code& /*code*/) { return true; }

 private:
  bool Enter() {
    NoteValue(FieldKind::kOther);
    ++depth_;
    return true;
  }

  bool Leave(Code& code) {
    --depth_;
    return GoesOn(code);
  }

  bool EndInteger(auto value, Code& code) {
    if (at_field_) (*text_)(0, fmt::to_string(value));
    return EndValue(FieldKind::kInteger, code);
  }

  bool EndValue(FieldKind kind, Code& code) {
    NoteValue(kind);
    return GoesOn(code);
  }

  void NoteValue(FieldKind kind) {
    if (at_field_) last_kind_ = kind;
    at_field_ = false;
  }

  // The parser stops only with an error.
  bool GoesOn(Code& code) {
    if (depth_ > 0) return true;
    kind_ = last_kind_;
    code = boost::json::error::incomplete;
    return false;
  }

  std::string_view name_;
  const TextSink* text_ = nullptr;
  size_t depth_ = 0;
  bool matches_ = false;   // The key so far is the start of the name.
  bool at_field_ = false;  // The next value is the field's.
  FieldKind last_kind_ = FieldKind::kMissing;
  std::optional<FieldKind> kind_;  // Known at the end of the record's value.
};

// NOLINTEND(readability-identifier-naming)

boost::json::parse_options Options() {
  boost::json::parse_options options;
  options.max_depth = kDepthMax;
  options.allow_invalid_utf8 = true;
  return options;
}

class JsonFieldReader final : public FieldReader {
 public:
  explicit JsonFieldReader(std::string_view name) : name_(name), parser_(Options()) {}

  FieldKind Read(RecordBytes& record, const TextSink& text) override {
    uint64_t offset = 0;
    const auto as_it_is = [&] {
      const std::string_view bytes = record.From(offset);
      offset += bytes.size();
      return bytes;
    };
    if (const std::optional<FieldKind> kind = Parse(as_it_is, text)) return *kind;
    PythonJson mended(record);
    return Parse([&] { return mended.Next(); }, text).value_or(FieldKind::kMalformed);
  }

 private:
  std::optional<FieldKind> Parse(const auto& next_bytes, const TextSink& text) {
    parser_.reset();
    parser_.handler() = MemberFinder(name_, text);
    for (Code code; !code;) {
      const std::string_view bytes = next_bytes();
      if (bytes.empty()) break;
      parser_.write_some(/*more=*/true, bytes.data(), bytes.size(), code);
    }
    return parser_.handler().kind();
  }

  std::string name_;
  boost::json::basic_parser<MemberFinder> parser_;
};

}  // namespace

std::unique_ptr<FieldReader> MakeJsonFieldReader(std::string_view name) {
  return std::make_unique<JsonFieldReader>(name);
}

}  // namespace eshuf
