#include "records/fields/short_strings.h"

#include <algorithm>
#include <string>

namespace eshuf {
namespace {

constexpr size_t kEscapeBytesMax = 6;  // Those stand for one byte or more.

// From the start of a string's text to its closing quote, or to a place at or after `most` where
// it may be cut. Half a surrogate pair would fail the parser.
size_t EndOfStart(std::string_view text, size_t at, size_t most) {
  while (at < text.size() && text[at] != '"') {
    if (at >= most && !text.substr(at).starts_with("\\ud")) break;
    if (text[at] == '\\') at += text.substr(at).starts_with("\\u") ? kEscapeBytesMax - 1 : 1;
    ++at;
  }
  return std::min(at, text.size());
}

}  // namespace

size_t ClosingQuote(std::string_view text, size_t from) {
  for (size_t quote = 0; (quote = text.find('"', from)) != std::string::npos; from = quote + 1) {
    const std::string_view before = text.substr(from, quote - from);
    const size_t backslashes = before.size() - (before.find_last_not_of('\\') + 1);
    if (backslashes % 2 == 0) return quote;
  }
  return text.size();
}

std::string_view ShortStrings::Next() {
  size_t at = 0;
  if (in_string_) {
    rest_.remove_prefix(ClosingQuote(rest_, 0));
    at = 1;
  }
  for (in_string_ = false; !in_string_ && at < rest_.size();) {
    if (rest_[at++] != '"') continue;
    at = EndOfStart(rest_, at, at + (text_bytes_ * kEscapeBytesMax));
    in_string_ = !rest_.substr(at).starts_with('"');
    if (!in_string_) ++at;
  }
  const std::string_view given = rest_.substr(0, at);
  rest_.remove_prefix(given.size());
  return given;
}

}  // namespace eshuf
