// System calls on files, with failures as Errors that name the path.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "records/format/format.pb.h"

namespace eshuf::posix {

// Put before an absolute path, it makes every call here fail rather than follow a symbolic link.
// So a path that was resolved and checked once cannot be made to lead elsewhere later.
inline constexpr std::string_view kNoLinks = "resolved:";

// Whether an Error's message, which may have come from another process, is that of EIO.
bool IsIoError(std::string_view message);

// An open file. Its reads return fewer bytes than asked for only at the end.
class OpenFile {
 public:
  OpenFile(const std::string& path, int flags);
  OpenFile(OpenFile&& other) noexcept
      : name_(std::move(other.name_)), value_(std::exchange(other.value_, -1)) {}
  OpenFile& operator=(OpenFile&&) = delete;
  ~OpenFile();

  static OpenFile StandardInput();

  [[nodiscard]] size_t Read(std::span<char> bytes) const;
  [[nodiscard]] size_t ReadAt(uint64_t offset, std::span<char> bytes) const;
  void Write(std::string_view bytes) const;
  [[nodiscard]] struct stat Status() const;

  // Ends the writing. Some file systems store a file only as it is closed, and fail only then.
  void SyncAndClose();

  // What errors call it from now on.
  void set_name(std::string name) { name_ = std::move(name); }
  [[nodiscard]] int get() const { return value_; }

 private:
  OpenFile() = default;

  std::string name_;
  int value_ = -1;
};

// A file to write and read, which is gone once it is closed.
OpenFile CreateUnnamed(const std::string& folder);

// Follows symbolic links. No value if nothing is there.
std::optional<struct stat> Status(const std::string& path);

pb::InputFile Describe(const std::string& path, const struct stat& status);

// Sorted. None if there is no such folder.
std::vector<std::string> Names(const std::string& folder);
// The same in any order, without holding them all.
void ForEachName(const std::string& folder, const std::function<void(const std::string&)>& take);

std::string ParentOf(const std::string& path);
void MakeFolder(const std::string& path);
void Rename(const std::string& from, const std::string& to);
bool RenameUnlessTaken(const std::string& from, const std::string& to);  // As FileWriter's.
void RemoveAll(const std::string& path);        // Fails if the folder stays in use for seconds.
void Unlink(const std::string& path) noexcept;  // If it can.
void SyncFolder(const std::string& path);

// For a process that is about to end: its open files in `folder` become /dev/null. FUSE and NFS
// keep a removed file under a hidden name while it is open, and so its folder cannot be removed.
void DetachFilesIn(const std::string& folder) noexcept;

}  // namespace eshuf::posix
