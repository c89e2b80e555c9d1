// Megatron Energon says only in `.nv-meta/split.yaml`, or `split.json`, which shards of a
// WebDataset are held out, and which shards and samples are excluded. Its paths start at the folder
// above.

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/input/rules/checks.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kExclude = "exclude";
constexpr uint64_t kNamesOfPatternMax = 10'000'000;

// Is given a split's name or `exclude`, and one path that is listed under it.
using EntrySink = std::function<void(std::string_view list, const std::string& path)>;

// Takes the next key or item off the text. In YAML and in JSON the file has only keys and lists of
// texts, so its nesting need not be followed.
std::string_view TakeScalar(std::string_view& text, bool in_brackets) {
  const auto take = [&](size_t size, size_t quotes) {
    const std::string_view scalar = text.substr(quotes, size - quotes);
    text.remove_prefix(std::min(text.size(), size + quotes));
    return scalar;
  };
  if (text[0] == '"' || text[0] == '\'') {
    return take(std::min(text.find(text[0], 1), text.size()), 1);
  }
  std::string_view rest = text.substr(0, text.find_first_of(in_brackets ? ",]\r\n" : "\r\n"));
  rest = rest.substr(0, std::min(rest.find(": "), rest.find(" #")));
  return take(std::max<size_t>(rest.find_last_not_of(": ") + 1, 1), 0);
}

// Energon shortens runs of names to patterns such as `shard_{000..127}.tar`.
void Expand(const std::string& pattern, uint64_t& names_left,
            const std::function<void(const std::string&)>& take) {
  const size_t open = pattern.find('{');
  const size_t dots = pattern.find("..", open);
  const size_t close = pattern.find('}', open);
  const auto number = [&](size_t begin, size_t end) {
    return ParseWholeNumber<uint32_t>(std::string_view(pattern).substr(begin, end - begin));
  };
  const bool has_range = dots < close && close != std::string::npos;
  const std::optional<uint32_t> first = has_range ? number(open + 1, dots) : std::nullopt;
  const std::optional<uint32_t> last = has_range ? number(dots + 2, close) : std::nullopt;
  if (!first || !last) return take(pattern);
  const size_t width = pattern[open + 1] == '0' ? dots - open - 1 : 1;
  for (uint64_t each = *first; each <= *last && names_left > 0; ++each) {
    --names_left;
    Expand(
        fmt::format("{}{:0{}}{}", pattern.substr(0, open), each, width, pattern.substr(close + 1)),
        names_left, take);
  }
}

void ReadEntries(std::string_view text, const EntrySink& take) {
  std::string_view list;
  bool in_brackets = false;
  while (!text.empty()) {
    if (text[0] == '#') {
      text.remove_prefix(std::min(text.find('\n'), text.size()));
    } else if (text.starts_with("- ") ||
               std::string_view(" \t\r\n,:[]{}").find(text[0]) != std::string::npos) {
      in_brackets = text[0] == '[' || (in_brackets && text[0] != ']');
      text.remove_prefix(1);
    } else if (const std::string_view scalar = TakeScalar(text, in_brackets);
               text.starts_with(':')) {
      list = scalar;
    } else {
      uint64_t names_left = kNamesOfPatternMax;
      Expand(std::string(scalar), names_left, [&](const std::string& path) { take(list, path); });
    }
  }
}

// For keys that may read but not list. S3 tells them "denied" for a missing object too.
bool IsVisible(const std::string& path) try {
  return StorageFor(path).Stat(path).has_value();
} catch (const Error& error) {
  if (error.kind() != ErrorKind::kDenied) throw;
  return false;
}

struct Prepared {
  std::string split_file;
  std::set<std::string, std::less<>> tars;  // Those among the inputs, as the split file names them.
};

// The datasets that `energon prepare` has made of folders above the tars.
std::vector<Prepared> FindPrepared(const Evidence& evidence) {
  std::set<std::string> tars;
  std::set<std::string> above;
  for (const pb::InputFile* file : evidence.files) {
    if (ExtensionOf(file->path()) != "tar") continue;
    std::string_view folder = FolderOf(*tars.insert(FullPath(file->path())).first);
    while (!folder.empty() && folder != "s3://" && above.emplace(folder).second) {
      folder = FolderOf(folder);
    }
  }
  const std::vector folders(above.begin(), above.end());
  std::vector<Prepared> found(folders.size());
  InParallel(folders.size(), RequestsAtOnce(evidence.files.front()->path()), [&](size_t index) {
    const std::string& folder = folders[index];
    const std::string notes = JoinPath(folder, ".nv-meta");
    const auto names = NamesIfAllowed(notes);
    for (const std::string name : {"split.json", "split.yaml"}) {
      const std::string path = JoinPath(notes, name);
      if (names ? names->contains(name) : IsVisible(path)) found[index].split_file = path;
    }
    if (found[index].split_file.empty()) return;
    for (auto tar = tars.lower_bound(folder); tar != tars.end() && tar->starts_with(folder);
         ++tar) {
      found[index].tars.insert(tar->substr(folder.size()));
    }
  });
  std::erase_if(found, [](const Prepared& each) { return each.split_file.empty(); });
  return found;
}

}  // namespace

void CheckEnergonSplits(const Evidence& evidence) {
  for (const Prepared& dataset : FindPrepared(evidence)) {
    std::map<std::string, std::set<std::string>> splits;  // With those of their tars that are read.
    ReadEntries(ReadFile(dataset.split_file).value_or(""),
                [&](std::string_view list, const std::string& path) {
                  if (list != kExclude && dataset.tars.contains(path))
                    splits[std::string(list)].insert(path);
                });
    if (splits.empty()) continue;
    const auto& [name, tars] = *std::ranges::max_element(
        splits, {}, [](const auto& split) { return split.second.size(); });
    const auto other = std::ranges::find_if_not(
        dataset.tars, [&tars](const std::string& tar) { return tars.contains(tar); });
    if (other == dataset.tars.end()) continue;
    throw BrokenRule(
        "by {}, {} is of the split {}, but {} is not, so held-out samples would be mixed with "
        "others. Name only the shards of one split",
        dataset.split_file, *tars.begin(), name, *other);
  }
}

void CheckEnergonExclusions(const Evidence& evidence) {
  for (const Prepared& dataset : FindPrepared(evidence)) {
    ReadEntries(ReadFile(dataset.split_file).value_or(""),
                [&](std::string_view list, const std::string& path) {
                  const std::string tar = path.substr(0, path.find(".tar/")) + ".tar";
                  if (list != kExclude) return;
                  if (!dataset.tars.contains(path) && !dataset.tars.contains(tar)) return;
                  throw BrokenRule(
                      "{} excludes {} from every split, but it would be read. Leave that shard "
                      "out, or pack it again without what is excluded",
                      dataset.split_file, path);
                });
  }
}

}  // namespace eshuf
