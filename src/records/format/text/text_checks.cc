#include "records/format/text/text_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <boost/algorithm/string/predicate.hpp>

#include "records/format/magic.h"
#include "records/format/text/text_records.h"

namespace eshuf {
namespace {

using namespace std::string_view_literals;

struct LineEnd {
  std::string_view bytes;
  std::string_view name;
  std::string_view command;
};

constexpr std::array kLineEnds = std::to_array<LineEnd>({
    {"\r", "CR alone", R"(tr '\r' '\n')"},
    {"\0"sv, "NUL", R"(tr '\0' '\n')"},
    {"\x1e", "the record separator U+001E", R"(tr '\036' '\n')"},
    {"\xc2\x85", "U+0085", R"(sed 's/\xc2\x85/\n/g')"},
    {"\xe2\x80\xa8", "U+2028", R"(sed 's/\xe2\x80\xa8/\n/g')"},
    {"\xe2\x80\xa9", "U+2029", R"(sed 's/\xe2\x80\xa9/\n/g')"},
});

// How servers' answers of one short line begin.
constexpr size_t kAnswerBytesMax = 512;
constexpr std::array kErrorAnswers = std::to_array<std::string_view>(
    {"{\"error\":", "{\"detail\":", "404: ", "404 not found", "404 page not found", "not found",
     "entry not found", "repository not found", "revision not found", "access denied",
     "access to dataset ", "invalid username or password", "invalid credentials", "403 forbidden",
     "401 unauthorized", "too many requests", "internal server error", "found. redirecting to",
     "temporary redirect. redirecting to"});

std::string RefusalOf(const LineEnd& end) {
  return fmt::format("its lines end with {}, not LF. Convert it with `{}`", end.name, end.command);
}

// White space, the bell, backspace and the escapes of terminals and of ISO 2022 belong to text.
bool IsControl(unsigned char byte) {
  return byte < 0x07 || (byte > 0x0f && byte < ' ' && byte != 0x1b);
}

bool IsErrorAnswer(std::string_view sample) {
  if (sample.size() > kAnswerBytesMax || sample.find('\n') < sample.find_last_not_of(kBlanks)) {
    return false;
  }
  return std::ranges::any_of(kErrorAnswers,
                             [&](auto answer) { return boost::istarts_with(sample, answer); });
}

// A page spreads over lines, or is the only one. Data has a whole page on each line.
bool IsOnePage(std::string_view sample) {
  const std::string_view first = sample.substr(0, sample.find_first_of("\r\n"));
  if (sample.find_first_not_of(kBlanks, first.size()) == std::string::npos) {
    return sample.size() + kMagicBytes < kSampleBytes;
  }
  return !first.ends_with('>') || first.find("</") == std::string::npos;
}

// Every script has spaces or LFs, which in UTF-16 have a zero beside them, always on one side.
bool IsUtf16WithoutMark(std::string_view sample) {
  constexpr size_t kBytesPerBlankMax = 2048;
  if (sample.find('\0') == std::string::npos) return false;
  if (sample.size() > 4 && 3 * std::ranges::count(sample, '\0') > std::ssize(sample)) return true;
  return std::ranges::any_of(std::array{0, 1}, [&](size_t zero) {
    std::array<size_t, 2> blanks{};
    for (size_t at = 0; at + 1 < sample.size(); ++at) {
      const char other = sample[at + 1 - zero];
      if (sample[at + zero] == '\0' && (other == ' ' || other == '\n')) ++blanks.at(at % 2);
    }
    return blanks[0] > 1 + (2 * blanks[1]) + (sample.size() / kBytesPerBlankMax);
  });
}

// Compressed data has control characters of all kinds, at one byte in twelve.
bool IsFullOfControls(std::string_view sample, bool with_nul) {
  constexpr size_t kKindsMin = 5;
  constexpr size_t kBytesPerControlMax = 50;
  sample = sample.substr(0, 4 * kKiB);
  std::bitset<' '> kinds;
  size_t controls = 0;
  for (size_t at = 0; at < sample.size(); ++at) {
    if (!IsControl(sample[at])) continue;
    kinds.set(static_cast<unsigned char>(sample[at]));
    if (++controls * kBytesPerControlMax > at && (kinds[0] || !with_nul) &&
        kinds.count() >= kKindsMin) {
      return true;
    }
  }
  return false;
}

}  // namespace

// Text may use control characters as separators or for colours, but not NUL among them. Most
// containers begin with a length.
bool LooksBinary(std::string_view sample, bool named_as_text) {
  const size_t start_bytes = std::min<size_t>(16, named_as_text ? sample.find('\n') : SIZE_MAX);
  return sample.substr(0, start_bytes).find("\0\0"sv) != std::string::npos ||
         IsFullOfControls(sample, /*with_nul=*/true);
}

std::optional<std::string_view> WhyNotText(std::string_view sample, bool guessed) {
  const size_t first = sample.find_first_not_of(std::string(kBlanks).append(kByteOrderMark));
  const bool markup = first != std::string::npos && sample[first] == '<';
  if (markup) sample.remove_prefix(first);
  const auto foreign = ForeignMagicInText(sample);
  if (foreign && (!markup || (guessed && IsOnePage(sample)))) return foreign;
  if (!guessed) return std::nullopt;
  if (IsErrorAnswer(sample)) return "this is a server's error message. Download the file again";
  if (IsUtf16WithoutMark(sample)) {
    return "it is full of zeros, as UTF-16 text, binary data and an unfinished download are. "
           "Convert text with `iconv -f UTF-16LE -t UTF-8`, or from UTF-16BE";
  }
  return std::nullopt;
}

std::optional<std::string> ForeignLineEndAtStart(std::string_view text) {
  if (text.substr(std::min(text.size(), text.find_first_not_of('\r'))).starts_with('\n')) {
    return std::nullopt;
  }
  for (const LineEnd& end : kLineEnds) {
    if (text.starts_with(end.bytes)) return RefusalOf(end);
  }
  return std::nullopt;
}

std::optional<std::string> ForeignLineEnds(std::string_view text, size_t tolerated) {
  // In a line that has control characters of all kinds, a CR is one more of those. Its LF may lie
  // beyond the sample.
  const bool line = text.ends_with('\n') || text.size() > kSampleBytes / 2;
  if (line && IsFullOfControls(text, /*with_nul=*/false)) return std::nullopt;
  // Line ends after the last line show nothing.
  text = text.substr(0, text.find_last_not_of(kBlanks) + 1);
  if (text.find('\n') != std::string::npos) return std::nullopt;
  for (const LineEnd& end : kLineEnds) {
    size_t count = 0;
    for (size_t at = text.find(end.bytes); at != std::string::npos;
         at = text.find(end.bytes, at + 1)) {
      if (++count > tolerated) return RefusalOf(end);
    }
  }
  return std::nullopt;
}

bool EndsWithForeignLineEnd(std::string_view text) {
  return std::ranges::any_of(kLineEnds,
                             [&](const LineEnd& end) { return text.ends_with(end.bytes); });
}

}  // namespace eshuf
