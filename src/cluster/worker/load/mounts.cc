#include "cluster/worker/load/mounts.h"

#include <filesystem>
#include <string>
#include <system_error>

#include "records/s3/location.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

bool IsInABareFolder(const std::string& path) {
  if (path.empty() || IsS3Url(path)) return false;
  std::error_code is_missing;
  return std::filesystem::is_empty(std::filesystem::path(path).parent_path(), is_missing) ||
         is_missing;
}

}  // namespace

void ProbeMountedSource(const pb::SignedRoots& roots, const pb::InputFile& file) {
  try {
    ProbeSource(roots, file);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kInvalid &&
        (IsInABareFolder(file.path()) || IsInABareFolder(file.given_path()))) {
      throw Error(ErrorKind::kNotFound, "{}", error.what());
    }
    throw;
  }
}

}  // namespace eshuf
