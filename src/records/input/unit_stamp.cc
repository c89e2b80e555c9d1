#include "records/input/unit_stamp.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <optional>
#include <string>

#include "records/files/posix_files.h"
#include "records/files/watchdog.h"
#include "records/input/megatron_files.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr decltype(statfs::f_type) kLustreMagic = 0x0BD00BD0;

// Throws if only the file's bytes could tell it from another.
std::string FactsOf(const std::string& path) {
  const std::optional<struct stat> status = posix::Status(path);
  if (!status || !HasRealChangeTime(path, *status)) {
    throw Error(ErrorKind::kNotFound, "{}: no change time", path);
  }
  return fmt::format("{}.{} {} ", status->st_ctim.tv_sec, status->st_ctim.tv_nsec, status->st_ino);
}

}  // namespace

// A made-up one is in whole seconds, or a copy of the modification time. Lustre keeps real ones in
// whole seconds.
bool HasRealChangeTime(const std::string& path, const struct stat& status) {
  const timespec changed = status.st_ctim;
  const bool is_whole = changed.tv_nsec == 0;
  const bool is_copy =
      changed.tv_sec == status.st_mtim.tv_sec && changed.tv_nsec == status.st_mtim.tv_nsec;
  if (!is_whole && !is_copy) return true;
  struct statfs mount{};
  if (statfs(path.c_str(), &mount) != 0) return false;
  if (is_whole) return mount.f_type == kLustreMagic;
  return mount.f_type != FUSE_SUPER_MAGIC && mount.f_type != EROFS_SUPER_MAGIC_V1;
}

uint64_t StampOf(pb::InputUnit unit) {
  std::string facts;
  try {
    for (const pb::InputFile* const file : FilesAndIndexes(unit)) {
      const std::string& path = file->path();
      if (IsS3Url(path)) continue;
      facts += AskWatched(path, kFileCallTimeout, [path] { return FactsOf(path); });
    }
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    facts = SecureRandomBytes(sizeof(uint64_t));
  }
  return facts.empty() ? 0 : LoadAs<uint64_t>(Sha256(facts).data()) | 1;
}

}  // namespace eshuf
