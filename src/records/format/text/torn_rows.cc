#include "records/format/text/torn_rows.h"

#include <algorithm>

#include "records/format/text/quoting.h"
#include "records/format/text/text_checks.h"

namespace eshuf {
namespace {

bool Continues(std::string_view line, std::string_view next) {
  if (next.empty()) return false;
  if (const size_t end = next.find('\n'); end != std::string::npos) {
    next = next.substr(0, end);
    const auto tabs = std::ranges::count(line, '\t');
    if (tabs == 0 || tabs != std::ranges::count(next, '\t')) return true;
  }
  const std::string_view field = next.substr(0, next.find('\t'));
  return field.ends_with('"') && std::ranges::count(field, '"') % 2 == 1;
}

}  // namespace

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

}  // namespace eshuf
