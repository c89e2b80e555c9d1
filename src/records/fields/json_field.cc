// Boost.JSON's parser takes its input in pieces and builds no tree, so it needs no memory for a
// record. See journal/holdout-by-a-key.md.
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <limits>
#include <string>
#include <utility>

#include "records/fields/field_reader.h"
#include "records/fields/python_json.h"
#include "records/fields/short_strings.h"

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

  explicit MemberFinder(std::vector<FieldPath> paths)
      : paths_(std::move(paths)), kinds_(paths_.size()), searches_(paths_.size()) {}

  void Begin(std::span<const TextSink> texts) {
    texts_ = texts;
    std::ranges::fill(searches_, Search{});
    depth_ = number_bytes_ = 0;
    at_path_ = true;
    done_ = false;
  }

  [[nodiscard]] bool done() const { return done_; }

  std::span<const FieldKind> Kinds() {
    if (!done_) std::ranges::fill(kinds_, FieldKind::kMalformed);
    return kinds_;
  }

  bool on_object_begin(Code& /*code*/) { return Enter(/*is_object=*/true); }
  bool on_array_begin(Code& /*code*/) { return Enter(/*is_object=*/false); }
  bool on_object_end(size_t /*members*/, Code& code) { return Leave(code); }
  bool on_array_end(size_t /*elements*/, Code& code) { return Leave(code); }

  bool on_key_part(Text part, size_t end, Code& /*code*/) {
    MatchKey(part, end, /*is_last=*/false);
    return true;
  }
  bool on_key(Text part, size_t end, Code& /*code*/) {
    MatchKey(part, end, /*is_last=*/true);
    return true;
  }

  bool on_string_part(Text part, size_t end, Code& /*code*/) {
    Give(end - part.size(), part);
    return true;
  }
  bool on_string(Text part, size_t end, Code& code) {
    on_string_part(part, end, code);
    return EndValue(FieldKind::kString, code);
  }

  bool on_number_part(Text part, Code& /*code*/) {
    Give(std::exchange(number_bytes_, number_bytes_ + part.size()), part);
    return true;
  }
  bool on_int64(int64_t value, Text /*digits*/, Code& code) { return EndInteger(value, code); }
  bool on_uint64(uint64_t value, Text /*digits*/, Code& code) { return EndInteger(value, code); }
  // The parser's value is not always the nearest double.
  bool on_double(double /*value*/, Text digits, Code& code) {
    on_number_part(digits, code);
    return EndValue(FieldKind::kFloat, code);
  }
  bool on_bool(bool value, Code& code) {
    Give(0, value ? "true" : "false");
    return EndValue(FieldKind::kBoolean, code);
  }
  bool on_null(Code& code) { return EndValue(FieldKind::kNull, code); }

  static bool on_document_begin(Code& /*code*/) { return true; }
  static bool on_document_end(Code& /*code*/) { return true; }
  static bool on_comment_part(Text /*part*/, Code& /*code*/) { return true; }
  static bool on_comment(Text /*part*/, Code& /*code*/) { return true; }

 private:
  struct Search {
    size_t depth = 0;     // Of the innermost open object on the path.
    bool matches = true;  // The key so far, or the one before the next value, is on the path.
  };

  void MatchKey(std::string_view part, size_t end, bool is_last) {
    const size_t begin = end - part.size();
    at_path_ = false;
    for (size_t i = 0; i < paths_.size(); ++i) {
      Search& search = searches_[i];
      if (search.depth != depth_) continue;
      const std::string_view name = paths_[i][depth_ - 1];
      search.matches = (begin == 0 || search.matches) &&
                       (is_last ? end == name.size() : end <= name.size()) &&
                       name.substr(begin, part.size()) == part;
      at_path_ |= search.matches;
    }
  }

  // Calls take(i, is_field) for each path on which the present value lies.
  void ForEachMatch(const auto& take) {
    for (size_t i = 0; at_path_ && i < paths_.size(); ++i) {
      if (searches_[i].matches && searches_[i].depth == depth_) take(i, depth_ == paths_[i].size());
    }
  }

  void Give(uint64_t offset, std::string_view part) {
    ForEachMatch([&](size_t i, bool is_field) {
      if (is_field) texts_[i](offset, part);
    });
  }

  bool Enter(bool is_object) {
    ForEachMatch([&](size_t i, bool is_field) {
      kinds_[i] = is_field ? FieldKind::kOther : FieldKind::kMissing;
      if (is_object && !is_field) ++searches_[i].depth;
    });
    at_path_ = false;
    ++depth_;
    return true;
  }

  bool Leave(Code& code) {
    for (Search& search : searches_) {
      if (search.depth == depth_) --search.depth;
    }
    --depth_;
    return GoesOn(code);
  }

  bool EndInteger(auto value, Code& code) {
    if (at_path_) Give(0, fmt::to_string(value));
    return EndValue(FieldKind::kInteger, code);
  }

  bool EndValue(FieldKind kind, Code& code) {
    const bool is_null_member = kind == FieldKind::kNull && depth_ > 0;
    ForEachMatch([&](size_t i, bool is_field) {
      kinds_[i] = is_field || is_null_member ? kind : FieldKind::kMissing;
    });
    at_path_ = false;
    number_bytes_ = 0;
    return GoesOn(code);
  }

  // The parser stops only with an error.
  bool GoesOn(Code& code) {
    done_ = depth_ == 0;
    if (done_) code = boost::json::error::incomplete;
    return !done_;
  }

  std::vector<FieldPath> paths_;
  std::vector<FieldKind> kinds_;
  std::vector<Search> searches_;
  std::span<const TextSink> texts_;
  size_t depth_ = 0;
  size_t number_bytes_ = 0;  // Of the number under way.
  bool at_path_ = false;     // The next value lies on some path.
  bool done_ = false;
};

