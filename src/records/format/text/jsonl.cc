// `jsonl`: a record is a line that is not blank. A parser would cost several times the shuffle, and
// refuse the NaN and the lone surrogates that Python writes, so only the outline of a value is
// checked: the first line must be one, and any other that opens one must close all its strings and
// brackets, and end as that value would.

#include <algorithm>
#include <array>

#include "records/format/file_names.h"
#include "records/format/record_format.h"
#include "records/format/text/text_checks.h"
#include "records/format/text/text_records.h"

namespace eshuf {
namespace {

constexpr std::string_view kOpening = "{[\"";
constexpr std::string_view kClosing = "}]\"";
constexpr std::string_view kMarkup = "#/`<";  // What comments, code fences and HTML begin with.
constexpr std::string_view kUnwrittenLine("\0\0\0\0\0\0\0\0", 8);  // As short as `{"a":1}`.
constexpr std::array kWords =
    std::to_array<std::string_view>({"true", "false", "null", "NaN", "Infinity", "-Infinity"});

std::string_view Trimmed(std::string_view line) {
  line.remove_prefix(std::min(line.size(), line.find_first_not_of(kBlanks)));
  return line.substr(0, line.find_last_not_of(kBlanks) + 1);
}

// In Shift-JIS, GBK and Big5, the second byte of a character may be a backslash.
enum class Encoding : uint8_t { kLikeUtf8, kShiftJis, kGbk };

bool BeginsPair(unsigned char byte, Encoding encoding) {
  const bool kana = encoding == Encoding::kShiftJis && byte >= 0xa0 && byte < 0xe0;
  return encoding != Encoding::kLikeUtf8 && byte > 0x80 && !kana;
}

// Where the quote is that ends the string which `text` is within at `from`, or else the text's
// size.
size_t ClosingQuote(std::string_view text, size_t from) {
  for (size_t quote = 0; (quote = text.find('"', from)) != std::string::npos; from = quote + 1) {
    const std::string_view before = text.substr(from, quote - from);
    const size_t backslashes = before.size() - (before.find_last_not_of('\\') + 1);
    if (backslashes % 2 == 0) return quote;
  }
  return text.size();
}

std::optional<size_t> ValueSize(std::string_view text, Encoding encoding) {
  int64_t depth = 0;
  bool in_string = false;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '\\' ||
        (BeginsPair(text[i], encoding) && !text.substr(i + 1).starts_with('"'))) {
      ++i;
    } else if (text[i] == '"') {
      in_string = !in_string;
      if (in_string && encoding == Encoding::kLikeUtf8) i = ClosingQuote(text, i + 1) - 1;
    } else if (!in_string) {
      depth += static_cast<int>(text[i] == '[' || text[i] == '{');
      depth -= static_cast<int>(text[i] == ']' || text[i] == '}');
    }
    if (depth == 0 && !in_string) return i + 1;
  }
  return std::nullopt;
}

// The size of the object, array or string that begins `line`. No value if it is left open.
std::optional<size_t> ValueSize(std::string_view line) {
  for (const Encoding encoding : {Encoding::kLikeUtf8, Encoding::kShiftJis, Encoding::kGbk}) {
    if (ValueSize(line, encoding) == line.size()) return line.size();
  }
  return ValueSize(line, Encoding::kLikeUtf8);
}

bool EndsInString(std::string_view line) {
  bool in_string = false;
  for (size_t i = 0; i < line.size(); i += line[i] == '\\' ? 2 : 1) in_string ^= line[i] == '"';
  return in_string;
}

// As JsonStrings tells it: a string or a bracket is left open, or a value follows another.
bool HasWrongOutline(std::string_view line) {
  int64_t depth = 0;
  bool in_string = false;
  bool after_closing = false;
  for (size_t i = 0; i < line.size(); i += line[i] == '\\' ? 2 : 1) {
    in_string ^= line[i] == '"';
    const bool opens = !in_string && (line[i] == '{' || line[i] == '[');
    if (opens && after_closing) return true;
    after_closing = !in_string && (line[i] == '}' || line[i] == ']');
    depth += static_cast<int>(opens) - static_cast<int>(after_closing);
  }
  return in_string || depth != 0;
}

// Whether an array or an object is the value of a member, as a table's rows or columns are.
bool HasParts(std::string_view object) {
  return std::ranges::any_of(std::array{"\":[", "\": [", "\":{", "\": {"}, [&](const char* start) {
    const size_t at = object.find(start);
    return at != std::string::npos && !EndsInString(object.substr(0, at + 1));
  });
}

bool IsInBraces(std::string_view line) {
  return line.size() > 1 && line.front() == '{' &&
         line[line.size() - (line.back() == '\r' ? 2 : 1)] == '}';
}

bool IsScalar(std::string_view value) {
  return std::ranges::count(kWords, value) > 0 ||
         (value.find_first_not_of("0123456789+-.eE") == std::string::npos &&
          value.find_last_of("0123456789") == value.size() - 1);
}

class JsonlCutter final : public SiftingCutter {
 public:
  explicit JsonlCutter(const pb::InputFile& file)
      : SiftingCutter(file, ""),
        named_json_(DecodedName(GivenPath(file)).ends_with(".json")),
        follows_part_(file.follows_part()) {}

