#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <system_error>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/io/descriptor.h"
#include "runtime/io/machine_limits.h"
#include "runtime/io/no_wait.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kFileMode = 0600;
constexpr mode_t kFolderMode = 0700;
constexpr uint64_t kWriteBackBytes = 4 * kMiB;

void MayWait() {
  if (MustNotWait()) throw WouldWait();
}

class RealFile final : public File {
 public:
  RealFile(std::string path, int flags, bool in_memory, bool scratch = false)
      : path_(std::move(path)),
        in_memory_(in_memory),
        scratch_(scratch),
        descriptor_(open(path_.c_str(), flags | O_CLOEXEC, kFileMode), path_) {}
  RealFile(const RealFile&) = delete;
  RealFile& operator=(const RealFile&) = delete;

  // Closing a file that has lost its name frees its blocks.
  ~RealFile() override {
    OffLoop([number = descriptor_.Release()] { close(number); });
  }

  void Read(uint64_t offset, std::span<char> into) override {
    if (MustNotWait()) return ReadCached(offset, into);
    while (!into.empty()) {
      const size_t count = Checked(TEMP_FAILURE_RETRY(
          pread(descriptor_.get(), into.data(), into.size(), static_cast<off_t>(offset))));
      if (count == 0) {
        throw Error(ErrorKind::kCorrupt, "{}: cut short: there is no byte {}", path_, offset);
      }
      into = into.subspan(count);
      offset += count;
    }
  }

  void Write(uint64_t offset, std::string_view bytes) override {
    MayWait();
    for (size_t done = 0; done < bytes.size();) {
      done +=
          Checked(TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), &bytes[done], bytes.size() - done,
                                            static_cast<off_t>(offset + done))));
    }
    // Starting the disk early keeps the final Sync short, and Sync reports whatever fails here.
    // Scratch data is best never written at all.
    dirty_bytes_ += bytes.size();
    if (!scratch_ && dirty_bytes_ >= kWriteBackBytes) {
      dirty_bytes_ = 0;
      sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
  }

  void ReadDirectly(uint64_t offset, std::span<char> into) override {
    const auto [begin, end] = MoveSectors(pread, offset, into);
    Read(offset, into.first(begin));
    Read(offset + end, into.subspan(end));
  }

  void WriteDirectly(uint64_t offset, std::string_view bytes) override {
    const auto [begin, end] = MoveSectors(pwrite, offset, bytes);
    Write(offset, bytes.substr(0, begin));
    Write(offset + end, bytes.substr(end));
  }

  uint64_t Size() override {
    struct stat status{};
    Checked(fstat(descriptor_.get(), &status));
    return status.st_size;
  }

  void Sync() override {
    MayWait();
    Checked(fdatasync(descriptor_.get()));
  }
  void Evict() override { posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED); }
  void Expect(uint64_t offset, uint64_t size) override {
    MayWait();
    posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_WILLNEED);
  }
  void ExpectScatteredReads() override {
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  }

 private:
  // Returns which of the bytes it has moved. Whatever goes wrong here is met again, and reported,
  // by the ordinary call for the rest.
  std::pair<size_t, size_t> MoveSectors(auto move, uint64_t offset, auto bytes) {
    MayWait();
    const size_t begin = std::min(-offset % kSectorBytes, bytes.size());
    const size_t size = (bytes.size() - begin) / kSectorBytes * kSectorBytes;
    if (size == 0 || fcntl(descriptor_.get(), F_SETFL, O_DIRECT) != 0) return {0, 0};
    const ssize_t count =
        move(descriptor_.get(), &bytes[begin], size, static_cast<off_t>(offset + begin));
    Checked(fcntl(descriptor_.get(), F_SETFL, 0));
    return {begin, begin + std::max<ssize_t>(count, 0)};
  }

  // Whatever goes wrong here is met again, and reported, by the read that may wait.
  void ReadCached(uint64_t offset, std::span<char> into) {
    const iovec room{.iov_base = into.data(), .iov_len = into.size()};
    const ssize_t count = preadv2(descriptor_.get(), &room, 1, static_cast<off_t>(offset),
                                  in_memory_ ? 0 : RWF_NOWAIT);
    if (std::cmp_not_equal(count, into.size())) throw WouldWait();
  }

  size_t Checked(ssize_t result) {
    if (result < 0) throw SystemError(errno, path_);
    return result;
  }

  std::string path_;
  bool in_memory_;  // Then there is no disk to wait for, and the kernel refuses RWF_NOWAIT.
  bool scratch_;
  Descriptor descriptor_;
  std::atomic<uint64_t> dirty_bytes_ = 0;
};

// As fs::create_directories, which cannot be told a mode.
void MakePrivateFolders(const fs::path& folder) {
  fs::path above;
  for (const fs::path& name : folder) {
    above /= name;
    if (mkdir(above.c_str(), kFolderMode) == 0) continue;
    const int code = errno;
    std::error_code ignored;
    if (!fs::is_directory(above, ignored)) throw SystemError(code, above.string());
  }
}

