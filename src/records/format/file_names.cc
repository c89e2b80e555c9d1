#include "records/format/file_names.h"

#include <algorithm>
#include <array>

#include "records/format/manifest.h"

namespace eshuf {

std::string_view LastComponent(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::string_view FolderOf(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  return path.substr(0, path.rfind('/') + 1);
}

std::string_view FolderName(std::string_view folder) {
  return LastComponent(folder.substr(0, folder.size() - 1));
}

std::string LowerCase(std::string_view text) {
  std::string lower(text);
  for (char& byte : lower) byte = LowerCase(byte);
  return lower;
}

bool IsSplitName(std::string_view name) {
  constexpr std::array kSplitWords =
      std::to_array<std::string_view>({"train", "training", "validation", "valid", "dev", "val",
                                       "test", "testing", "eval", "evaluation"});
  return std::ranges::count(kSplitWords, LowerCase(name)) > 0;
}

std::string DecodedName(std::string_view path) {
  std::string name = LowerCase(LastComponent(path));
  if (name.ends_with(".tgz")) return name.substr(0, name.size() - 2) + "ar";
  for (const std::string_view suffix : {".gz", ".gzip", ".zst", ".zstd"}) {
    if (name.ends_with(suffix)) return name.substr(0, name.size() - suffix.size());
  }
  return name;
}

std::string_view WithoutShardNumber(std::string_view name) {
  std::string_view rest = name;
  for (const std::string_view before_digits : {"-of-", "-"}) {
    const std::string_view cut = rest.substr(0, rest.find_last_not_of("0123456789") + 1);
    if (cut.size() == rest.size() || !cut.ends_with(before_digits)) return name;
    rest = cut.substr(0, cut.size() - before_digits.size());
  }
  return rest;
}

std::vector<std::string> DescribedFiles(std::string_view path) {
  if (path.ends_with(".tar.idx")) return {std::string(path.substr(0, path.rfind('.')))};
  for (const std::string_view suffix : {".parquet", "_stats.json"}) {
    if (!path.ends_with(suffix)) continue;
    const std::string stem(path.substr(0, path.size() - suffix.size()));
    return {stem + ".tar", stem + ".tfrecord"};
  }
  return {};
}

bool IsMetadataName(std::string_view path) {
  // Not `metadata.json` or `metadata.csv`, which often hold records.
  constexpr std::array kNames = std::to_array<std::string_view>({
      "dataset_info.json", "dataset_infos.json", "dataset_dict.json",  // Hugging Face
      "features.json",                                                 // TensorFlow Datasets
      "dataset-metadata.json",                                         // Kaggle
      "datapackage.json",                                              // Frictionless Data
      "croissant.json",                                                // MLCommons
      "sizes.json",                                                    // OpenCLIP
  });
  const std::string_view name = LastComponent(path);
  return std::ranges::count(kNames, name) > 0 || name == "label.labels.txt";
}

bool IsJobLeftover(std::string_view path) {
  const std::string_view name = LastComponent(path);
  const auto is_named = [](std::string_view folder, std::string_view wanted) {
    return folder.ends_with('/') && LastComponent(folder.substr(0, folder.size() - 1)) == wanted;
  };
  // Attempts lie in `_temporary/0/`, and under Hadoop 1 in `_temporary/_attempt_ID/`.
  for (std::string_view folder = FolderOf(path); !folder.empty(); folder = FolderOf(folder)) {
    const std::string_view own = folder.substr(FolderOf(folder).size());
    if (is_named(FolderOf(folder), "_temporary") &&
        (own.find_first_not_of("0123456789/") == std::string::npos ||
         own.starts_with("_attempt_"))) {
      return true;
    }
  }
  return name == "_SUCCESS" || name == "_metadata" || name == "_common_metadata" ||
         name == kIndexName || std::ranges::count(kOptionalNames, name) > 0 ||
         name == kDatasetCardName || name.starts_with("_started_") ||
         name.starts_with("_committed_") || is_named(FolderOf(path), "_spark_metadata");
}

}  // namespace eshuf
