#include "app/cli/table.h"

#include <fmt/chrono.h>
#include <fmt/core.h>

#include <algorithm>

namespace eshuf {

void PrintTable(const std::vector<std::vector<std::string>>& rows, std::FILE* to) {
  std::vector<size_t> widths(rows.front().size());
  for (const std::vector<std::string>& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const std::vector<std::string>& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    line.erase(line.find_last_not_of(' ') + 1);
    fmt::print(to, "{}\n", Printable(line));
  }
}

std::string UtcTime(std::time_t time) { return fmt::format("{:%F %T} UTC", fmt::gmtime(time)); }

std::string Printable(std::string text, std::string_view kept) {
  const auto steers = [kept](char c) {
    return (static_cast<unsigned char>(c) < ' ' || c == 0x7f) &&
           kept.find(c) == std::string_view::npos;
  };
  std::ranges::replace_if(text, steers, '?');
  // Terminals also obey U+0080 to U+009F.
  for (size_t at = text.find('\xc2'); at != std::string::npos; at = text.find('\xc2', at + 1)) {
    if ((static_cast<unsigned char>(text[at + 1]) & 0xe0U) == 0x80) text.replace(at, 2, "?");
  }
  return text;
}

}  // namespace eshuf
