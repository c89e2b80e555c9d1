#include "cluster/worker/load/input_access.h"

#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/block_remaker.h"
#include "cluster/protocol/roots.h"
#include "records/files/posix_files.h"
#include "records/input/input.h"
#include "records/input/megatron_files.h"
#include "records/s3/location.h"
#include "records/s3/settings.h"

namespace eshuf {

std::string_view CauseOf(const Error& error) {
  std::string_view cause = error.what();
  if (cause.starts_with(posix::kNoLinks)) cause.remove_prefix(posix::kNoLinks.size());
  return cause;
}

namespace {

Error CannotRead(const Error& error) {
  return {ErrorKind::kNotFound, "the workers cannot read the input: {}", CauseOf(error)};
}

}  // namespace

void Reading(const std::function<void()>& read) {
  try {
    read();
  } catch (const RecordsDiffer& error) {
    throw Error(ErrorKind::kConflict, "{}", error.what());
  } catch (const WindowTooLarge& error) {
    throw WindowTooLarge(CannotRead(error), error.window_bytes());
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    const bool bad = error.kind() == ErrorKind::kInvalid || error.kind() == ErrorKind::kCorrupt;
    throw bad ? Error(ErrorKind::kInvalid, "{}", CauseOf(error)) : CannotRead(error);
  }
}

std::string Confined(const pb::SignedRoots& roots, std::string path) {
  if (roots.anywhere()) return path;
  std::vector paths{std::move(path)};
  Confine(roots.team(), std::vector(roots.roots().begin(), roots.roots().end()), paths);
  return paths.front();
}

void RequireCredentialsFor(const std::string& path) {
  try {
    if (!IsS3Url(path) || ReadS3Settings(path).signs()) return;
  } catch (const Error& unusable) {
    throw Error(ErrorKind::kDenied, "{}: {}", path, unusable.what());
  }
  throw Error(ErrorKind::kDenied, "{}: they have no AWS credentials", path);
}

void AdmitFiles(const pb::SignedRoots& roots, pb::InputUnit& unit) {
  for (pb::InputFile* const file : FilesAndIndexes(unit)) {
    const std::string given = std::exchange(*file->mutable_path(), Confined(roots, file->path()));
    file->set_given_path(given == file->path() ? "" : given);
    RequireCredentialsFor(given);
  }
}

}  // namespace eshuf
