// Databricks leaves the files of failed and overwritten writes in their folder for days, and only
// markers beside them say which files count.

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/input/rules/checks.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// As in `part-00000-tid-WRITE-...`. Empty for any other name.
std::string WriteOf(std::string_view name) {
  constexpr std::string_view kMark = "-tid-";
  const size_t mark = name.find(kMark);
  if (mark == std::string_view::npos) return "";
  name.remove_prefix(mark + kMark.size());
  return std::string(name.substr(0, name.find('-')));
}

struct Commits {
  std::map<std::string, std::set<std::string>> added;  // By write, if its marker lists them.
  std::set<std::string> removed;
};

// Files may have been compressed or decompressed since.
std::set<std::string> NamesIn(const nlohmann::json& list) {
  std::set<std::string> names;
  for (const nlohmann::json& name : list) {
    if (name.is_string()) names.insert(DecodedName(name.get<std::string>()));
  }
  return names;
}

// A marker may list far more files than were given, and those are not kept.
Commits CommitsIn(const std::string& folder, const std::set<std::string>& all,
                  const std::set<std::string>& given) {
  const auto keeps = [&](int, nlohmann::json::parse_event_t event, const nlohmann::json& value) {
    return event != nlohmann::json::parse_event_t::value ||
           (value.is_string() && given.contains(DecodedName(value.get<std::string>())));
  };
  constexpr std::string_view kPrefix = "_committed_";
  Commits commits;
  for (const std::string& name : all) {
    if (!name.starts_with(kPrefix)) continue;
    const auto marker = nlohmann::json::parse(ReadFile(JoinPath(folder, name)).value_or(""), keeps,
                                              /*allow_exceptions=*/false);
    if (marker.contains("added"))
      commits.added[name.substr(kPrefix.size())] = NamesIn(marker["added"]);
    if (marker.contains("removed")) commits.removed.merge(NamesIn(marker["removed"]));
  }
  return commits;
}

void CheckFolder(const std::string& folder, std::span<const std::string> given) {
  const auto all = NamesIfAllowed(folder).value_or(std::set<std::string>());
  const Commits commits = CommitsIn(folder, all, NamesIn(given));
  for (const std::string& name : given) {
    const std::string write = WriteOf(name);
    const auto added = commits.added.find(write);  // A task's failed attempt is not among them.
    const bool unfinished =
        added != commits.added.end()
            ? !added->second.contains(DecodedName(name))
            : all.contains("_started_" + write) && !all.contains("_committed_" + write);
    if (!unfinished && !commits.removed.contains(DecodedName(name))) continue;
    throw BrokenRule(
        "by Databricks' markers beside it, {} {}. Run VACUUM on the folder, or name only the "
        "files that count",
        JoinPath(folder, name),
        unfinished ? "is from a write that has not finished" : "has been overwritten");
  }
}

}  // namespace

void CheckCommits(const Evidence& evidence) {
  std::map<std::string, std::vector<std::string>> by_folder;
  for (const pb::InputFile* file : evidence.files) {
    const std::string name(LastComponent(file->path()));
    if (WriteOf(name).empty()) continue;
    by_folder[std::string(FolderOf(FullPath(file->path())))].push_back(name);
  }
  const std::vector folders(by_folder.begin(), by_folder.end());
  InParallel(folders.size(), RequestsAtOnce(evidence.files.front()->path()),
             [&](size_t index) { CheckFolder(folders[index].first, folders[index].second); });
}

}  // namespace eshuf
