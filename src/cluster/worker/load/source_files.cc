#include "cluster/worker/load/source_files.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/roots.h"
#include "cluster/worker/load/input_access.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/input/megatron_files.h"
#include "records/s3/location.h"
#include "records/s3/objects.h"
#include "records/s3/read_monitor.h"

namespace eshuf {
namespace {

bool IsAsListed(const pb::InputFile& now, const pb::InputFile& listed) {
  return now.size() == listed.size() &&
         (IsS3Url(listed.path()) ? AreSameEtag(now.version(), listed.version())
                                 : now.version() == listed.version());
}

// No value if nothing may or can be seen there.
std::optional<pb::InputFile> FileAt(const pb::SignedRoots& roots, const std::string& given) {
  try {
    const std::string path = Confined(roots, given);
    RequireCredentialsFor(path);
    return StorageFor(path).Stat(path);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
  }
  return std::nullopt;
}

// The path to use, if the file is still where its links led.
std::optional<std::string> AtFormerPlace(const pb::SignedRoots& roots, const pb::InputFile& file) {
  if (file.given_path().empty()) return std::nullopt;
  const std::optional<pb::InputFile> now = FileAt(roots, file.path());
  return now && IsAsListed(*now, file) ? std::optional(now->path()) : std::nullopt;
}

std::string PresentVersion(const pb::SignedRoots& roots, const pb::InputFile& file,
                           bool follow_links) {
  std::string version = file.version();
  std::array paths{file.given_path(), file.path()};  // The last one wins.
  if (follow_links) std::ranges::reverse(paths);
  for (const std::string& path : paths) {
    const std::optional<pb::InputFile> now = path.empty() ? std::nullopt : FileAt(roots, path);
    if (!now || now->size() != file.size()) continue;
    if (IsAsListed(*now, file)) return file.version();
    version = now->version();
  }
  return version;
}

// Throws if it cannot be told.
std::optional<std::string> ProofOfLoss(const pb::SignedRoots& roots, const pb::InputFile& file) {
  if (AtFormerPlace(roots, file)) return std::nullopt;
  const std::string& given = GivenPath(file);
  std::string path;
  try {
    path = Confined(roots, given);
  } catch (const Error& outside) {
    if (outside.kind() != ErrorKind::kDenied) throw;
    // A path is also refused if a folder on its way cannot be searched just now. This then throws.
    if (IsUnderAny(given, std::vector(roots.roots().begin(), roots.roots().end())) &&
        !IsS3Url(given)) {
      StorageFor(given).Stat(given);
    }
    return outside.what();
  }
  RequireCredentialsFor(given);
  const std::optional<pb::InputFile> now = StorageFor(path).Stat(path);
  if (!now) return given + ": no such file";
  if (now->size() != file.size()) return given + ": changed since it was added";
  if (!IsAsListed(*now, file)) {
    return given + ": changed since it was added, unless it was written again with the same bytes";
  }
  StorageFor(path).Open(*now);  // That takes more rights.
  return std::nullopt;
}

}  // namespace

void AdmitSources(const pb::SignedRoots& roots, pb::InputUnit& unit) {
  for (pb::InputFile* const file : FilesAndIndexes(unit)) {
    const std::string given = GivenPath(*file);
    const std::optional<std::string> former = AtFormerPlace(roots, *file);
    file->set_path(former ? *former : Confined(roots, given));
    file->set_given_path(given == file->path() ? "" : given);
    file->set_accepted(true);
    RequireCredentialsFor(file->path());
  }
}

pb::InputUnit WithPresentVersions(const pb::SignedRoots& roots, pb::InputUnit unit,
                                  bool follow_links) {
  for (pb::InputFile* const file : FilesAndIndexes(unit)) {
    ReadMonitor::Tell();
    file->set_version(PresentVersion(roots, *file, follow_links));
  }
  return unit;
}

void ProbeSource(const pb::SignedRoots& roots, const pb::InputFile& file) {
  ReadMonitor::Tell();
  std::optional<std::string> proof;
  try {
    proof = ProofOfLoss(roots, file);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    throw Error(ErrorKind::kDenied, "{}", CauseOf(error));
  }
  if (proof) throw Error(ErrorKind::kInvalid, "{}", *proof);
  if (file.has_index()) ProbeSource(roots, file.index());
}

}  // namespace eshuf
