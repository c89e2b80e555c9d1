#include "records/format/text/torn_rows.h"

#include <algorithm>
#include <utility>

#include "records/format/text/quoting.h"
#include "records/format/text/text_checks.h"
#include "records/format/text/text_records.h"

namespace eshuf {
namespace {

// So many rows in a row that end with a backslash by turns are no chance.
constexpr size_t kLinesInPairs = 32;

bool IsBlank(std::string_view line) { return line.find_first_not_of(" \r\n") == std::string::npos; }

// Empty unless `text` has all of it.
std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n') + 1);
  text.remove_prefix(line.size());
  return line;
}

bool Continues(std::string_view line, std::string_view next) {
  if (next.empty()) return false;
  if (next.starts_with('\t') && !line.starts_with('\t')) return true;
  if (const size_t end = next.find('\n'); end != std::string::npos) {
    next = next.substr(0, end);
    if (TabsIn(line) == 0 || TabsIn(line) != TabsIn(next)) return true;
  }
  return FirstFieldCloses(next);
}

}  // namespace

ptrdiff_t TabsIn(std::string_view line) { return std::ranges::count(line, '\t'); }

UntornLines FindTornLine(std::string_view text, bool at_end) {
  for (size_t at = text.find('"'); at != std::string::npos; at = text.find('"', at)) {
    const size_t begin = text.rfind('\n', at) + 1;
    at = text.find('\n', at);
    if (at == std::string::npos) break;
    const std::string_view line = text.substr(begin, at + 1 - begin);
    if (std::ranges::count(line, '"') % 2 == 0 || FirstRow(line, "\t", Quotes::kDoubled).whole())
      continue;
    const std::string_view next = text.substr(at + 1, kSampleBytes);
    if (!at_end && next.size() < kSampleBytes && next.find('\n') == std::string::npos) {
      return {.bytes = begin};
    }
    if (Continues(line, next)) return {.bytes = begin, .torn = true};
  }
  return {.bytes = text.size()};
}

UntornLines FindEscapedBreak(std::string_view text, bool at_end) {
  for (size_t at = text.find('\\'); at != std::string::npos; at = text.find('\\', at)) {
    const size_t begin = text.rfind('\n', at) + 1;
    at = text.find('\n', at);
    if (at == std::string::npos) break;
    const std::string_view line = text.substr(begin, at + 1 - begin);
    if (!EscapedBreaks::EndsWithEscape(line)) continue;
    std::string_view rest = text.substr(at + 1, kSampleBytes);
    const bool all_seen = at_end || rest.size() == kSampleBytes;
    bool in_pairs = true;
    size_t lines = 1;
    for (; lines < 3 || (in_pairs && lines < kLinesInPairs); ++lines) {
      const std::string_view next = TakeLine(rest);
      if (next.empty() && !all_seen) return {.bytes = begin};
      if (next.empty()) break;
      if (lines < 3 && !IsBlank(next) && TabsIn(next) != TabsIn(line)) {
        return {.bytes = begin, .torn = true};
      }
      in_pairs =
          in_pairs && !IsBlank(next) && EscapedBreaks::EndsWithEscape(next) == (lines % 2 == 0);
    }
    if (in_pairs && lines >= 4) return {.bytes = begin, .torn = true};
  }
  return {.bytes = text.size()};
}

bool FirstFieldCloses(std::string_view line) {
  std::string_view field = line.substr(0, line.find('\t'));
  if (field.ends_with('\r')) field.remove_suffix(1);
  return field.ends_with('"') && std::ranges::count(field, '"') % 2 == 1;
}

bool IsIndentedEndOfField(std::string_view line) {
  const size_t after = line.rfind('"') + 1;
  return line.starts_with('\t') &&
         (after == line.size() || line[after] == '\t' || line[after] == '\r');
}

EscapedBreaks::EscapedBreaks(std::string_view header, std::string separators, Quotes quotes)
    : separators_(std::move(separators)),
      quotes_(quotes),
      width_(header.empty() ? 0 : WidthOf(header)) {}

size_t EscapedBreaks::WidthOf(std::string_view row) const {
  return FirstRow(row, separators_, quotes_).fields.size();
}

bool EscapedBreaks::Judge(std::string_view row, uint64_t offset, bool escapes) {
  if (IsBlank(row)) return false;
  if (escapes || offset == after_escape_) {
    narrowest_in_doubt_ = std::min(narrowest_in_doubt_, WidthOf(row));
  } else {
    width_ = WidthOf(row);
  }
  if (escapes) after_escape_ = offset + row.size();
  return narrowest_in_doubt_ < width_;
}

void RowWidths::Add(std::string_view row) {
  if (row.find_first_not_of(kBlanks) == std::string::npos) return;
  ++rows_;
  narrowest_ = std::min(narrowest_, Of(row));
}

std::string_view RowWidths::Unseen(std::string_view rows, uint64_t offset) {
  const uint64_t end = offset + rows.size();
  rows.remove_prefix(std::clamp(seen_end_, offset, end) - offset);
  seen_end_ = std::max(seen_end_, end);
  return rows;
}

void RowWidths::AddLines(std::string_view bytes) {
  for (const char byte : bytes) {
    if (!wants_rows()) return;
    if (byte == '\n') {
      Add(std::exchange(line_, {}) + byte);
    } else if (separators_.find(byte) != std::string::npos) {
      line_ += byte;
    } else if (!line_.starts_with('x') && kBlanks.find(byte) == std::string::npos) {
      line_.insert(0, "x");
    }
  }
}

size_t RowWidths::Of(std::string_view row) const {
  return FirstRow(row, separators_, quotes_).fields.size();
}

// DOS ends a file with Ctrl-Z.
bool RowWidths::IsStump(std::string_view row) const {
  return rows_ > 0 && row.find_first_not_of(std::string(kBlanks) + '\x1a') != std::string::npos &&
         Of(row) < narrowest_;
}

}  // namespace eshuf
