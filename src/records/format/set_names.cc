#include "records/format/set_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <utility>

#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kDigits = "0123456789";

// As editors, browsers, file managers and people mark a copy, at the end of a name or its stem.
constexpr std::array kCopyMarks = std::to_array<std::string_view>(
    {"~",    "(1)",   " (1)",  " (2)",    " (3)",    " copy",   " (copy)",  " - copy",
     ".bak", "-bak",  "_bak",  ".backup", "-backup", "_backup", ".old",     "-old",
     "_old", ".orig", ".part", ".tmp",    "/bak",    "/backup", "/backups", "/old"});

constexpr std::array kCompanions = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"attributes/", "documents/"},       // Dolma
    {"quality_signals/", "documents/"},  // RedPajama
    {"sample/", "data/"},                // FineWeb
});

}  // namespace

std::string DecodedPath(std::string_view path) {
  const std::string decoded(path.substr(0, FolderOf(path).size() + DecodedName(path).size()));
  return decoded.ends_with(".tgz") ? decoded.substr(0, decoded.size() - 2) + "ar" : decoded;
}

std::vector<std::string> OriginalsOf(std::string_view decoded_path) {
  std::vector<std::string> originals;
  // `corpus.tok.en` may stand beside `corpus.tok`, but a format's extension ends a name.
  const std::string_view shorter = decoded_path.substr(0, decoded_path.rfind('.'));
  const std::string decoded = DecodedPath(shorter);
  if (LastComponent(decoded_path).find('.') != std::string::npos &&
      (decoded != shorter || IsExtensionOfFormat(ExtensionOf(shorter)))) {
    originals.push_back(decoded);
  }
  // With a slash in front, the topmost folder of a relative path is found like any other.
  const std::string path = fmt::format("/{}", decoded_path);
  for (size_t end = 1; end <= path.size(); ++end) {
    if (end < path.size() && path[end] != '.' && path[end] != '/') continue;
    for (const std::string_view mark : kCopyMarks) {
      if (!boost::iends_with(std::string_view(path).substr(0, end), mark)) continue;
      const std::string original = path.substr(0, end - mark.size()) + path.substr(end);
      if (original.size() > 1) originals.push_back(DecodedPath(original.substr(1)));
    }
  }
  return originals;
}

std::optional<PlaceInSeries> PlaceInSeriesOf(std::string_view path) {
  constexpr std::string_view kOf = "-of-";
  constexpr size_t kFingerprintBytes = 16;  // Hugging Face's, after a dash.
  const size_t of = path.rfind(kOf);
  if (of == std::string::npos || of <= FolderOf(path).size()) return std::nullopt;
  const size_t begin = path.find_last_not_of(kDigits, of - 1) + 1;
  std::string_view rest = path.substr(of + kOf.size());
  const size_t count_bytes = std::min(rest.size(), rest.find_first_not_of(kDigits));
  const auto number = ParseWholeNumber<uint64_t>(path.substr(begin, of - begin));
  const auto count = ParseWholeNumber<uint64_t>(rest.substr(0, count_bytes));
  if (!number || !count) return std::nullopt;
  rest.remove_prefix(count_bytes);
  if (rest.starts_with('-') &&
      rest.find_first_not_of("0123456789abcdef", 1) == kFingerprintBytes + 1) {
    rest.remove_prefix(kFingerprintBytes + 1);
  }
  return PlaceInSeries{.series = DecodedPath(fmt::format("{}*{}", path.substr(0, begin), rest)),
                       .number = *number,
                       .count = *count};
}

std::optional<std::string> TableOfPart(std::string_view path) {
  if (LastComponent(path).find_first_of(kDigits) == std::string::npos) return std::nullopt;
  std::string table;
  bool in_partition = false;
  for (size_t at = 0, name = FolderOf(path).size(); at < path.size(); ++at) {
    in_partition = at < name && (path[at] == '=' || (in_partition && path[at] != '/'));
    if (!in_partition && kDigits.find(path[at]) == std::string::npos) table += path[at];
  }
  return table;
}

std::optional<std::string> DataFolderBeside(std::string_view folder) {
  const std::string_view above = FolderOf(folder);
  for (const auto& [companion, data] : kCompanions) {
    if (folder.substr(above.size()) == companion) return fmt::format("{}{}", above, data);
  }
  return std::nullopt;
}

}  // namespace eshuf
