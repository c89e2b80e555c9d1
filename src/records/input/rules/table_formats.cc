// Files of tables that cannot be read as they lie.

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/input/partitions.h"
#include "records/input/rules/checks.h"

namespace eshuf {
namespace {

// The name of the table format that keeps its log in or beside the folder, if any does.
std::optional<std::string_view> TableFormatOf(std::string_view folder) {
  const auto names_in = [](std::string_view above, std::string_view name) {
    return NamesIfAllowed(JoinPath(above, name)).value_or(std::set<std::string>());
  };
  if (!names_in(folder, "_delta_log").empty()) return "a Delta";
  if (!names_in(folder, ".hoodie").empty()) return "a Hudi";
  if (FolderName(folder) != "data" || FolderOf(folder) == "s3://") return std::nullopt;
  for (const std::string& name : names_in(FolderOf(folder), "metadata")) {
    const bool numbered = name.find_first_of("0123456789") == (name.starts_with('v') ? 1 : 0);
    if (numbered && DecodedName(name).ends_with(".metadata.json")) return "an Iceberg";
  }
  return std::nullopt;
}

// A Lance file ends with two versions of 16 bits each, and `LANC`. Its start may be plain text.
bool EndsAsLance(const pb::InputFile& file) {
  constexpr size_t kEndBytes = 8;
  if (file.stream() || file.size() < kEndBytes) return false;
  const std::string end = ReadRange(file, file.size() - kEndBytes, kEndBytes);
  return end.size() == kEndBytes && end.ends_with("LANC") && end[1] == '\0' && end[3] == '\0';
}

}  // namespace

// A table's folders may have any names but hidden ones, so its log may lie far above what was
// given.
void CheckLoggedTables(const Evidence& evidence) {
  const std::vector<pb::InputFile>& files = evidence.inputs->files;
  const Roots roots(evidence.paths);
  std::map<std::string, const pb::InputFile*> seen;
  for (const pb::InputFile& file : files) {
    if (!evidence.format_name.empty() && roots.IsGiven(file.path())) continue;
    std::error_code is_not_local;
    const std::string real = std::filesystem::canonical(file.path(), is_not_local);
    for (const std::string& path : {FullPath(file.path()), real}) {
      std::string_view folder = FolderOf(path);
      while (!folder.empty() && folder != "s3://" && seen.emplace(folder, &file).second &&
             (!IsHiddenName(FolderName(folder)) || PartitionOf(folder))) {
        folder = FolderOf(folder);
      }
    }
  }
  const std::vector folders(seen.begin(), seen.end());
  InParallel(folders.size(), RequestsAtOnce(files.front().path()), [&](size_t number) {
    const auto& [folder, file] = folders[number];
    const std::optional<std::string_view> format = TableFormatOf(folder);
    if (!format) return;
    throw BrokenRule(
        "{} belongs to {} table, whose files also hold deleted rows and old versions. "
        "Write the table out as plain Parquet, or name its live files one by one with "
        "--format parquet",
        file->path(), *format);
  });
}

// Only the first file is opened, and only if its name says nothing.
void CheckLance(const Evidence& evidence) {
  if (evidence.format_name == "lines") return;
  const auto is_lance = [&](const pb::InputFile* file) {
    const std::string extension = ExtensionOf(file->path());
    return extension == "lance" || (file == evidence.files.front() &&
                                    !IsExtensionOfFormat(extension) && EndsAsLance(*file));
  };
  const auto found = std::ranges::find_if(evidence.files, is_lance);
  if (found == evidence.files.end()) return;
  throw BrokenRule(
      "{}: this is a file of a Lance table, which stores columns and keeps deleted rows. Write the "
      "table out as Parquet first",
      (*found)->path());
}

void CheckJoinedParquet(const Evidence& evidence) {
  const auto joined = std::ranges::find_if(
      evidence.footers, [](const FooterFindings& footer) { return footer.last_joint > 0; });
  if (joined == evidence.footers.end()) return;
  throw BrokenRule(
      "{}: several Parquet files were joined or appended here, and the footer describes only the "
      "last, which begins at byte {}. The other rows would be lost. Give each batch a file of its "
      "own, or cut this one where each `PAR1PAR1` has its middle",
      evidence.inputs->files[joined - evidence.footers.begin()].path(), joined->last_joint);
}

}  // namespace eshuf
