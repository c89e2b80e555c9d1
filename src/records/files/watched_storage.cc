#include "records/files/watched_storage.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "records/files/local_storage.h"
#include "records/files/posix_files.h"
#include "records/files/watchdog.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// Each step is handed to another thread. Only a large worker writes much at once, and so gets a
// large buffer.
constexpr size_t kReadStepBytes = 256 * kKiB;
constexpr size_t kWriteStepBytes = kMiB;

// The kernel reads about so much ahead anyway.
constexpr size_t kSmallFileBytes = 128 * kKiB;

// An open file. A call that is left behind keeps it, and its buffer: the caller's is long gone.
template <typename File>
class Watched {
 public:
  struct Shared {
    std::unique_ptr<File> file;
    std::string buffer;
  };

  template <typename Open>
  Watched(std::string path, Open open) : path_(std::move(path)) {
    Use(kFileCallTimeout, [open](Shared& shared) { shared.file = open(); });
  }
  Watched(const Watched&) = delete;
  Watched& operator=(const Watched&) = delete;
  ~Watched() { CloseWatched(path_, std::move(shared_)); }

  template <typename Call>
  void Use(std::chrono::seconds timeout, Call call) {
    CallWatched(path_, timeout, [shared = shared_, call] { call(*shared); });
  }

  // Throws if a call that was left behind may still be using it.
  std::string& buffer() {
    if (shared_.use_count() > 1) {
      throw Error(ErrorKind::kUnavailable, "{}: its file system still does not answer", path_);
    }
    return shared_->buffer;
  }

 private:
  std::string path_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

class WatchedReader final : public FileReader {
 public:
  explicit WatchedReader(const pb::InputFile& file)
      : file_(file.path(), [file] { return LocalStorage().Open(file); }) {}

  size_t Read(uint64_t offset, std::span<char> bytes) override {
    size_t done = 0;
    while (done < bytes.size()) {
      const size_t wanted = std::min(kReadStepBytes, bytes.size() - done);
      file_.buffer().resize(wanted);
      file_.Use(kFileCallTimeout, [at = offset + done](auto& shared) {
        shared.buffer.resize(shared.file->Read(at, shared.buffer));
      });
      done += file_.buffer().copy(&bytes[done], wanted);
      if (file_.buffer().size() < wanted) break;
    }
    return done;
  }

  void CheckUnchanged() override {
    file_.Use(kFileCallTimeout, [](auto& shared) { shared.file->CheckUnchanged(); });
  }

 private:
  Watched<FileReader> file_;
};

// One call opens, reads, checks and closes the file, where WatchedReader would make five.
class SmallFileReader final : public FileReader {
 public:
  explicit SmallFileReader(const pb::InputFile& file)
      : content_(AskWatched(file.path(), kFileCallTimeout, [file] {
          const std::unique_ptr<FileReader> reader = LocalStorage().Open(file);
          std::string content(file.size(), '\0');
          content.resize(reader->Read(0, content));
          reader->CheckUnchanged();
          return content;
        })) {}

  size_t Read(uint64_t offset, std::span<char> bytes) override {
    return offset < content_.size() ? content_.copy(bytes.data(), bytes.size(), offset) : 0;
  }
  void CheckUnchanged() override {}

 private:
  std::string content_;
};

class WatchedWriter final : public FileWriter {
 public:
  explicit WatchedWriter(const std::string& path)
      : file_(path, [path] { return LocalStorage().Create(path); }) {}

  void Append(std::string_view bytes) override {
    for (size_t done = 0; done < bytes.size(); done += kWriteStepBytes) {
      file_.buffer() = bytes.substr(done, kWriteStepBytes);
      file_.Use(kLongCallTimeout, [](auto& shared) { shared.file->Append(shared.buffer); });
    }
  }

  void Commit() override {
    file_.Use(kLongCallTimeout, [](auto& shared) { shared.file->Commit(); });
  }

  bool CommitUnlessTaken() override {
    const auto named = std::make_shared<bool>();
    file_.Use(kLongCallTimeout,
              [named](auto& shared) { *named = shared.file->CommitUnlessTaken(); });
    return *named;
  }

 private:
  Watched<FileWriter> file_;
};

class WatchedLocal final : public Storage {
 public:
  Listing List(const std::string& path, uint64_t bytes_max) override {
    return AskWatched(path + '/', kLongCallTimeout,
                      [path, bytes_max] { return LocalStorage().List(path, bytes_max); });
  }
  std::optional<pb::InputFile> Stat(const std::string& path) override {
    return AskWatched(path, kFileCallTimeout, [path] { return LocalStorage().Stat(path); });
  }
  std::unique_ptr<FileReader> Open(const pb::InputFile& file) override {
    if (!file.stream() && file.size() <= kSmallFileBytes) {
      try {
        return std::make_unique<SmallFileReader>(file);
      } catch (const Error& error) {
        // A bad sector is to fail only the reads that meet it.
        if (!posix::IsIoError(error.what())) throw;
      }
    }
    return std::make_unique<WatchedReader>(file);
  }
  std::vector<std::string> Names(const std::string& folder) override {
    return AskWatched(folder + '/', kLongCallTimeout,
                      [folder] { return LocalStorage().Names(folder); });
  }
  void MakeFolder(const std::string& path) override {
    CallWatched(path + '/', kLongCallTimeout, [path] { LocalStorage().MakeFolder(path); });
  }
  std::unique_ptr<FileWriter> Create(const std::string& path) override {
    return std::make_unique<WatchedWriter>(path);
  }
  void Remove(const std::string& path) override {
    CallWatched(path, kLongCallTimeout, [path] { LocalStorage().Remove(path); });
  }
};

}  // namespace

Storage& WatchedStorage() {
  static WatchedLocal storage;
  return storage;
}

void EvictWatched(const std::string& path, uint64_t offset) {
  if (&StorageFor(path) != &WatchedStorage()) return;
  CallWatched(path, kFileCallTimeout, [path, offset] {
    constexpr off_t kHugePageBytes = 2 * kMiB;  // Only pages that lie wholly in the range go.
    const off_t begin = static_cast<off_t>(offset) / kHugePageBytes * kHugePageBytes;
    const posix::OpenFile file(path, O_RDONLY | O_NONBLOCK);
    posix_fadvise(file.get(), begin, kHugePageBytes, POSIX_FADV_DONTNEED);

    // Mapped and dirty pages stay, but a direct read gets past them, where the mount allows one.
    constexpr off_t kPageBytes = 4 * kKiB;
    alignas(kPageBytes) std::array<char, kPageBytes> page{};
    const off_t at = static_cast<off_t>(offset) / kPageBytes * kPageBytes;
    if (fcntl(file.get(), F_SETFL, O_DIRECT | O_NONBLOCK) == 0 &&
        pread(file.get(), page.data(), page.size(), at) < 0 && errno == EIO) {
      throw SystemError(EIO, path);
    }
  });
}

}  // namespace eshuf
