#include "records/input/own_output.h"

#include <map>
#include <optional>
#include <set>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/order/job_key.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// Of memory, for each byte of a manifest. They are measured, with some slack.
constexpr uint64_t kBytesWhileParsed = 14;
constexpr uint64_t kBytesKept = 3;

struct Output {
  std::string format;
  std::map<std::string, ShardEntry> shards;  // By DecodedName.
};

Error Incomplete(std::string_view folder, std::string_view cause) {
  return {ErrorKind::kInvalid,
          "{}: this output of eshuf is incomplete: {}. To read what is there, remove its {}",
          folder.empty() ? "." : folder, cause, LastComponent(ManifestPath(folder))};
}

Manifest ManifestIn(std::string_view folder) {
  const std::string path = ManifestPath(folder);
  try {
    return ParseManifest(ReadFile(path).value_or(""));
  } catch (const Error& error) {
    throw Error(error.kind(), "{}: {}", path, error.what());
  }
}

std::optional<pb::InputFile> OwnManifestIn(std::string_view folder) {
  const std::optional<pb::InputFile> manifest = FindManifest(folder);
  return manifest && IsOwnManifest(*manifest) ? manifest : std::nullopt;
}

// Empty if the folder is no output of eshuf.
Output OutputIn(std::string_view folder, const std::function<void(uint64_t)>& admit_size) {
  const std::optional<pb::InputFile> file = OwnManifestIn(folder);
  if (file) admit_size(file->size());
  const std::optional<std::set<std::string>> names = NamesIfAllowed(folder);
  const auto has = [&](std::string_view name) { return names->contains(std::string(name)); };
  if (names && !has(kManifestName) && !has(kOldManifestName) &&
      (has(kDraftName) || has(kNotesName))) {
    throw Error(ErrorKind::kInvalid, "{}: this output of eshuf is unfinished: it has no {}",
                folder.empty() ? "." : folder, kManifestName);
  }
  if (!file && !HasOwnManifest(folder)) return {};  // It may have been finished just now.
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

}  // namespace

std::optional<pb::InputFile> FindManifest(std::string_view folder) {
  const auto find = [&](std::string_view name) {
    return StorageFor(folder).Stat(JoinPath(folder, name));
  };
  try {
    if (std::optional<pb::InputFile> file = find(kManifestName)) return file;
  } catch (const Error& error) {
    // S3 answers "denied" for a missing object to those who may not list the bucket.
    if (error.kind() != ErrorKind::kDenied || !find(kOldManifestName)) throw;
  }
  return find(kOldManifestName);
}

std::string ManifestPath(std::string_view folder) {
  const std::optional<pb::InputFile> file = FindManifest(folder);
  return JoinPath(folder, file ? LastComponent(file->path()) : kManifestName);
}

bool IsOwnManifest(const pb::InputFile& file) {
  const std::string_view name = LastComponent(file.path());
  if ((name != kManifestName && name != kOldManifestName) || file.stream()) return false;
  std::string head(256, '\0');
  head.resize(StorageFor(file.path()).Open(file)->Read(0, head));
  return head.find(fmt::format("\"{}\"", kOrderName)) != std::string::npos;
}

bool HasOwnManifest(std::string_view folder) { return OwnManifestIn(folder).has_value(); }

uint64_t BytesToReadManifest(std::string_view folder) {
  const std::optional<pb::InputFile> manifest = OwnManifestIn(folder);
  return manifest ? kBytesWhileParsed * manifest->size() : 0;
}

std::vector<std::string> ShardFormats(std::span<const pb::InputFile> files,
                                      const std::function<void(uint64_t)>& admit) {
  uint64_t kept = 0;
  const auto admit_size = [&](uint64_t size) {
    admit(kept + (kBytesWhileParsed * size));
    kept += kBytesKept * size;
  };
  std::map<std::string_view, Output> outputs;
  std::vector<std::string> formats;
  for (const pb::InputFile& file : files) {
    std::string& format = formats.emplace_back();
    const std::string_view name = LastComponent(file.path());
    if (!name.starts_with("shard-")) continue;
    const auto [entry, first] = outputs.try_emplace(FolderOf(file.path()));
    if (first) entry->second = OutputIn(entry->first, admit_size);
    if (entry->second.format.empty()) continue;
    const std::string plain = DecodedName(name);
    const auto listed = entry->second.shards.find(plain);
    if (listed == entry->second.shards.end()) {
      throw Error(ErrorKind::kInvalid,
                  "{}: the {} beside it does not list it, so it may be left from another epoch. "
                  "Remove one of the two",
                  file.path(), LastComponent(ManifestPath(entry->first)));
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
