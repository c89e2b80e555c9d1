#include "records/output/folder_draft.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/manifest.h"
#include "records/input/own_output.h"
#include "records/output/dataset_card.h"
#include "records/output/shard_index.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// In a draft that is being moved up, it names the machine that does so.
constexpr std::string_view kMachineName = ".machine";

// An absolute path without a slash at its end. If it is a symbolic link, where that leads.
std::string Resolve(const std::string& path) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::absolute(path, error);
  if (!error) resolved = std::filesystem::weakly_canonical(resolved, error);
  if (error) throw SystemError(error.value(), fmt::format("the output folder `{}`", path));
  if (!resolved.has_filename()) resolved = resolved.parent_path();
  if (std::filesystem::is_symlink(resolved, error)) {
    return Resolve(resolved.parent_path() / std::filesystem::read_symlink(resolved));
  }
  return resolved;
}

std::string ShortHash(std::string_view text) { return Hex(Sha256(text).substr(0, 8)); }

// Hashed, because the name may already be as long as a name can be.
std::string PrefixBeside(const std::string& path) {
  return fmt::format("{}/{}-{}", posix::ParentOf(path), kDraftName, ShortHash(LastComponent(path)));
}

std::string MachineAt(const std::string& folder) {
  utsname host{};
  uname(&host);
  const auto device = posix::OpenFile(folder, O_PATH).Status().st_dev;
  return ShortHash(fmt::format("{} {}", &host.nodename[0], device));
}

Error Busy(const std::string& path) {
  return {ErrorKind::kConflict, "{}: another eshuf is writing this folder", path};
}