// NOLINTEND(readability-identifier-naming)

boost::json::parse_options Options() {
  boost::json::parse_options options;
  options.max_depth = kDepthMax;
  options.allow_invalid_utf8 = true;
  return options;
}

class Members final : public JsonFieldsReader {
 public:
  explicit Members(std::vector<FieldPath> paths) : parser_(Options(), std::move(paths)) {}

  std::span<const FieldKind> Read(std::string_view line, size_t text_bytes,
                                  std::span<const TextSink> texts) override {
    ShortStrings shortened(line, text_bytes);
    Parse([&] { return shortened.Next(); }, texts);
    line_.Open(line);
    return Finish(line_, texts);
  }

  std::span<const FieldKind> Read(RecordBytes& record, std::span<const TextSink> texts) {
    uint64_t offset = 0;
    const auto as_it_is = [&] {
      const std::string_view bytes = record.From(offset);
      offset += bytes.size();
      return bytes;
    };
    Parse(as_it_is, texts);
    return Finish(record, texts);
  }

 private:
  // If the parser has failed, the record may be Python's.
  std::span<const FieldKind> Finish(RecordBytes& record, std::span<const TextSink> texts) {
    if (!parser_.handler().done()) {
      PythonJson mended(record);
      Parse([&] { return mended.Next(); }, texts);
    }
    return parser_.handler().Kinds();
  }

  void Parse(const auto& next_bytes, std::span<const TextSink> texts) {
    parser_.reset();
    parser_.handler().Begin(texts);
    for (Code code; !code;) {
      const std::string_view bytes = next_bytes();
      if (bytes.empty()) break;
      parser_.write_some(/*more=*/true, bytes.data(), bytes.size(), code);
    }
  }

  boost::json::basic_parser<MemberFinder> parser_;
  RecordBytes line_;
};

class JsonFieldReader final : public FieldReader {
 public:
  explicit JsonFieldReader(std::string_view name)
      : members_(std::vector<FieldPath>(1, {std::string(name)})) {}

  FieldKind Read(RecordBytes& record, const TextSink& text) override {
    return members_.Read(record, {&text, 1}).front();
  }

 private:
  Members members_;
};

}  // namespace

std::unique_ptr<JsonFieldsReader> JsonFieldsReader::Make(std::vector<FieldPath> paths) {
  return std::make_unique<Members>(std::move(paths));
}

std::unique_ptr<FieldReader> MakeJsonFieldReader(std::string_view name) {
  return std::make_unique<JsonFieldReader>(name);
}

}  // namespace eshuf
