// Any bytes pass for tokens, so only their names show the indexes, notes and containers among them.

#include <algorithm>
#include <array>

#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/magic.h"
#include "records/input/rules/checks.h"

namespace eshuf {
namespace {

// What tokenisers write beside their tokens, or read from.
constexpr std::array kOtherExtensions = std::to_array<std::string_view>(
    {"idx", "index", "loss", "metadata", "csv", "tsv", "json", "jsonl", "txt", "log", "parquet"});

bool IsNamedAsOther(const pb::InputFile& file) {
  return IsDocument(file) || std::ranges::count(kOtherExtensions, ExtensionOf(file.path())) > 0;
}

}  // namespace

void CheckNamesOfTokenFiles(const Evidence& evidence) {
  const std::string_view format = evidence.format_name;
  if (!format.starts_with("fixed:") && !format.starts_with("tokens:")) return;
  const std::vector<pb::InputFile>& files = evidence.inputs->files;
  for (const pb::InputFile& file : files) {
    const std::string name = DecodedName(file.path());
    const size_t dot = name.rfind('.');
    if (dot == std::string::npos) continue;
    if (const auto container = ForeignExtension(name.substr(dot + 1))) {
      throw BrokenRule("{}: {}", file.path(), *container);
    }
  }
  const auto other = std::ranges::find_if(files, IsNamedAsOther);
  const auto tokens = std::ranges::find_if_not(files, IsNamedAsOther);
  if (other == files.end() || tokens == files.end()) return;
  throw BrokenRule(
      "by its name, {} is an index or a note, and does not hold data as {} does. Name only "
      "the files of data, with a glob",
      other->path(), tokens->path());
}

}  // namespace eshuf
