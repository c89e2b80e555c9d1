#include "records/format/set_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kDigits = "0123456789";

// As editors, browsers, file managers and people mark a copy, at the end of a name or its stem.
// `#` stands for any number, or none.
constexpr std::array kCopyMarks = std::to_array<std::string_view>(
    {"~",      "(#)",   " (#)",  " copy", " copy #", " (copy)", " - copy",  " - copy (#)", "-copy#",
     "_copy#", ".bak#", "-bak",  "_bak",  ".backup", "-backup", "_backup",  ".old",        "-old",
     "_old",   ".orig", ".part", ".tmp",  "/bak",    "/backup", "/backups", "/old"});
constexpr std::string_view kCopyOf = "Copy of ";

constexpr std::array kSynonyms = std::to_array<std::pair<std::string_view, std::string_view>>(
    {{".tgz", ".tar"}, {".json", ".jsonl"}, {".ndjson", ".jsonl"}, {".tfrecords", ".tfrecord"}});

constexpr std::array kCompanions = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"attributes/", "documents/"},       // Dolma
    {"quality_signals/", "documents/"},  // RedPajama
    {"sample/", "data/"},                // FineWeb
});

std::optional<std::string_view> WithoutMark(std::string_view text, std::string_view mark) {
  for (; !mark.empty(); mark.remove_suffix(1)) {
    if (mark.ends_with('#')) {
      text = text.substr(0, text.find_last_not_of(kDigits) + 1);
    } else if (!text.empty() && LowerCase(text.back()) == mark.back()) {
      text.remove_suffix(1);
    } else {
      return std::nullopt;
    }
  }
  return text;
}

// Code has names such as `sort_copy.h`, so a stem's mark counts only in a file of data.
bool IsNamedAsData(std::string_view path) {
  const std::string extension = ExtensionOf(path);
  return extension.empty() || IsExtensionOfFormat(extension);
}

}  // namespace

std::string PlainPath(std::string_view path) {
  std::string plain(path.substr(0, FolderOf(path).size() + DecodedName(path).size()));
  for (const auto& [ending, usual] : kSynonyms) {
    if (plain.ends_with(ending)) plain.replace(plain.size() - ending.size(), ending.size(), usual);
  }
  return plain;
}

std::vector<std::string> OriginalsOf(std::string_view plain_path) {
  std::vector<std::string> originals;
  const auto add = [&](std::string_view start, std::string_view end = "") {
    originals.push_back(PlainPath(std::string(start).append(end)));
  };
  const std::string_view name = LastComponent(plain_path);
  // `corpus.tok.en` may stand beside `corpus.tok`, but a format's extension ends a name.
  const std::string_view shorter = plain_path.substr(0, plain_path.rfind('.'));
  if (name.find('.') != std::string::npos &&
      (PlainPath(shorter) != shorter || IsExtensionOfFormat(ExtensionOf(shorter)))) {
    add(shorter);
  }
  if (name.starts_with(kCopyOf)) add(FolderOf(plain_path), name.substr(kCopyOf.size()));
  if (const std::optional<PlaceInSeries> place = PlaceInSeriesOf(plain_path)) add(place->whole);
  for (size_t end = 1; end <= plain_path.size(); ++end) {
    const std::string_view rest = plain_path.substr(end);
    if (!rest.empty() && rest[0] != '/' && (rest[0] != '.' || !IsNamedAsData(plain_path))) continue;
    for (const std::string_view mark : kCopyMarks) {
      if (const auto start = WithoutMark(plain_path.substr(0, end), mark)) add(*start, rest);
    }
  }
  return originals;
}

std::optional<PlaceInSeries> PlaceInSeriesOf(std::string_view path) {
  const std::string_view joint =
      LastComponent(path).find("-of-") == std::string::npos ? "_of_" : "-of-";
  constexpr size_t kFingerprintBytes = 16;  // Hugging Face's, after a dash.
  const size_t of = path.rfind(joint);
  if (of == std::string::npos || of <= FolderOf(path).size()) return std::nullopt;
  const size_t begin = path.find_last_not_of(kDigits, of - 1) + 1;
  std::string_view rest = path.substr(of + joint.size());
  const size_t count_bytes = std::min(rest.size(), rest.find_first_not_of(kDigits));
  const auto number = ParseWholeNumber<uint64_t>(path.substr(begin, of - begin));
  const auto count = ParseWholeNumber<uint64_t>(rest.substr(0, count_bytes));
  if (!number || !count) return std::nullopt;
  rest.remove_prefix(count_bytes);
  if (rest.starts_with('-') &&
      rest.find_first_not_of("0123456789abcdef", 1) == kFingerprintBytes + 1) {
    rest.remove_prefix(kFingerprintBytes + 1);
  }
  const std::string_view stem = path.substr(0, path.substr(0, begin).find_last_not_of("-_.") + 1);
  return PlaceInSeries{
      .whole = PlainPath(std::string(stem).append(rest)), .number = *number, .count = *count};
}

std::optional<std::string> TableOfPart(std::string_view path) {
  constexpr int kDigitsMin = 5;
  const auto is_digit = [](char byte, char /*any*/) { return byte >= '0' && byte <= '9'; };
  if (std::ranges::search_n(LastComponent(path), kDigitsMin, '0', is_digit).empty())
    return std::nullopt;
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
