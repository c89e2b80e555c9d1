#include "records/input/own_output.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/input/repeats.h"
#include "records/order/job_key.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

// The folders of eshuf's output that `files` has shards of. A glob may pass over their manifests.
std::set<std::string_view> OutputsAmong(std::span<const pb::InputFile> files) {
  std::set<std::string_view> outputs;
  for (const pb::InputFile& file : files) {
    const std::string_view name = LastComponent(file.path());
    if ((name.starts_with("shard-00000.") || HasSixDigits(name)) &&
        HasOwnManifest(FolderOf(file.path()))) {
      outputs.insert(FolderOf(file.path()));
    }
  }
  return outputs;
}

// `to_read_both` ends the message.
void RefuseBesideOtherData(const std::set<std::string_view>& outputs,
                           std::span<const pb::InputFile> files, std::string_view to_read_both) {
  for (const pb::InputFile& file : files) {
    if (outputs.contains(FolderOf(file.path()))) continue;
    throw Error(ErrorKind::kInvalid,
                "{} is an earlier output, and would be read along with {}. Leave it out. To read "
                "both, {}",
                *outputs.begin(), file.path(), to_read_both);
  }
}

struct Output {
  std::string format;
  std::map<std::string, ShardEntry> shards;  // By DecodedName.
};

Error Incomplete(std::string_view folder, std::string_view cause) {
  return {ErrorKind::kInvalid,
          "{}: this output of eshuf is incomplete: {}. To read what is there, remove its {}",
          folder.empty() ? "." : folder, cause, kManifestName};
}

Manifest ManifestIn(std::string_view folder) {
  const std::string path = JoinPath(folder, kManifestName);
  try {
    return ParseManifest(ReadFile(path).value_or(""));
  } catch (const Error& error) {
    throw Error(error.kind(), "{}: {}", path, error.what());
  }
}

// Empty if the folder is no output of eshuf.
Output OutputIn(std::string_view folder) {
  const std::optional<std::set<std::string>> names = NamesIfAllowed(folder);
  const auto has = [&](std::string_view name) { return names->contains(std::string(name)); };
  if (names && !has(kManifestName) && (has(kDraftName) || has(kNotesName))) {
    throw Error(ErrorKind::kInvalid, "{}: this output of eshuf is unfinished: it has no {}",
                folder.empty() ? "." : folder, kManifestName);
  }
  if (!HasOwnManifest(folder)) return {};
  const Manifest manifest = ManifestIn(folder);
  Output output{.format = manifest.format};
  for (const ShardEntry& shard : manifest.shards) {
    // Users compress and decompress shards.
    const std::string plain = DecodedName(shard.name);
    output.shards[plain] = shard;
    if (names && !has(plain) && !has(plain + ".zst") && !has(plain + ".gz")) {
      throw Incomplete(folder, shard.name + " is missing");
    }
  }
  return output;
}

// Whether `paths` are all that one folder shows, as a shell makes them of `FOLDER/*` or
// `FOLDER/*/`.
bool AreAllOfOneFolder(std::span<const std::string> paths) {
  const std::string_view folder = FolderOf(paths.front());
  std::set<std::string> given;
  for (const std::string& path : paths) {
    if (FolderOf(path) != folder || !given.insert(JoinPath(path, "")).second) return false;
  }
  std::optional<std::set<std::string>> names = NamesIfAllowed(folder.empty() ? "." : folder);
  if (!names) return false;
  const bool only_folders =
      std::ranges::all_of(paths, [](const std::string& path) { return path.ends_with('/'); });
  std::set<std::string> shown;
  for (const std::string& name : *names) {
    const std::string path = JoinPath(folder, name);
    std::error_code unreadable;
    if (name.starts_with('.') ||
        (only_folders && !std::filesystem::is_directory(path, unreadable))) {
      continue;
    }
    shown.insert(JoinPath(path, ""));
  }
  return shown == given;
}

// The folders of which `paths` name all entries, and at least so many.
std::set<std::string_view> GlobbedFolders(std::span<const std::string> paths,
                                          size_t entries_min = 2) {
  std::map<std::string_view, std::vector<std::string>> by_folder;
  for (const std::string& path : paths) {
    if (!IsS3Url(path)) by_folder[FolderOf(path)].push_back(path);
  }
  std::set<std::string_view> folders;
  for (const auto& [folder, entries] : by_folder) {
    if (entries.size() >= entries_min && AreAllOfOneFolder(entries)) folders.insert(folder);
  }
  return folders;
}

std::string_view CommonFolder(const std::set<std::string_view>& folders) {
  const std::string_view first = *folders.begin();
  const size_t same = std::ranges::mismatch(first, *folders.rbegin()).in1 - first.begin();
  return first.substr(0, first.substr(0, same).rfind('/') + 1);
}

