#include "records/format/text/dialect.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <vector>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// By the values of Quotes, and by the places in kSeparators.
constexpr std::array kQuoteWords =
    std::to_array<std::string_view>({"quoted", "backslash", "unquoted"});
constexpr std::array kSeparatorWords =
    std::to_array<std::string_view>({"comma", "semicolon", "tab", "pipe", "ctrl-a"});
constexpr std::string_view kNoHeader = "noheader";
constexpr std::string_view kSkipHeaders = "skip-headers";
constexpr std::string_view kKeepHeaders = "keep-headers";

Dialect Defaults(bool tsv) {
  return tsv ? Dialect{.tsv = true, .quotes = Quotes::kUnstated, .separator = '\t'} : Dialect{};
}

}  // namespace

Dialect Dialect::Parse(std::string_view name) {
  Dialect dialect = Defaults(name.starts_with("tsv"));
  std::vector<std::string> words;
  if (const size_t colon = name.find(':'); colon != std::string::npos) {
    boost::split(words, name.substr(colon + 1), boost::is_any_of(","));
  }
  bool quotes_named = false;
  for (const std::string& word : words) {
    const size_t quotes = std::ranges::find(kQuoteWords, word) - kQuoteWords.begin();
    const size_t separator = std::ranges::find(kSeparatorWords, word) - kSeparatorWords.begin();
    const bool header_open = dialect.header && dialect.header_rows == pb::InputFile::UNSTATED;
    if (word == kNoHeader && header_open) {
      dialect.header = false;
    } else if ((word == kSkipHeaders || word == kKeepHeaders) && header_open) {
      dialect.header_rows = word == kSkipHeaders ? pb::InputFile::SKIPPED : pb::InputFile::KEPT;
    } else if (quotes < kQuoteWords.size() && !quotes_named) {
      dialect.quotes = static_cast<Quotes>(quotes);
      quotes_named = true;
    } else if (separator < kSeparatorWords.size() && !dialect.separator) {
      dialect.separator = kSeparators[separator];
    } else {
      throw Error(
          ErrorKind::kInvalid,
          "the format `{}` cannot take `{}`. The options of csv and tsv, with commas "
          "between them, are one of noheader, skip-headers and keep-headers; one of quoted, "
          "backslash and unquoted; and for csv one of comma, semicolon, tab, pipe and ctrl-a",
          name, word);
    }
  }
  if (!dialect.header && !dialect.separator) dialect.separator = ',';
  return dialect;
}

std::string Dialect::Name() const {
  std::string options;
  const auto add = [&](std::string_view word) {
    options.append(options.empty() ? ":" : ",").append(word);
  };
  if (quotes != Defaults(tsv).quotes) add(kQuoteWords.at(static_cast<size_t>(quotes)));
  if (!header) add(kNoHeader);
  if (header && header_rows != pb::InputFile::UNSTATED) {
    add(header_rows == pb::InputFile::SKIPPED ? kSkipHeaders : kKeepHeaders);
  }
  if (!tsv && separator && (header || separator != ',')) {
    add(kSeparatorWords.at(kSeparators.find(*separator)));
  }
  return (tsv ? "tsv" : "csv") + options;
}

Dialect Dialect::With(Quotes other) const {
  Dialect changed = *this;
  changed.quotes = other;
  return changed;
}

Dialect Dialect::With(pb::InputFile::HeaderRows other) const {
  Dialect changed = *this;
  changed.header_rows = other;
  return changed;
}

Dialect Dialect::With(char other_separator) const {
  Dialect changed = *this;
  if (kSeparators.find(other_separator) != std::string::npos) changed.separator = other_separator;
  return changed;
}

}  // namespace eshuf
