// A folder of output in a file system, which other machines may share without sharing its locks.
//
// Each writer has a hidden draft of its own, so none can add to another's. Publishing renames it to
// a name that all writers share, which fails if a folder with files has that name. A lock only
// tells whether a draft from this machine is still being written.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "records/files/interrupt_guard.h"
#include "records/files/posix_files.h"

namespace eshuf {

// The draft is beside `path`, or inside it if `path` exists. After a crash it is removed by the
// next draft of `path` on the same machine, or by the one that is published.
class FolderDraft {
 public:
  // Throws kConflict if `path` is not empty, or another process of this machine is writing it.
  // Throws kInvalid if its file system cannot rename.
  explicit FolderDraft(const std::string& path);
  FolderDraft(const FolderDraft&) = delete;
  FolderDraft& operator=(const FolderDraft&) = delete;
  ~FolderDraft();

  // Whether `path` is missing, and a draft of it lies beside it.
  [[nodiscard]] static bool IsBegunBeside(const std::string& path);

  [[nodiscard]] const std::string& folder() const { return draft_; }

  // Call it once the manifest is written. Throws kConflict if another writer was first.
  void Publish();

 private:
  void Begin();
  void CheckEmpty() const;
  void CheckRenames();
  [[nodiscard]] static std::vector<std::string> DraftsNamed(const std::string& prefix);
  void RemoveIfAbandoned(const std::string& draft) const;
  void RecoverMoveUp() const;
  void RenameDraft(const std::string& to);
  void MoveUp();
  void Discard() noexcept;

  std::string path_;
  bool inside_;
  std::string prefix_;   // Of the paths of all drafts of `path_`.
  std::string machine_;  // Stands for those who see our locks: this host, through this mount.
  std::string draft_;
  std::vector<std::string> parents_made_;  // The deepest first.
  bool moving_up_ = false;
  std::mutex mutex_;
  std::optional<posix::OpenFile> lock_;  // Held while the draft is ours to remove.
  InterruptGuard guard_;
};

}  // namespace eshuf