  // Refuses one JSON document, which would be torn apart or be a single record.
  std::optional<Preamble> ReadPreamble(std::string_view head, bool at_end) override {
    const size_t begin = head.find_first_not_of(kBlanks);
    if (begin == std::string::npos || !guessed()) return Preamble{};
    may_be_document_ = head[begin] == '[' || (named_json_ && !follows_part_ && head[begin] == '{');
    const size_t end = head.find('\n', begin);
    const std::string_view line = Trimmed(head.substr(begin, end - begin));
    if (kOpening.find(line.front()) == std::string::npos) {
      if (!IsScalar(line)) RefuseAsNoJson(line, begin);
      return Preamble{};
    }
    const std::optional<size_t> size = ValueSize(line);
    const bool only_line = head.find_first_not_of(kBlanks, end) == std::string::npos;
    if (size && *size < line.size()) CheckWhole(line, begin);
    if (!at_end && (end == std::string::npos || (may_be_document_ && only_line)))
      return std::nullopt;
    if (size && may_be_document_ && only_line && (line[0] == '[' || HasParts(line))) {
      Refuse(begin, "this is one JSON {} on one line{}. If it is one record, use --format jsonl",
             line[0] == '[' ? "array" : "object", Hint());
    }
    if (!size && !only_line && line[0] != '"' &&
        (named_json_ || line.find_last_of("[{,") == line.size() - 1)) {
      Refuse(begin, "this is one JSON {}, not a value a line. Convert it with `jq -c {} FILE`",
             line[0] == '[' ? "array" : "object on several lines", line[0] == '[' ? "'.[]'" : ".");
    }
    CheckWhole(line, begin);
    may_be_document_ = false;
    return Preamble{};
  }

  void Cut(Window& window) override {
    std::string_view text = window.pending();
    const uint64_t text_offset = window.offset();
    if (reads_input()) text = text.substr(0, BytesToCut(window));
    ByteFinder finder;
    JsonStrings strings;
    size_t begin = 0;
    ForEachChunk(window, text, [&](size_t at, uint64_t chunk_offset) {
      const std::span<uint32_t> places = finder.FindJsonLines(text.substr(at), strings);
      const bool in_doubt = strings.doubts != 0 || window.at_end();
      for (const uint32_t place : places) {
        const std::string_view line(&text[begin], at + place - begin);
        if (in_doubt || !IsInBraces(line))
          CheckLine(line, text_offset + begin, strings.doubts != 0);
        begin = at + place + 1;
      }
      TakeRecordLines(window, {places, chunk_offset});
    });
  }

  [[nodiscard]] std::string_view Hint() const override {
    return may_be_document_ ? ". If it holds the records, put each on a line, with `jq -c '.[]' "
                              "FILE` or for example `jq -c '.data[]' FILE`"
                            : "";
  }

 private:
  // A whole line with only blanks after it waits until it is known whether it is the file's last.
  size_t BytesToCut(const Window& window) {
    const std::string_view text = window.pending();
    const size_t last = text.find_last_not_of(kBlanks);
    if (text.find('\n', last) == std::string::npos || text.size() - last > kSampleBytes) {
      return text.size();
    }
    const size_t begin = text.rfind('\n', last) + 1;
    if (!window.at_end()) return begin;
    last_line_offset_ = window.offset() + begin;
    return text.size();
  }

  void CheckLine(std::string_view line, uint64_t offset, bool follow_strings) const {
    if (!reads_input()) return;
    const std::string_view value = Trimmed(line);
    if (value.empty()) return;
    if (value.starts_with(kUnwrittenLine) && seeks_damage()) {
      Refuse(offset, "{}", kHole);
    }
    if (kMarkup.find(value.front()) != std::string::npos) RefuseAsNoJson(value, offset);
    const size_t kind = kOpening.find(value.front());
    if (kind == std::string::npos) return;
    if (value.size() == 1 || value.back() != kClosing[kind] || offset == last_line_offset_ ||
        (follow_strings && (HasWrongOutline(value) || value.find('\r') != std::string::npos))) {
      CheckWhole(value, offset);
    }
  }

  // `line` is trimmed, and begins with a bracket or a quote.
  void CheckWhole(std::string_view line, uint64_t offset) const {
    const std::optional<size_t> size = ValueSize(line);
    if (!size) {
      Refuse(offset,
             "this line ends inside a JSON value, so the file is cut short or damaged. Fetch it "
             "again, or remove the line{}",
             kOrAsLines);
    }
    if (*size == line.size()) return;
    if (const auto cause = ForeignLineEndAtStart(line.substr(*size))) Refuse(offset, "{}", *cause);
    Refuse(offset, "`{:.40}` follows this line's JSON value. Put one value on each line{}",
           line.substr(*size), kOrAsLines);
  }

  [[noreturn]] void RefuseAsNoJson(std::string_view line, uint64_t offset) const {
    if (LooksBinary(line)) Refuse(offset, "{}{}", kBinaryData, kOrAsLines);
    if (const auto cause = ForeignLineEnds(line)) Refuse(offset, "{}", *cause);
    const bool comment = kMarkup.find(line.front()) != std::string::npos;
    Refuse(offset, "`{:.40}` is {}not JSON, as jsonl needs. Remove such lines{}", line,
           comment ? "a comment, a code fence or HTML, " : "", kOrAsLines);
  }

  bool named_json_;
  bool follows_part_;
  bool may_be_document_ = false;
  uint64_t last_line_offset_ = Window::kNoStop;
};

class JsonlFormat final : public RecordFormat {
 public:
  [[nodiscard]] bool is_text() const override { return true; }
  [[nodiscard]] std::string_view terminator() const override { return "\n"; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<JsonlCutter>(file);
  }
};

}  // namespace

std::unique_ptr<RecordFormat> MakeJsonlFormat(const pb::Format& /*format*/) {
  return std::make_unique<JsonlFormat>();
}

}  // namespace eshuf