class RealDisk final : public Disk {
 public:
  RealDisk(const std::string& folder, uint64_t hidden_bytes)
      : root_(folder.empty() ? "." : folder), hidden_bytes_(hidden_bytes) {
    MakePrivateFolders(root_);
    in_memory_ = Space().in_memory;
  }

  std::unique_ptr<File> Open(const std::string& path) override {
    return std::make_unique<RealFile>(Full(path), O_RDONLY, in_memory_);
  }

  std::unique_ptr<File> Create(const std::string& path) override {
    return std::make_unique<RealFile>(Full(path), O_RDWR | O_CREAT | O_TRUNC, in_memory_);
  }

  std::unique_ptr<File> CreateScratch() override {
    // Not O_TMPFILE, which NFS lacks.
    const std::string path = Full(".eshuf-scratch-" + Hex(SecureRandomBytes(8)));
    auto file =
        std::make_unique<RealFile>(path, O_RDWR | O_CREAT | O_EXCL, in_memory_, /*scratch=*/true);
    unlink(path.c_str());
    return file;
  }

  void MakeFolder(const std::string& path) override { MakePrivateFolders(Full(path)); }

  void Rename(const std::string& from, const std::string& to) override {
    if (std::rename(Full(from).c_str(), Full(to).c_str()) == 0) return;
    const int code = errno;
    throw SystemError(code, fmt::format("renaming {} to {}", Full(from), Full(to)));
  }

  void Remove(const std::string& path) override {
    const std::string full = Full(path);
    std::error_code failure;
    // An entry that vanishes on the way was removed by another thread; the rest must still go.
    do {
      fs::remove_all(full, failure);
    } while (failure == std::errc::no_such_file_or_directory && access(full.c_str(), F_OK) == 0);
    ThrowUnlessMissing(failure, full);
  }

  void Discard(const std::string& path) override {
    OffLoop([full = root_ + "/" + path] {
      std::error_code unseen;
      fs::remove_all(full, unseen);
    });
  }

  std::vector<std::string> List(const std::string& path) override {
    std::vector<std::string> names;
    const NameSource next = Walk(path);
    while (std::optional<std::string> name = next()) names.push_back(std::move(*name));
    std::ranges::sort(names);
    return names;
  }

  NameSource Walk(const std::string& path) override {
    std::error_code unopened;
    fs::directory_iterator first(Full(path), unopened);
    ThrowUnlessMissing(unopened, Full(path));
    return [entry = std::move(first), full = Full(path)]() mutable -> std::optional<std::string> {
      if (entry == fs::directory_iterator()) return std::nullopt;
      std::string name = entry->path().filename();
      std::error_code failure;
      entry.increment(failure);
      ThrowUnlessMissing(failure, full);
      return name;
    };
  }

  void SyncFolder(const std::string& path) override {
    const std::string full = Full(path);
    const Descriptor folder(open(full.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), full);
    if (fsync(folder.get()) != 0) throw SystemError(errno, full);
  }

  DiskSpace Space() override {
    struct statfs space{};
    if (statfs(root_.c_str(), &space) != 0) throw SystemError(errno, root_);
    struct stat status{};
    if (stat(root_.c_str(), &status) != 0) throw SystemError(errno, root_);
    const auto shown = [&](uint64_t blocks) {
      return std::max<uint64_t>(blocks * space.f_frsize, hidden_bytes_) - hidden_bytes_;
    };
    return {.total_bytes = shown(space.f_blocks),
            .free_bytes = shown(space.f_bavail),
            .in_memory = space.f_type == TMPFS_MAGIC,
            .device = status.st_dev,
            .cache_bytes = MemoryAvailable()};
  }

 private:
  static void ThrowUnlessMissing(std::error_code failure, const std::string& path) {
    if (failure && failure != std::errc::no_such_file_or_directory) {
      throw SystemError(failure.value(), path);
    }
  }

  // Every call that names a path may wait.
  [[nodiscard]] std::string Full(const std::string& path) const {
    MayWait();
    return path.empty() ? root_ : root_ + "/" + path;
  }

  std::string root_;
  uint64_t hidden_bytes_;
  bool in_memory_ = false;
};

}  // namespace

std::unique_ptr<Disk> OpenRealDisk(const std::string& folder, uint64_t hidden_bytes) {
  return std::make_unique<RealDisk>(folder, hidden_bytes);
}

std::string TemporaryFolder() {
  const char* const named = std::getenv("TMPDIR");
  const char* const folder = named != nullptr && *named != '\0' ? named : "/tmp";
  if (std::error_code unseen; fs::is_directory(folder, unseen)) return folder;
  throw Error(ErrorKind::kInvalid,
              "{}: there is no such folder for scratch files. Set TMPDIR to one", folder);
}

std::unique_ptr<File> CreateTemporaryFile() {
  return RealDisk(TemporaryFolder(), 0).CreateScratch();
}

}  // namespace eshuf
