#include "cluster/store/worker_identity.h"

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/store/folder_identity.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr const char* kIdentityFile = "identity";
constexpr const char* kIdentityDraft = "identity.new";

// Of the whole folder. A later eshuf's blobs would look damaged to this one, which would drop them.
constexpr uint32_t kFolderVersion = 7;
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

// Finds the value that all folders with one share.
struct Agreement {
  void Note(const WorkerDisk& disk, uint64_t its_value) {
    if (its_value == 0 || its_value == value) return;
    if (value != 0) {
      throw Error(ErrorKind::kConflict,
                  "{} and {} belong to different {}, {:016x} and {:016x}. Give an empty folder in "
                  "place of one of them",
                  folder, disk.folder, of, value, its_value);
    }
    value = its_value;
    folder = disk.folder;
  }

  std::string_view of;
  uint64_t value = 0;
  std::string folder;
};

}  // namespace

std::optional<WorkerId> FindWorkerId(Disk& disk) {
  const std::optional<Identity> identity = ReadIdentity(disk);
  return identity ? std::optional(identity->id) : std::nullopt;
}

std::optional<WorkerId> FindSharedWorkerId(std::span<const WorkerDisk> disks) {
  Agreement cluster{.of = "clusters"};
  Agreement worker{.of = "workers"};
  std::vector<Error> unread;
  for (const WorkerDisk& disk : disks) {
    uint64_t its_cluster = 0;
    WorkerId its_worker;
    try {
      its_cluster = OriginOf(ClaimOf(*disk.disk).cluster());
      its_worker = FindWorkerId(*disk.disk).value_or(WorkerId());
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kNotFound) unread.push_back(error);
    }
    cluster.Note(disk, its_cluster);
    worker.Note(disk, its_worker);
  }
  if (worker.value != 0) return WorkerId(worker.value);
  if (2 * unread.size() >= disks.size()) throw Error(unread.front());
  return std::nullopt;
}

void ClaimFolder(Disk& disk, WorkerId id) {
  const std::optional<Identity> identity = ReadIdentity(disk);
  if (identity && identity->id != id) {
    throw Error(ErrorKind::kConflict, "it belongs to another worker, {:016x}", identity->id);
  }
  const uint32_t version = identity ? identity->folder_version : 0;
  try {
    if (version < kFolderVersion) WriteIdentity(disk, id);
  } catch (const Error&) {
    // A disk that is full or read-only still serves its blobs. A later start raises its version.
    if (version < kFirstWithTheseBlobs) throw;
  }
}

}  // namespace eshuf
