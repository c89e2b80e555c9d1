#include "records/files/posix_files.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <system_error>
#include <thread>

#include "records/s3/read_monitor.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"
#include "runtime/base/times.h"

namespace eshuf::posix {

namespace {

namespace fs = std::filesystem;

constexpr Duration kRemovalTimeout = kDiskTestMax / 2;
constexpr Duration kRemovalPause = kFastPoll / 10;

// Repeats `call(bytes done)`, a read or a write, until `size` bytes are done or it gives none.
size_t Repeat(const std::string& path, size_t size, const auto& call) {
  size_t done = 0;
  while (done < size) {
    const ssize_t count = call(done);
    if (count == 0) break;
    if (count < 0 && errno != EINTR) throw SystemError(errno, path);
    if (count > 0) done += count;
  }
  return done;
}

// What to give a system call for a path. After kNoLinks, that is the last name within its folder,
// which was reached without links and is held open. The call must not follow that name either.
class Pinned {
 public:
  explicit Pinned(const std::string& path)
      : path_(path), no_links_(path.starts_with(std::string(kNoLinks) + '/')) {
    if (!no_links_) return;
    const fs::path whole = path.substr(kNoLinks.size());
    for (const fs::path& step : whole.parent_path()) {
      const int next = openat(folder_, step.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
      const int failure = errno;
      Close();
      folder_ = next;
      if (next < 0 && failure != ENOENT) throw Refusal(failure, path);
      if (next < 0) break;  // There is no descriptor -1, so the call will find nothing either.
    }
    path_ = fmt::format("/proc/self/fd/{}/{}", folder_, whole.filename().string());
  }
  Pinned(const Pinned&) = delete;
  Pinned& operator=(const Pinned&) = delete;
  ~Pinned() { Close(); }

  [[nodiscard]] const char* path() const { return path_.c_str(); }
  [[nodiscard]] bool no_links() const { return no_links_; }

  [[nodiscard]] Error Refusal(int failure, const std::string& path) const {
    if (!no_links_ || (failure != ELOOP && failure != ENOTDIR)) return SystemError(failure, path);
    return {ErrorKind::kInvalid, "{}: a symbolic link or a file is in the way", path};
  }

 private:
  void Close() const {
    if (folder_ >= 0) close(folder_);
  }

  std::string path_;
  bool no_links_;
  int folder_ = AT_FDCWD;
};

}  // namespace

OpenFile::OpenFile(const std::string& path, int flags) : name_(path) {
  const Pinned pinned(path);
  value_ = open(pinned.path(), flags | O_CLOEXEC | (pinned.no_links() ? O_NOFOLLOW : 0), 0666);
  if (value_ < 0) throw pinned.Refusal(errno, path);
}

OpenFile::~OpenFile() {
  if (value_ >= 0) close(value_);
}

OpenFile OpenFile::StandardInput() {
  OpenFile input;
  input.name_ = "standard input";
  input.value_ = fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0);
  if (input.value_ < 0) throw SystemError(errno, input.name_);
  return input;
}

size_t OpenFile::Read(std::span<char> bytes) const {
  return Repeat(name_, bytes.size(), [&](size_t done) {
    // A pipe may stay idle for ever, so whoever follows this thread must be able to end the wait.
    pollfd input{.fd = value_, .events = POLLIN};
    while (ReadMonitor::IsListening() && poll(&input, 1, kFastPoll / 1ms) == 0) ReadMonitor::Tell();
    return read(value_, &bytes[done], bytes.size() - done);
  });
}

size_t OpenFile::ReadAt(uint64_t offset, std::span<char> bytes) const {
  return Repeat(name_, bytes.size(), [&](size_t done) {
    return pread(value_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
  });
}

void OpenFile::Write(std::string_view bytes) const {
  const size_t count = Repeat(name_, bytes.size(), [&](size_t done) {
    return write(value_, &bytes[done], bytes.size() - done);
  });
  if (count != bytes.size()) throw SystemError(ENOSPC, name_);
}

struct stat OpenFile::Status() const {
  struct stat status{};
  if (fstat(value_, &status) != 0) throw SystemError(errno, name_);
  return status;
}

void OpenFile::SyncAndClose() {
  if (fdatasync(value_) != 0 || close(std::exchange(value_, -1)) != 0) {
    throw SystemError(errno, name_);
  }
}

OpenFile CreateUnnamed(const std::string& folder) {
  const std::string path = fmt::format("{}/.eshuf-{}", folder, Hex(SecureRandomBytes(8)));
  OpenFile file(path, O_RDWR | O_CREAT | O_EXCL);
  Unlink(path);
  return file;
}

std::optional<struct stat> Status(const std::string& path) {
  struct stat status{};
  const Pinned pinned(path);
  if ((pinned.no_links() ? lstat : stat)(pinned.path(), &status) == 0) return status;
  if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
  throw SystemError(errno, path);
}

pb::InputFile Describe(const std::string& path, const struct stat& status) {
  pb::InputFile file;
  file.set_path(path);
  file.set_size(status.st_size);
  file.set_version(fmt::format("{}.{:09}", status.st_mtim.tv_sec, status.st_mtim.tv_nsec));
  return file;
}

void ForEachName(const std::string& folder, const std::function<void(const std::string&)>& take) {
  std::error_code error;
  const Pinned pinned(folder.empty() ? "." : folder + "/.");
  for (fs::directory_iterator entry(pinned.path(), error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    take(entry->path().filename());
  }
  if (error && error.value() != ENOENT) throw SystemError(error.value(), folder);
}

std::vector<std::string> Names(const std::string& folder) {
  std::vector<std::string> names;
  ForEachName(folder, [&](const std::string& name) { names.push_back(name); });
  std::ranges::sort(names);
  return names;
}

bool IsIoError(std::string_view message) {
  return message.ends_with(std::generic_category().message(EIO));
}

std::string ParentOf(const std::string& path) {
  const std::string parent = fs::path(path).parent_path();
  if (parent == kNoLinks) return parent + '/';
  return parent.empty() ? "." : parent;
}

void MakeFolder(const std::string& path) {
  if (Status(path)) return;
  MakeFolder(ParentOf(path));
  if (mkdir(Pinned(path).path(), 0777) != 0 && errno != EEXIST) throw SystemError(errno, path);
  SyncFolder(ParentOf(path));
}

void Rename(const std::string& from, const std::string& to) {
  if (std::rename(Pinned(from).path(), Pinned(to).path()) != 0) throw SystemError(errno, to);
}

// NFS has no RENAME_NOREPLACE.
bool RenameUnlessTaken(const std::string& from, const std::string& to) {
  if (link(Pinned(from).path(), Pinned(to).path()) == 0) {
    Unlink(from);
    return true;
  }
  if (errno == EEXIST) return false;
  if (errno != EPERM && errno != ENOTSUP && errno != ENOSYS) throw SystemError(errno, to);
  Rename(from, to);
  return true;
}

void Unlink(const std::string& path) noexcept {
  try {
    unlink(Pinned(path).path());
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it cannot be reached.
  }
}

void RemoveAll(const std::string& path) {
  std::error_code error;
  const Pinned pinned(path);
  // Others may still be adding and renaming files in it, or closing them.
  const auto deadline = std::chrono::steady_clock::now() + kRemovalTimeout;
  while (true) {
    fs::remove_all(pinned.path(), error);
    if (!error) return;
    const int failure = error.value();
    if ((failure != ENOTEMPTY && failure != ENOENT && failure != EBUSY) ||
        std::chrono::steady_clock::now() > deadline) {
      throw SystemError(failure, path);
    }
    std::this_thread::sleep_for(kRemovalPause);
  }
}

void DetachFilesIn(const std::string& folder) noexcept {
  const int null = open("/dev/null", O_RDWR | O_CLOEXEC);
  if (null < 0) return;
  std::error_code error;
  for (fs::directory_iterator entry("/proc/self/fd", error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    std::error_code closed;
    if (fs::read_symlink(entry->path(), closed).parent_path() == folder) {
      dup2(null, std::stoi(entry->path().filename()));
    }
  }
  close(null);
}

void SyncFolder(const std::string& path) {
  // EINVAL comes from file systems that have nothing to sync for a folder.
  if (fsync(OpenFile(path, O_RDONLY | O_DIRECTORY).get()) != 0 && errno != EINVAL) {
    throw SystemError(errno, path);
  }
}

}  // namespace eshuf::posix