// Throws kConflict if another process holds the lock. False if the file system has no locks.
bool Lock(const posix::OpenFile& draft, const std::string& path) {
  if (flock(draft.get(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) throw Busy(path);
  return false;
}

bool HasName(const posix::OpenFile& folder, const std::string& path) {
  const std::optional<struct stat> named = posix::Status(path);
  return named && named->st_ino == folder.Status().st_ino;
}

// Renamed first, so that a writer that still lives cannot publish what is left of it.
void RemoveDraft(const std::string& draft) {
  const std::string removed = fmt::format("{}-{}", draft, Hex(SecureRandomBytes(2)));
  if (std::rename(draft.c_str(), removed.c_str()) == 0) {
    posix::RemoveAll(removed);
  } else if (errno != ENOENT) {
    throw SystemError(errno, draft);
  }
}

// In the order in which they move up. The manifest is last: without it a folder is no output.
std::vector<std::string> FilesOf(const std::string& manifest_json) {
  std::vector<std::string> names = {std::string(kIndexName), std::string(kDatasetCardName)};
  names.insert(names.end(), kOptionalNames.begin(), kOptionalNames.end());
  std::ranges::move(ShardFileNames(ParseManifest(manifest_json)), std::back_inserter(names));
  names.emplace_back(kManifestName);
  return names;
}

// Takes back exactly the files that have left a draft which still has its manifest.
void UndoMoveUp(const std::string& draft, const std::string& path) {
  const std::optional<std::string> manifest = ReadFile(ManifestPath(draft));
  if (!manifest) return;
  for (const std::string& name : FilesOf(*manifest)) {
    if (!posix::Status(JoinPath(draft, name))) posix::Unlink(JoinPath(path, name));
  }
}

}  // namespace

FolderDraft::FolderDraft(const std::string& path)
    : path_(Resolve(path)),
      inside_(posix::Status(path_).has_value()),
      prefix_(inside_ ? JoinPath(path_, kDraftName) : PrefixBeside(path_)),
      guard_([this] {
        mutex_.lock();  // For good: the process is about to end.
        if (lock_) posix::DetachFilesIn(draft_);
        Discard();
      }) {
  const std::scoped_lock hold(mutex_);
  try {
    Begin();
  } catch (const Error&) {
    Discard();
    throw;
  }
}

FolderDraft::~FolderDraft() {
  const std::scoped_lock hold(mutex_);
  if (lock_ && access(draft_.c_str(), F_OK) != 0) {
    fmt::print(stderr, "eshuf: {}: the draft is gone; another eshuf may have written this folder\n",
               path_);
  }
  Discard();
}

bool FolderDraft::IsBegunBeside(const std::string& path) {
  if (access(path.c_str(), F_OK) == 0 || errno != ENOENT) return false;
  const std::string prefix = PrefixBeside(Resolve(path));
  return access(posix::ParentOf(prefix).c_str(), R_OK | W_OK) == 0 && !DraftsNamed(prefix).empty();
}

void FolderDraft::Begin() {
  for (auto above = posix::ParentOf(path_); !posix::Status(above); above = posix::ParentOf(above)) {
    parents_made_.push_back(above);
  }
  posix::MakeFolder(posix::ParentOf(path_));
  machine_ = MachineAt(posix::ParentOf(prefix_));
  RecoverMoveUp();
  CheckEmpty();
  const std::string ours = fmt::format("{}-{}-", prefix_, machine_);
  for (const std::string& draft : DraftsNamed(ours)) RemoveIfAbandoned(draft);
  draft_ = ours + Hex(SecureRandomBytes(8));
  if (mkdir(draft_.c_str(), 0777) != 0) throw SystemError(errno, path_);
  Lock(lock_.emplace(draft_, O_RDONLY | O_DIRECTORY | O_NOFOLLOW), path_);
  CheckRenames();
}

// Mounts of object stores may rename nothing, or files only. Publish would find out hours later.
void FolderDraft::CheckRenames() {
  const std::string folder = JoinPath(draft_, "probe");
  const std::string file = JoinPath(folder, "file");
  posix::MakeFolder(folder);
  posix::OpenFile(file, O_WRONLY | O_CREAT).Write("probe");
  for (const std::string& name : {file, folder}) {
    if (std::rename(name.c_str(), (name + "-renamed").c_str()) == 0) continue;
    const Error cause = SystemError(errno, path_);
    lock_.reset();  // Discard would rename.
    posix::RemoveAll(draft_);
    for (const std::string& parent : parents_made_) rmdir(parent.c_str());
    throw Error(ErrorKind::kInvalid,
                "{}: output is published by renaming, which this file system refuses. If it is "
                "a mounted bucket, write to its s3:// URL",
                cause.what());
  }
  posix::RemoveAll(folder + "-renamed");
}

void FolderDraft::CheckEmpty() const {
  for (const std::string& name : posix::Names(path_)) {
    if (name.starts_with(kDraftName) || name == "lost+found") continue;
    throw Error(ErrorKind::kConflict,
                "{}: the output folder is not empty (it holds {}), and is never overwritten", path_,
                name);
  }
}

std::vector<std::string> FolderDraft::DraftsNamed(const std::string& prefix) {
  const std::string folder = posix::ParentOf(prefix);
  std::vector<std::string> drafts;
  for (const std::string& name : posix::Names(folder)) {
    if (name.starts_with(LastComponent(prefix))) drafts.push_back(JoinPath(folder, name));
  }
  return drafts;
}

void FolderDraft::RemoveIfAbandoned(const std::string& draft) const {
  const posix::OpenFile folder(draft, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (Lock(folder, path_)) RemoveDraft(draft);
}

// Only its own machine can tell that a process was killed while it moved its files up.
void FolderDraft::RecoverMoveUp() const {
  if (!inside_ || !posix::Status(prefix_) || FindManifest(path_)) return;
  const posix::OpenFile folder(prefix_, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (ReadFile(JoinPath(prefix_, kMachineName)).value_or(machine_) != machine_ ||
      !Lock(folder, path_) || !HasName(folder, prefix_)) {
    throw Error(ErrorKind::kConflict,
                "{}: another eshuf is finishing this folder, or was killed while it did; if so, "
                "remove all that is in it, also {}",
                path_, kDraftName);
  }
  UndoMoveUp(prefix_, path_);
  RemoveDraft(prefix_);
}

void FolderDraft::Publish() {
  const std::scoped_lock hold(mutex_);
  CheckEmpty();
  // A draft that was taken for abandoned may have been made again, without its first files.
  if (!lock_ || !HasName(*lock_, draft_)) throw Busy(path_);
  if (inside_) {
    MoveUp();
  } else {
    RenameDraft(path_);
  }
  lock_.reset();
  posix::SyncFolder(posix::ParentOf(prefix_));
  // No other draft can be published now. One that cannot be removed does the output no harm.
  std::vector<std::string> drafts = DraftsNamed(prefix_);
  if (inside_ && access(posix::ParentOf(path_).c_str(), R_OK) == 0) {
    // Those that were begun before the folder was made.
    std::ranges::move(DraftsNamed(PrefixBeside(path_)), std::back_inserter(drafts));
  }
  for (const std::string& draft : drafts) {
    try {
      RemoveDraft(draft);
    } catch (const Error& error) {
      fmt::print(stderr, "eshuf: a draft could not be removed: {}\n", error.what());
    }
  }
}

void FolderDraft::RenameDraft(const std::string& to) {
  if (std::rename(draft_.c_str(), to.c_str()) != 0) {
    throw errno == ENOTEMPTY || errno == EEXIST ? Busy(path_) : SystemError(errno, path_);
  }
  draft_ = to;
}

// A folder that exists may be a mount point or someone's working directory, so it is filled rather
// than replaced. Only the one draft that has the name kDraftName may do that.
void FolderDraft::MoveUp() {
  WriteFile(JoinPath(draft_, kMachineName), machine_);
  RenameDraft(prefix_);
  CheckEmpty();
  moving_up_ = true;
  for (const std::string& name : FilesOf(ReadFile(JoinPath(draft_, kManifestName)).value_or(""))) {
    if (name == kManifestName) posix::SyncFolder(path_);
    if (std::ranges::count(kOptionalNames, name) > 0 && !posix::Status(JoinPath(draft_, name)))
      continue;
    posix::Rename(JoinPath(draft_, name), JoinPath(path_, name));
  }
}

void FolderDraft::Discard() noexcept {
  if (!lock_) return;
  try {
    if (moving_up_) UndoMoveUp(draft_, path_);
    RemoveDraft(draft_);
    for (const std::string& parent : parents_made_) rmdir(parent.c_str());
  } catch (const std::exception& error) {
    fmt::print(stderr, "eshuf: the draft could not be removed: {}\n", error.what());
  }
  lock_.reset();
}

}  // namespace eshuf