uint64_t CountShards(const std::set<std::string_view>& outputs) {
  uint64_t shards = 0;
  for (const std::string_view output : outputs) shards += ManifestIn(output).shards.size();
  return shards;
}

// Whether `paths` are `outputs`, as a shell makes them of `FOLDER/*/*`.
bool AreAllTwoDeep(std::span<const std::string> paths, const std::set<std::string_view>& outputs) {
  const std::set<std::string_view> parents = GlobbedFolders(paths, 1);
  if (parents.size() < 2) return false;
  const std::string_view top = FolderOf(*parents.begin());
  size_t shown = 0;  // The glob passes over files, and over empty folders.
  for (const std::string& name :
       NamesIfAllowed(top.empty() ? "." : top).value_or(std::set<std::string>())) {
    const std::string folder = JoinPath(JoinPath(top, name), "");
    std::error_code unreadable;
    if (name.starts_with('.') || !std::filesystem::is_directory(folder, unreadable) ||
        std::filesystem::is_empty(folder, unreadable))
      continue;
    if (!parents.contains(folder)) return false;
    ++shown;
  }
  return shown == parents.size() && std::ranges::all_of(paths, [&](const std::string& path) {
           return outputs.contains(JoinPath(path, "")) && parents.contains(FolderOf(path));
         });
}

// The outputs that a glob may have found in a folder that `gets_output`.
std::set<std::string_view> OutputsFoundNear(
    std::span<const std::string> paths, std::span<const pb::InputFile> files,
    const std::function<bool(std::string_view)>& gets_output) {
  std::set<std::string_view> outputs = OutputsAmong(files);
  if (outputs.size() < 2) return {};
  if (AreAllTwoDeep(paths, outputs) && gets_output(CommonFolder(outputs))) return outputs;
  const std::set<std::string_view> globbed = GlobbedFolders(paths);
  std::set<std::string_view> searched;  // By quoted globs that may find the new output too.
  for (const std::string_view path : paths) {
    if (!globbed.contains(FolderOf(path))) outputs.erase(JoinPath(std::string(path), ""));
    const size_t wildcard = path.find_first_of("*?[");
    if (wildcard == std::string::npos) continue;
    const std::string_view top = FolderOf(path.substr(0, wildcard + 1));
    if (outputs.erase(top) == 0 && gets_output(top)) searched.insert(top);
  }
  // A shell's glob that has found all their shards may have begun in any folder that holds those.
  const auto is_shard = [&](const std::string& path) { return outputs.contains(FolderOf(path)); };
  if (outputs.size() > 1 && std::ranges::all_of(paths, is_shard) &&
      gets_output(CommonFolder(outputs)) && paths.size() >= CountShards(outputs)) {
    return outputs;
  }
  std::erase_if(outputs, [&](std::string_view output) {
    const auto holds = [&](std::string_view top) { return output.starts_with(top); };
    return std::ranges::none_of(searched, holds) && !gets_output(FolderOf(output));
  });
  return outputs;
}

}  // namespace

bool IsOwnManifest(const pb::InputFile& file) {
  if (LastComponent(file.path()) != kManifestName || file.stream()) return false;
  std::string head(256, '\0');
  head.resize(StorageFor(file.path()).Open(file)->Read(0, head));
  return head.find(fmt::format("\"{}\"", kOrderName)) != std::string::npos;
}

bool HasOwnManifest(std::string_view folder) {
  const std::string path = JoinPath(folder, kManifestName);
  const std::optional<pb::InputFile> manifest = StorageFor(path).Stat(path);
  return manifest && IsOwnManifest(*manifest);
}

void CheckOutputsBelow(const std::string& path, std::span<const pb::InputFile> files,
                       Inputs& inputs) {
  if (files.size() == 1 && files[0].path() == path) return;
  std::set<std::string_view> outputs = OutputsAmong(files);
  outputs.erase(JoinPath(path, ""));
  if (outputs.empty()) return;
  inputs.output_below[path] = *outputs.begin();
  RefuseBesideOtherData(outputs, files,
                        "move it out of the data's folder, and name it as an input of its own");
}

