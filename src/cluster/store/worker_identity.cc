#include "cluster/store/worker_identity.h"

#include <memory>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr const char* kIdentityFile = "identity";
constexpr const char* kIdentityDraft = "identity.new";

// Of the whole folder. A later eshuf's blobs would look damaged to this one, which would drop them.
constexpr uint32_t kFolderVersion = 8;
constexpr uint32_t kFirstWithTheseBlobs = 2;

// Followed by a number, it names an empty file that versions above 3 leave, so that an earlier one
// knows their folder even if the identity is damaged.
constexpr std::string_view kVersionMark = "version-";

// These bytes stay the same in every version.
struct Identity {
  WorkerId id;
  uint32_t folder_version;
  uint32_t crc;

  [[nodiscard]] uint32_t Checksum() const {
    return Crc32(BytesOf(std::span(this, 1)).substr(0, sizeof(Identity) - sizeof crc));
  }
};

// The file is replaced whole, so that a crash never costs a worker its id.
void WriteIdentity(Disk& disk, WorkerId id) {
  Identity identity{.id = id, .folder_version = kFolderVersion};
  identity.crc = identity.Checksum();
  disk.Create(fmt::format("{}{}", kVersionMark, kFolderVersion))->Sync();
  const std::unique_ptr<File> file = disk.Create(kIdentityDraft);
  file->Write(0, BytesOf(std::span(&identity, 1)));
  file->Sync();
  disk.Rename(kIdentityDraft, kIdentityFile);
  disk.SyncFolder("");
}

std::optional<Identity> ReadIdentity(Disk& disk) {
  Identity identity{};
  try {
    disk.Open(kIdentityFile)->Read(0, WritableBytesOf(std::span(&identity, 1)));
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kNotFound && error.kind() != ErrorKind::kCorrupt) throw;
  }
  const bool is_good = identity.crc == identity.Checksum();
  uint64_t version = is_good ? identity.folder_version : 0;
  for (const std::string& name : disk.List("")) {
    if (!name.starts_with(kVersionMark)) continue;
    const uint64_t marked = ParseWholeNumber(name.substr(kVersionMark.size())).value_or(0);
    if (marked > kFolderVersion) version = marked;
  }
  if (version > kFolderVersion) {
    throw Error(ErrorKind::kInvalid, "the worker's folder has version {}, and needs a newer eshuf",
                version);
  }
  return is_good ? std::optional(identity) : std::nullopt;
}

}  // namespace

std::optional<WorkerId> FindWorkerId(Disk& disk) {
  const std::optional<Identity> identity = ReadIdentity(disk);
  return identity ? std::optional(identity->id) : std::nullopt;
}

void ClaimFolder(Disk& disk, WorkerId id) {
  const std::optional<Identity> identity = ReadIdentity(disk);
  const uint32_t version = identity ? identity->folder_version : 0;
  try {
    if (version < kFolderVersion) WriteIdentity(disk, id);
  } catch (const Error&) {
    // A disk that is full or read-only still serves its blobs. A later start raises its version.
    if (version < kFirstWithTheseBlobs) throw;
  }
}

}  // namespace eshuf
