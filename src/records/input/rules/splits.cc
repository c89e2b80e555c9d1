// Training, validation and test splits, as Hugging Face's `datasets` tells them by their names.

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/input/rules/checks.h"

namespace eshuf {
namespace {

// The library lacks `=`, and so would not see the partition `split=test`.
constexpr std::string_view kBetweenWords = "-._ 0123456789/=";

bool IsTraining(std::string_view split) { return split == "train" || split == "training"; }

// The splits that a path speaks of, each with an input that takes the file's fellows in it.
using Splits = std::map<std::string, std::string>;

Splits SplitsIn(std::string_view path, size_t begin, size_t end) {
  Splits splits;
  while (begin < end) {
    const size_t stop = std::min(end, path.find_first_of(kBetweenWords, begin));
    const std::string word = LowerCase(path.substr(begin, stop - begin));
    if (IsSplitName(word)) {
      const bool whole_folder = path.substr(stop).starts_with('/');
      splits.emplace(word, std::string(path.substr(0, stop)) + (whole_folder ? "/" : "*"));
    }
    begin = stop + 1;
  }
  return splits;
}

// As `data/SPLIT-00000-of-00002.parquet`, where a split may have any name.
Splits NumberedSplitOf(std::string_view path) {
  const std::string_view name = LastComponent(path);
  const std::string_view folder = FolderOf(path);
  const std::string_view stem = name.substr(0, name.find("-of-") + std::size("-of-00000") - 1);
  const std::string_view split = WithoutShardNumber(stem);
  if (split == stem || (folder != "data/" && !folder.ends_with("/data/"))) return {};
  return {{std::string(split), fmt::format("{}{}-*", folder, split)}};
}

// Files that all have the same words, as `train-dev-0` and `train-dev-1` do, are of one split.
class SplitsOfFiles {
 public:
  void Add(Splits splits) {
    std::set<std::string> words;
    for (const auto& [word, input] : splits) words.insert(IsTraining(word) ? "train" : word);
    by_words_.emplace(std::move(words), std::move(splits));
  }

  void RefuseIfMixed(std::string_view folder) const {
    for (const auto& [training_words, training] : by_words_) {
      const auto train = std::ranges::find_if(training, IsTraining, &Splits::value_type::first);
      if (train == training.end()) continue;
      for (const auto& [words, splits] : by_words_) {
        const auto other = std::ranges::find_if(
            words, [&](const std::string& word) { return !training_words.contains(word); });
        if (other == words.end()) continue;
        throw BrokenRule(
            "{0} holds several splits ({1}, {2}), whose records would be mixed. Name the "
            "files of one split, as in '{3}'",
            folder, train->first, *other, train->second);
      }
    }
  }

 private:
  std::map<std::set<std::string>, Splits> by_words_;
};

// The paths are full ones. Only what lies below their common folder counts.
void RefuseMixedSplits(std::span<const std::string> paths) {
  std::string_view top = FolderOf(paths.front());
  for (const std::string& path : paths) {
    while (!path.starts_with(top)) top = FolderOf(top);
  }
  SplitsOfFiles folders_first;
  SplitsOfFiles names;
  SplitsOfFiles numbered;
  for (const std::string& path : paths) {
    const size_t name = FolderOf(path).size();
    const Splits by_folder = SplitsIn(path, top.size(), name);
    const Splits by_name = SplitsIn(path, name, path.size());
    folders_first.Add(by_folder.empty() ? by_name : by_folder);
    names.Add(by_name);
    numbered.Add(NumberedSplitOf(path));
  }
  for (const SplitsOfFiles* view : {&folders_first, &names, &numbered}) view->RefuseIfMixed(top);
}

}  // namespace

// Each input is also judged alone, or the name of a folder `test/` would hide the splits within it.
void CheckSplits(const Evidence& evidence) {
  std::vector<std::string> paths;
  std::map<uint32_t, std::vector<std::string>> by_input;
  for (const pb::InputFile* file : evidence.files) {
    if (file->stream()) continue;
    paths.push_back(FullPath(file->path()));
    by_input[file->source()].push_back(paths.back());
  }
  if (by_input.size() > 1) {
    for (const auto& [input, its_paths] : by_input) RefuseMixedSplits(its_paths);
  }
  if (!paths.empty()) RefuseMixedSplits(paths);
}

}  // namespace eshuf
