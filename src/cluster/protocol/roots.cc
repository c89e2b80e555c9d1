#include "cluster/protocol/roots.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <optional>
#include <string_view>
#include <system_error>
#include <utility>

#include "records/files/posix_files.h"
#include "records/files/watchdog.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kS3 = "s3://";

// Some stores, and proxies before them, resolve dots in keys.
bool HasDotSegment(const std::string& path) {
  const std::string closed = path + '/';
  return closed.find("/../") != std::string::npos || closed.find("/./") != std::string::npos;
}

// Step by step, since a link may follow "missing/..", and may itself lead to nothing yet.
std::optional<std::string> FollowLinks(const std::string& path) {
  fs::path resolved;
  for (const fs::path& step : fs::path(path)) {
    if (step.empty() || step == ".") continue;
    resolved = step == ".." ? resolved.parent_path() : resolved / step;
    std::error_code failure;
    const fs::file_status status = fs::symlink_status(resolved, failure);
    if (fs::is_symlink(status)) resolved = fs::canonical(resolved, failure);
    if (failure && status.type() != fs::file_type::not_found) return std::nullopt;
  }
  return resolved.string();
}

// No value if it is unclear where the path leads.
std::optional<std::string> Resolve(const std::string& path) {
  if (path.size() >= PATH_MAX) {
    throw Error(ErrorKind::kInvalid, "a path has {} bytes, and must have fewer than {}",
                path.size(), PATH_MAX);
  }
  if (path.find('\0') != std::string::npos) return std::nullopt;
  if (path.starts_with(kS3)) return HasDotSegment(path) ? std::nullopt : std::optional(path);
  if (!path.starts_with('/')) return std::nullopt;
  // As a folder, so that a mount that hangs does not have its neighbours refused.
  return AskWatched(path + '/', kFileCallTimeout, [path] { return FollowLinks(path); });
}

// Whether the superuser, or this process's user, owns each link on the way.
bool HasOnlyOwnLinks(const fs::path& path) {
  fs::path reached;
  for (const fs::path& step : path) {
    const fs::path folder = std::exchange(reached, reached / step);
    struct stat status{};
    if (lstat(reached.c_str(), &status) != 0) return false;
    if (!S_ISLNK(status.st_mode)) continue;
    if (status.st_uid != 0 && status.st_uid != geteuid()) return false;
    std::error_code failure;
    const fs::path target = fs::read_symlink(reached, failure);
    const fs::path real_folder = failure ? fs::path() : fs::canonical(folder, failure);
    if (failure || !fs::exists(reached, failure) || !HasOnlyOwnLinks(real_folder / target))
      return false;
  }
  return true;
}

bool IsUnder(const std::string& path, const std::string& root) {
  return path == root || path.starts_with(root.ends_with('/') ? root : root + '/');
}

Error Outside(std::string_view path, std::string_view team, std::string_view remark = "") {
  return {ErrorKind::kDenied,
          "{0} is not under the roots of team {1}{2}; an administrator can give it one with "
          "`eshuf team set {1} --root FOLDER`",
          path, team, remark};
}

std::string RemarkOnLinks(std::span<const std::string> roots) {
  for (const std::string& root : roots) {
    try {
      if (Resolve(root) != root)
        return fmt::format(", of which {} has a symbolic link in it", root);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): its mount hangs.
    }
  }
  return "";
}

}  // namespace

bool IsUnderAny(const std::string& path, std::span<const std::string> roots) {
  return std::ranges::any_of(roots, [&](const std::string& root) { return IsUnder(path, root); });
}

void Confine(std::string_view team, std::span<const std::string> roots,
             std::vector<std::string>& paths) {
  for (std::string& path : paths) {
    const std::optional<std::string> resolved = Resolve(path);
    if (!resolved || !IsUnderAny(*resolved, roots)) {
      throw Outside(path, team, RemarkOnLinks(roots));
    }
    path = resolved->starts_with(kS3) ? *resolved : std::string(posix::kNoLinks) + *resolved;
  }
}

void RequireStillConfined(std::string_view team, std::span<const std::string> roots,
                          std::span<const std::string> paths) {
  for (const std::string& confined : paths) {
    const std::string path =
        confined.substr(confined.starts_with(posix::kNoLinks) ? posix::kNoLinks.size() : 0);
    if (!IsUnderAny(path, roots)) throw Outside(path, team);
  }
}

std::string CheckedRoot(std::string root) {
  const bool bucket = root.starts_with(kS3) && root.size() > kS3.size() && root[kS3.size()] != '/';
  if ((!bucket && !root.starts_with('/')) || HasDotSegment(root)) {
    throw Error(ErrorKind::kInvalid,
                "'{}' is no root: give an absolute folder or s3://BUCKET/PREFIX, without . or ..",
                root);
  }
  while (root.size() > 1 && root.ends_with('/')) root.pop_back();
  if (bucket) return root;
  const std::optional<std::string> resolved = Resolve(root);
  if (!resolved) {
    throw Error(ErrorKind::kInvalid, "'{}' is no root: it cannot be followed to a folder", root);
  }
  if (*resolved != fs::path(root).lexically_normal()) {
    throw Error(ErrorKind::kInvalid,
                "'{}' leads through a symbolic link to {}. If that is the folder that the team "
                "may use, give it as the root",
                root, *resolved);
  }
  return *resolved;
}

std::string WithOldLinksResolved(const std::string& root) {
  if (!root.starts_with('/')) return root;
  const fs::path parent = fs::path(root).parent_path();
  const auto resolve = [parent] {
    return HasOnlyOwnLinks(parent) ? FollowLinks(parent) : std::nullopt;
  };
  const std::optional<std::string> resolved =
      AskWatched(parent.string() + '/', kFileCallTimeout, resolve);
  return resolved ? (*resolved / fs::path(root).filename()).string() : root;
}

}  // namespace eshuf
