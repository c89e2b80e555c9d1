#include "records/input/own_output.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/order/job_key.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

bool HasOwnManifest(std::string_view folder) {
  const std::string path = JoinPath(folder, kManifestName);
  const std::optional<pb::InputFile> manifest = StorageFor(path).Stat(path);
  return manifest && IsOwnManifest(*manifest);
}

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

void RefuseBesideOtherData(const std::set<std::string_view>& outputs,
                           std::span<const pb::InputFile> files) {
  for (const pb::InputFile& file : files) {
    if (outputs.contains(FolderOf(file.path()))) continue;
    throw Error(ErrorKind::kInvalid,
                "{} is an earlier output, and would be read along with {}. Leave it out. To read "
                "both, move it out of the data's folder, and name it as an input of its own",
                *outputs.begin(), file.path());
  }
}

struct Output {
  std::string format;
  std::map<std::string, uint64_t, std::less<>> shard_bytes;
};

// None if it may not be listed: keys may be good for single objects only.
std::optional<std::set<std::string>> NamesIn(std::string_view folder) {
  try {
    const std::vector<std::string> names = StorageFor(folder).Names(std::string(folder));
    return std::set(names.begin(), names.end());
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kDenied) throw;
    return std::nullopt;
  }
}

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
  const std::optional<std::set<std::string>> names = NamesIn(folder);
  const auto has = [&](std::string_view name) { return names->contains(std::string(name)); };
  if (names && !has(kManifestName) && (has(kDraftName) || has(kNotesName))) {
    throw Error(ErrorKind::kInvalid, "{}: this output of eshuf is unfinished: it has no {}",
                folder.empty() ? "." : folder, kManifestName);
  }
  if (!HasOwnManifest(folder)) return {};
  const Manifest manifest = ManifestIn(folder);
  Output output{.format = manifest.format};
  for (const ShardEntry& shard : manifest.shards) {
    output.shard_bytes[shard.name] = shard.bytes;
    // Users compress and decompress shards.
    const std::string plain = DecodedName(shard.name);
    if (names && !has(plain) && !has(plain + ".zst") && !has(plain + ".gz")) {
      throw Incomplete(folder, shard.name + " is missing");
    }
  }
  return output;
}

}  // namespace

bool IsOwnManifest(const pb::InputFile& file) {
  if (LastComponent(file.path()) != kManifestName) return false;
  std::string head(256, '\0');
  head.resize(StorageFor(file.path()).Open(file)->Read(0, head));
  return head.find(fmt::format("\"{}\"", kOrderName)) != std::string::npos;
}

void CheckOutputsBelow(const std::string& path, std::span<const pb::InputFile> files,
                       Inputs& inputs) {
  if (files.size() == 1 && files[0].path() == path) return;
  std::set<std::string_view> outputs = OutputsAmong(files);
  outputs.erase(JoinPath(path, ""));
  if (outputs.empty()) return;
  inputs.output_below[path] = *outputs.begin();
  RefuseBesideOtherData(outputs, files);
}

void CheckOutputsInShellGlob(std::span<const std::string> paths,
                             std::span<const pb::InputFile> files) {
  if (paths.size() < 2 || IsS3Url(paths.front())) return;
  const std::string_view folder = FolderOf(paths.front());
  std::set<std::string_view> outputs = OutputsAmong(files);
  outputs.erase(folder);
  if (outputs.empty()) return;
  std::set<std::string> given;
  for (const std::string& path : paths) given.insert(JoinPath(path, ""));
  for (const std::string& name : StorageFor(folder).Names(std::string(folder))) {
    if (!name.starts_with('.') && !given.contains(JoinPath(JoinPath(folder, name), ""))) return;
  }
  RefuseBesideOtherData(outputs, files);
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
    const auto listed = entry->second.shard_bytes.find(name);
    if (listed == entry->second.shard_bytes.end()) continue;
    // The frames of a compressed shard have checksums.
    if (name.ends_with(".zst") || listed->second == file.size()) {
      format = entry->second.format;
    } else if (entry->second.format != kParquetName) {  // Whose manifest gives the rows' size.
      throw Incomplete(entry->first,
                       fmt::format("{} has {} bytes, not {}, so it was cut short or changed", name,
                                   file.size(), listed->second));
    }
  }
  return formats;
}

}  // namespace eshuf
