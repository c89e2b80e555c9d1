#include "cluster/worker/load/input_access.h"

#include <algorithm>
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

uint64_t DecoderBytesMax(WorkerMemory memory) {
  return std::max(memory.total_bytes / 128, 4 * kMiB);
}

void Reading(const std::function<void()>& read) {
  try {
    read();
  } catch (const RecordsDiffer& error) {
    throw Error(ErrorKind::kConflict, "{}", error.what());
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    const bool bad = (error.kind() == ErrorKind::kInvalid || error.kind() == ErrorKind::kCorrupt) &&
                     dynamic_cast<const WindowTooLarge*>(&error) == nullptr;
    std::string cause = error.what();
    if (cause.starts_with(posix::kNoLinks)) cause.erase(0, posix::kNoLinks.size());
    throw Error(bad ? ErrorKind::kInvalid : ErrorKind::kNotFound, "{}{}",
                bad ? "" : "the workers cannot read the input: ", cause);
  }
}

void AdmitFiles(const pb::SignedRoots& roots, pb::InputUnit& unit) {
  const std::vector<pb::InputFile*> files = FilesAndIndexes(unit);
  std::vector<std::string> paths(files.size());
  std::ranges::transform(files, paths.begin(), &pb::InputFile::path);
  if (!roots.anywhere()) {
    Confine(roots.team(), std::vector(roots.roots().begin(), roots.roots().end()), paths);
  }
  for (auto resolved = paths.begin(); pb::InputFile* const file : files) {
    const std::string given = std::exchange(*file->mutable_path(), *resolved++);
    file->set_given_path(given == file->path() ? "" : given);
    if (IsS3Url(given) && !ReadS3Settings().signs()) {
      throw Error(ErrorKind::kDenied, "{}: they have no AWS credentials", given);
    }
  }
}

}  // namespace eshuf
