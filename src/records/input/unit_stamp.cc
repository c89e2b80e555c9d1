#include "records/input/unit_stamp.h"

#include <fmt/core.h>

#include <string>

#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/files/watchdog.h"
#include "records/input/megatron_files.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint64_t kSampleBytes = 4 * kKiB;

// No tool sets a change time. But a mounted bucket or a read-only image gives the modification time
// in its place, and may number its inodes otherwise on each machine. There some bytes stand in.
std::string FactsOf(pb::InputUnit& unit) {
  std::string facts;
  bool has_sample = false;
  for (const pb::InputFile* const file : FilesAndIndexes(unit)) {
    const std::string& path = file->path();
    if (IsS3Url(path)) continue;
    const auto status = AskWatched(path, kFileCallTimeout, [path] { return posix::Status(path); });
    if (!status) throw Error(ErrorKind::kNotFound, "{}: no such file", path);
    const timespec changed = status->st_ctim;
    facts += fmt::format("{}.{} ", changed.tv_sec, changed.tv_nsec);
    if (changed.tv_sec != status->st_mtim.tv_sec || changed.tv_nsec != status->st_mtim.tv_nsec) {
      facts += fmt::format("{} ", status->st_ino);
    } else if (!has_sample) {
      const uint64_t begin = file == &unit.extents(0).file() ? unit.extents(0).begin() : 0;
      facts += ReadRange(*file, begin, kSampleBytes);
      has_sample = true;
    }
  }
  return facts;
}

}  // namespace

uint64_t StampOf(pb::InputUnit unit) {
  std::string facts;
  try {
    facts = FactsOf(unit);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    facts = SecureRandomBytes(sizeof(uint64_t));
  }
  return facts.empty() ? 0 : LoadAs<uint64_t>(Sha256(facts).data()) | 1;
}

}  // namespace eshuf
