#include "records/files/s3_storage.h"

#include <fnmatch.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cstdint>
#include <set>

#include "records/s3/object_reader.h"
#include "records/s3/object_writer.h"
#include "records/s3/objects.h"

namespace eshuf {
namespace {

using Components = std::span<const std::string>;

enum class Match : uint8_t { kNo, kLeftOut, kYes };

std::vector<std::string> Split(const std::string& path) {
  std::vector<std::string> components;
  if (!path.empty()) boost::split(components, path, boost::is_any_of("/"));
  return components;
}

// As on a disk: a pattern that matches a folder takes all in it but the hidden names.
Match MatchOf(Components pattern, Components key) {
  if (pattern.empty())
    return std::ranges::any_of(key, IsHiddenName) ? Match::kLeftOut : Match::kYes;
  if (key.empty()) return Match::kNo;
  if (pattern[0] == "**" && pattern.size() > 1) {
    const Match below = MatchOf(pattern, key.subspan(1));
    return std::max(MatchOf(pattern.subspan(1), key),
                    IsHiddenName(key[0]) ? std::min(below, Match::kLeftOut) : below);
  }
  if (fnmatch(pattern[0].c_str(), key[0].c_str(), 0) != 0) return Match::kNo;
  const Match below = MatchOf(pattern.subspan(1), key.subspan(1));
  const bool hidden = IsHiddenName(key[0]) && key[0][0] != pattern[0][0];
  return hidden ? std::min(below, Match::kLeftOut) : below;
}

pb::InputFile Describe(const S3Object& object) {
  pb::InputFile file;
  file.set_path(object.location.Url());
  file.set_size(object.size);
  file.set_version(object.etag);
  return file;
}

S3Location FolderOf(const std::string& path) { return S3Location::Parse(JoinPath(path, "")); }

// Tools mark the folder `a` with the object `a/`, or with an empty `a_$folder$` or `a`. Only other
// keys can tell the last from a file.
bool MarksFolder(const S3Object& object) {
  const std::string& key = object.location.key;
  return key.ends_with('/') || (object.size == 0 && key.ends_with("_$folder$"));
}

// The objects that match `pattern` below the folder. `prefix` is the folder and the pattern's
// literal start.
Listing ListMatches(const S3Location& prefix, const std::string& pattern, uint64_t bytes_max) {
  const size_t folder_size = prefix.key.rfind('/') + 1;
  const std::vector<std::string> wanted = Split(pattern);
  Listing listing;
  const auto add = [&](const S3Object& object, Match match) {
    if (match == Match::kYes) listing.Add(Describe(object), bytes_max);
    if (match == Match::kLeftOut) ++listing.left_out;
  };
  std::vector<std::pair<S3Object, Match>> empty;
  std::set<std::string> folders;
  ForEachObject(prefix, /*one_level=*/false, [&](const S3Object& object) {
    const std::string& key = object.location.key;
    folders.insert(key.substr(0, key.rfind('/') + 1));
    const Match match = MatchOf(wanted, Split(key.substr(folder_size)));
    if (match == Match::kNo || MarksFolder(object)) return;
    if (object.size > 0) return add(object, match);
    empty.emplace_back(object, match);
  });
  for (const auto& [object, match] : empty) {
    const std::string folder = object.location.key + '/';
    const auto below = folders.lower_bound(folder);
    if (below == folders.end() || !below->starts_with(folder)) add(object, match);
  }
  return listing;
}

class Reader final : public FileReader {
 public:
  explicit Reader(const pb::InputFile& file)
      : object_({.location = S3Location::Parse(file.path()),
                 .size = file.size(),
                 .etag = file.version()}) {}

  size_t Read(uint64_t offset, std::span<char> bytes) override {
    return object_.Read(offset, bytes);
  }
  void ExpectEnd(uint64_t end) override { object_.ExpectEnd(end); }
  void CheckUnchanged() override {}  // Every request names the version.

 private:
  ObjectReader object_;
};

class Writer final : public FileWriter {
 public:
  explicit Writer(const std::string& path) : object_(S3Location::Parse(path)) {}

  void ExpectSize(uint64_t bytes) override { object_.ExpectSize(bytes); }
  void Lend(std::span<char> memory) override { object_.Lend(memory); }
  void Append(std::string_view bytes) override { object_.Append(bytes); }
  void Commit() override { object_.Commit(); }
  bool CommitUnlessTaken() override { return object_.CommitUnlessTaken(); }

 private:
  ObjectWriter object_;
};

class S3 final : public Storage {
 public:
  Listing List(const std::string& path, uint64_t bytes_max) override {
    std::optional<pb::InputFile> file;
    try {
      file = Stat(path);
    } catch (const Error& error) {
      // A refused HEAD gives no reason, and is what some policies make of a folder's name.
      if (error.kind() != ErrorKind::kDenied) throw;
    }
    Listing listing;
    if (!file || file->size() == 0) {  // An empty object may mark a folder.
      listing = ListMatches(FolderOf(path), "", bytes_max);
      if (listing.found > 0 || listing.left_out > 0) return listing;
    }
    if (file) {
      listing.Add(*std::move(file), bytes_max);
      return listing;
    }
    S3Location glob = S3Location::Parse(path);
    if (const size_t wildcard = glob.key.find_first_of("*?["); wildcard != std::string::npos) {
      std::string pattern = glob.key.substr(glob.key.rfind('/', wildcard) + 1);
      if (pattern.ends_with('/')) pattern.pop_back();
      glob.key.resize(wildcard);
      listing = ListMatches(glob, pattern, bytes_max);
    }
    if (listing.found == 0) {
      throw Error(ErrorKind::kNotFound, "{}: no object that may be read has this name, or matches",
                  path);
    }
    return listing;
  }

  std::optional<pb::InputFile> Stat(const std::string& path) override {
    const std::optional<S3Object> object = FindObject(S3Location::Parse(path));
    return object ? std::optional(Describe(*object)) : std::nullopt;
  }

  std::unique_ptr<FileReader> Open(const pb::InputFile& file) override {
    return std::make_unique<Reader>(file);
  }

  std::vector<std::string> Names(const std::string& folder) override {
    const S3Location prefix = FolderOf(folder);
    std::vector<std::string> names;
    for (const S3Object& object : ListObjects(prefix, /*one_level=*/true)) {
      const std::string& key = object.location.key;
      if (key.size() <= prefix.key.size()) continue;  // The folder's own mark.
      const std::string name = key.substr(prefix.key.size());
      names.push_back(name.substr(0, name.find('/')));
    }
    return names;
  }

  void MakeFolder(const std::string& /*path*/) override {}

  std::unique_ptr<FileWriter> Create(const std::string& path) override {
    return std::make_unique<Writer>(path);
  }

  void Remove(const std::string& path) override {
    CHECK(!S3Location::Parse(path).key.empty());
    std::vector<S3Location> locations = {S3Location::Parse(path)};
    for (S3Object& object : ListObjects(FolderOf(path), /*one_level=*/false)) {
      locations.push_back(std::move(object.location));
    }
    DeleteObjects(locations);
  }
};

}  // namespace

Storage& S3Storage() {
  static S3 storage;
  return storage;
}

}  // namespace eshuf
