// Second sets of files beside the data, as the files' paths show them.

#include <algorithm>
#include <cerrno>
#include <map>
#include <set>
#include <vector>

#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/set_names.h"
#include "records/input/own_output.h"
#include "records/input/rules/checks.h"
#include "records/s3/location.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

[[noreturn]] void Refuse(std::string_view sets) { throw SeveralSets(sets); }

}  // namespace

BrokenRule SeveralSets(std::string_view sets) {
  return BrokenRule("the inputs are several sets of files: {}. Leave one out", sets);
}

// Epochs that are written beside their data are found by the next run's glob.
void CheckOutputs(const Evidence& evidence) {
  std::map<std::string_view, bool> has_manifest;
  const auto output_of = [&](const pb::InputFile* file) -> std::optional<std::string_view> {
    if (!LastComponent(file->path()).starts_with("shard-")) return std::nullopt;
    const auto [folder, first] = has_manifest.try_emplace(FolderOf(file->path()));
    if (first) folder->second = HasOwnManifest(folder->first);
    return folder->second ? std::optional(folder->first) : std::nullopt;
  };
  const auto shard =
      std::ranges::find_if(evidence.files, [&](auto file) { return !!output_of(file); });
  if (shard == evidence.files.end()) return;
  const std::string_view output = FolderOf((*shard)->path());
  for (const pb::InputFile* file : evidence.files) {
    const std::optional<std::string_view> own = output_of(file);
    if (own && FullPath(*own) == FullPath(output)) continue;
    Refuse(fmt::format("{} is an earlier output, which may have the records of {}",
                       output.empty() ? "./" : output, own.value_or(file->path())));
  }
}

void CheckSeries(const Evidence& evidence) {
  std::map<std::string, std::pair<uint64_t, std::string_view>> counts;
  std::map<std::pair<std::string, uint64_t>, std::string_view> numbers;
  for (const pb::InputFile* file : evidence.files) {
    const std::string& path = file->path();
    const std::optional<PlaceInSeries> place = PlaceInSeriesOf(FullPath(path));
    if (!place) continue;
    const auto [count, first] = counts.try_emplace(place->whole, place->count, path).first->second;
    const auto [taken, is_new] = numbers.try_emplace({place->whole, place->number}, path);
    if (is_new && count == place->count) continue;
    Refuse(fmt::format("by their numbers, {} and {} belong to two versions of the same data",
                       is_new ? first : taken->second, path));
  }
}

void CheckCopies(const Evidence& evidence) {
  std::map<std::string, std::string_view, std::less<>> paths;  // By their plain paths.
  const auto refuse = [](std::string_view original, std::string_view copy) {
    Refuse(original == copy ? fmt::format("two of them hold {}", copy)
                            : fmt::format("by their names, {} and {} seem to hold the same records",
                                          original, copy));
  };
  for (const pb::InputFile* file : evidence.files) {
    const auto [taken, first] = paths.try_emplace(PlainPath(FullPath(file->path())), file->path());
    if (!first) refuse(taken->second, file->path());
  }
  for (const auto& [plain, path] : paths) {
    for (const std::string& name : OriginalsOf(plain)) {
      if (const auto original = paths.find(name); original != paths.end()) {
        refuse(original->second, path);
      }
    }
  }
}

// Only files of one size and time need a second `stat`.
void CheckLinks(const Evidence& evidence) {
  std::map<std::pair<uint64_t, std::string_view>, std::vector<const pb::InputFile*>> alike;
  for (const pb::InputFile* file : evidence.files) {
    if (file->size() == 0 || IsS3Url(file->path())) continue;
    alike[{file->size(), file->version()}].push_back(file);
  }
  for (const auto& [size_and_time, group] : alike) {
    std::map<std::pair<dev_t, ino_t>, std::string_view> paths;
    for (size_t i = 0; group.size() > 1 && i < group.size(); ++i) {
      const std::string& path = group[i]->path();
      const std::optional<struct stat> status = posix::Status(path);
      if (!status) throw SystemError(ENOENT, path);
      const auto [taken, first] = paths.try_emplace({status->st_dev, status->st_ino}, path);
      if (!first) Refuse(fmt::format("{} and {} are the same file", taken->second, path));
    }
  }
}

void CheckCompanions(const Evidence& evidence) {
  std::set<std::string> folders;
  for (const pb::InputFile* file : evidence.files) {
    const std::string path = FullPath(file->path());
    std::string_view folder = FolderOf(path);
    while (!folder.empty() && folders.emplace(folder).second) folder = FolderOf(folder);
  }
  for (const std::string& folder : folders) {
    const std::optional<std::string> data = DataFolderBeside(folder);
    if (!data || !folders.contains(*data)) continue;
    Refuse(fmt::format("by its name, {} describes or repeats the records of {}", folder, *data));
  }
}

}  // namespace eshuf
