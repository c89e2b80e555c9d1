#include "records/files/local_listing.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <set>
#include <unordered_set>
#include <utility>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/files/posix_files.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// Each file costs two calls, which on a network's file system are round trips.
constexpr size_t kPathsAtOnce = 1000;
constexpr size_t kPathsPerThread = 128;
constexpr uint64_t kRoomForThreads = 256 * kMiB;

bool HasWildcard(std::string_view text) { return text.find_first_of("*?[") != std::string::npos; }

// No value if nothing has that name. What a dead link stood for may have matched, so it is refused.
std::optional<struct stat> StatusThroughLinks(const std::string& path) {
  std::optional<struct stat> status = posix::Status(path);
  if (std::error_code ignored; !status && std::filesystem::is_symlink(path, ignored)) {
    throw Error(ErrorKind::kNotFound, "{}: a symbolic link to nothing", path);
  }
  return status;
}

struct stat StatusOfReadable(const std::string& path) {
  const std::optional<struct stat> status = StatusThroughLinks(path);
  if (!status) throw SystemError(ENOENT, path);
  if (S_ISREG(status->st_mode) && faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) {
    throw SystemError(errno, path);
  }
  return *status;
}

class Walk {
 public:
  explicit Walk(uint64_t bytes_max) : bytes_max_(bytes_max) {}

  // Adds a file, or all that is under a folder.
  void Add(const std::string& path) { Add(path, StatusOfReadable(path)); }

  void Add(const std::string& path, const struct stat& status) {
    if (S_ISREG(status.st_mode)) {
      if (!added_.contains(path) && listing_.Add(posix::Describe(path, status), bytes_max_)) {
        added_.insert(path);
      }
    } else if (S_ISDIR(status.st_mode)) {
      Inside(path, status, [&] { AddMatches(path, "*", ""); });
    } else {
      throw Error(ErrorKind::kInvalid, "{}: a pipe or a device is read only if it is named", path);
    }
  }

  // Adds what matches `pattern` below `folder`, which is empty for the current one.
  void AddGlob(const std::string& folder, std::string_view pattern) {
    const std::optional<struct stat> status = StatusThroughLinks(folder.empty() ? "." : folder);
    if (!status || !S_ISDIR(status->st_mode)) return;
    const size_t slash = pattern.find('/');
    const std::string first(pattern.substr(0, slash));
    const std::string_view rest = slash == std::string::npos ? "" : pattern.substr(slash + 1);
    if (first == "**" && !rest.empty()) {
      AddGlob(folder, rest);
      Inside(folder, *status, [&] { AddMatches(folder, "*", pattern); });
    } else if (HasWildcard(first)) {
      AddMatches(folder, first, rest);
    } else if (const std::string path = JoinPath(folder, first); !rest.empty()) {
      AddGlob(path, rest);
    } else if (StatusThroughLinks(path)) {
      Add(path);
    }
  }

  Listing Take() {
    listing_.left_out = left_out_.size();
    return std::move(listing_);
  }

 private:
  void AddMatches(const std::string& folder, const std::string& wildcard, std::string_view rest) {
    std::vector<std::string> due;
    posix::ForEachName(folder, [&](const std::string& name) {
      if (fnmatch(wildcard.c_str(), name.c_str(), 0) != 0) return;
      const std::string path = JoinPath(folder, name);
      if (IsHiddenName(name) && name[0] != wildcard[0]) {
        std::error_code ignored;
        if (rest.empty() || std::filesystem::is_directory(path, ignored)) left_out_.insert(path);
      } else if (rest.empty()) {
        due.push_back(path);
        if (due.size() == PathsAtOnce()) AddAll(std::exchange(due, {}));
      } else {
        AddGlob(path, rest);
      }
    });
    AddAll(due);
  }

  [[nodiscard]] size_t PathsAtOnce() const {
    return bytes_max_ < kRoomForThreads ? 1 : kPathsAtOnce;
  }

  void AddAll(const std::vector<std::string>& paths) {
    std::vector<struct stat> statuses(paths.size());
    InParallel(paths.size(), 1 + (paths.size() / kPathsPerThread),
               [&](size_t index) { statuses[index] = StatusOfReadable(paths[index]); });
    for (size_t index = 0; index < paths.size(); ++index) Add(paths[index], statuses[index]);
  }

  void Inside(const std::string& folder, const struct stat& status, const auto& visit) {
    const auto [place, fresh] = ancestors_.emplace(status.st_dev, status.st_ino);
    if (!fresh) {
      throw Error(ErrorKind::kInvalid,
                  "{}: a loop of symbolic links: it leads to a folder above it", folder);
    }
    visit();
    ancestors_.erase(place);
  }

  uint64_t bytes_max_;
  Listing listing_;
  std::unordered_set<std::string> added_;  // A glob with `**` can reach one path in several ways.
  std::set<std::string> left_out_;
  std::set<std::pair<dev_t, ino_t>> ancestors_;
};

Listing ListStream(const std::string& path, uint64_t bytes_max) {
  pb::InputFile file;
  file.set_path(path);
  file.set_stream(true);
  Listing listing;
  listing.Add(std::move(file), bytes_max);
  return listing;
}

}  // namespace

Listing ListLocal(const std::string& path, uint64_t bytes_max) {
  if (path == "-") return ListStream(path, bytes_max);
  Walk walk(bytes_max);
  if (const std::optional<struct stat> status = posix::Status(path)) {
    if (!S_ISREG(status->st_mode) && !S_ISDIR(status->st_mode)) return ListStream(path, bytes_max);
    walk.Add(path);
    return walk.Take();
  }
  if (!HasWildcard(path)) throw SystemError(ENOENT, path);
  walk.AddGlob(path.starts_with('/') ? "/" : "", path);
  Listing listing = walk.Take();
  if (listing.found == 0) throw Error(ErrorKind::kNotFound, "{}: no file matches", path);
  return listing;
}

}  // namespace eshuf