void CheckOutputsInShellGlob(std::span<const std::string> paths,
                             std::span<const pb::InputFile> files) {
  if (paths.size() < 2 || IsS3Url(paths.front())) return;
  std::set<std::string_view> outputs = OutputsAmong(files);
  if (outputs.empty()) return;
  for (const std::string_view folder : GlobbedFolders(paths)) {
    std::vector<pb::InputFile> within;
    std::ranges::copy_if(files, std::back_inserter(within), [&](const pb::InputFile& file) {
      return FolderOf(paths[file.source()]) == folder;
    });
    std::set<std::string_view> found = OutputsAmong(within);
    found.erase(folder);
    if (found.empty()) continue;
    RefuseBesideOtherData(found, within,
                          fmt::format("give it as the quoted glob '{}shard-*'", *found.begin()));
  }
  if (AreAllOfOneFolder(paths)) outputs.erase(FolderOf(paths.front()));
  const std::set<std::string_view> given(paths.begin(), paths.end());
  const auto other = std::ranges::find_if(files, [&](const pb::InputFile& file) {
    return given.contains(file.path()) && !outputs.contains(FolderOf(file.path()));
  });
  if (other == files.end()) return;
  for (const std::string_view output : outputs) {
    const auto is_named = [&](const ShardEntry& shard) {
      return given.contains(JoinPath(output, shard.name));
    };
    if (!std::ranges::all_of(ManifestIn(output).shards, is_named)) continue;
    throw Error(ErrorKind::kInvalid,
                "{} is an earlier output, and would be read along with {}. If a glob took it in, "
                "keep outputs elsewhere. To read both, name its folder in place of its shards",
                output, other->path());
  }
}

void RefuseEpochsOfOneOutput(std::span<const std::string> paths, const Inputs& inputs,
                             const ReadLimits& limits,
                             const std::function<bool(std::string_view)>& gets_output) {
  const std::span<const pb::InputFile> files = inputs.files;
  const std::set<std::string_view> outputs = OutputsFoundNear(paths, files, gets_output);
  if (outputs.size() < 2) return;
  const auto is_other = [&](const pb::InputFile& file) {
    return !outputs.contains(FolderOf(file.path()));
  };
  if (std::ranges::any_of(files, is_other)) {
    throw Error(ErrorKind::kInvalid,
                "{} and {} are earlier outputs, and one may have been made of the other inputs. "
                "Leave it out. To read them all, write outside their folder",
                *outputs.begin(), *outputs.rbegin());
  }
  struct Counts {
    uint64_t own = 0;
    uint64_t of_input = 0;
  };
  std::map<std::string_view, Counts> counts;
  std::multiset<uint64_t> sizes;
  uint64_t total = 0;
  for (const std::string_view output : outputs) {
    const Manifest manifest = ManifestIn(output);
    uint64_t of_input = manifest.mix.sources().empty() ? manifest.records : 0;
    for (const pb::Mixture::Source& source : manifest.mix.sources()) of_input += source.records();
    counts[output] = {.own = manifest.records, .of_input = of_input};
    sizes.insert(manifest.records);
    total += manifest.records;
  }
  // Among only some of the shards, a record that is missed shows nothing, so the counts decide.
  const bool can_look = files.size() >= CountShards(outputs);
  std::vector<std::string_view> suspects;
  for (const auto& [output, count] : counts) {
    const bool of_another = sizes.count(count.of_input) > (count.of_input == count.own ? 1 : 0);
    if (count.of_input > 0 && (can_look || of_another || count.of_input == total - count.own)) {
      suspects.push_back(output);
    }
  }
  if (can_look) suspects = FoldersOfRepeats(inputs, suspects, limits);
  if (suspects.empty()) return;
  throw Error(ErrorKind::kInvalid,
              "{} seems to have been made of the outputs beside it, or to have gone into one, so "
              "its records would be read twice. Leave the later one out. To read them all, write "
              "outside their folder, or give each as 'OUTPUT/shard-*'",
              std::ranges::max(suspects, {}, [&](std::string_view output) {
                return std::pair(counts[output].of_input, output);
              }));
}

std::vector<std::string> ShardFormats(std::span<const pb::InputFile> files) {
  std::map<std::string_view, Output> outputs;
  std::vector<std::string> formats;
  for (const pb::InputFile& file : files) {
    std::string& format = formats.emplace_back();
    const std::string_view name = LastComponent(file.path());
    if (!name.starts_with("shard-")) continue;
    const auto [entry, first] = outputs.try_emplace(FolderOf(file.path()));
    if (first) entry->second = OutputIn(entry->first);
    if (entry->second.format.empty()) continue;
    const std::string plain = DecodedName(name);
    const auto listed = entry->second.shards.find(plain);
    if (listed == entry->second.shards.end()) {
      throw Error(ErrorKind::kInvalid,
                  "{}: the {} beside it does not list it, so it may be left from another epoch. "
                  "Remove one of the two",
                  file.path(), kManifestName);
    }
    const ShardEntry& shard = listed->second;
    if (name != plain || shard.bytes == file.size()) {
      format = entry->second.format;
    } else if (entry->second.format != kParquetName) {  // Whose manifest gives the rows' size.
      throw Incomplete(entry->first,
                       fmt::format("{} has {} bytes, not {}, so it was cut short or changed", name,
                                   file.size(), shard.bytes));
    }
  }
  return formats;
}

}  // namespace eshuf
