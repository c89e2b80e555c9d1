#include "records/files/local_storage.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <mutex>

#include "records/files/local_listing.h"
#include "records/files/posix_files.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

class RegularReader final : public FileReader {
 public:
  // Opening a pipe that has taken the file's place would otherwise wait for a writer.
  explicit RegularReader(const pb::InputFile& file)
      : file_(file), fd_(file.path(), O_RDONLY | O_NONBLOCK) {
    if (!S_ISREG(fd_.Status().st_mode)) {
      throw Error(ErrorKind::kInvalid,
                  "{}: it has changed since it was listed, and is no longer a plain file",
                  file_.path());
    }
    CheckUnchanged();
  }

  size_t Read(uint64_t offset, std::span<char> bytes) override { return fd_.ReadAt(offset, bytes); }

  void CheckUnchanged() override {
    const pb::InputFile now = posix::Describe(file_.path(), fd_.Status());
    if (now.size() == file_.size() && now.version() == file_.version()) return;
    throw Error(ErrorKind::kInvalid,
                "{}: the file has changed since it was listed: it had {} bytes and the time {}, "
                "and has {} bytes and the time {}",
                file_.path(), file_.size(), file_.version(), now.size(), now.version());
  }

 private:
  pb::InputFile file_;
  posix::OpenFile fd_;
};

// A pipe. It remembers its start, so that its header can be read before its records are.
class Stream {
 public:
  explicit Stream(const std::string& path)
      : path_(path),
        fd_(path == "-" ? posix::OpenFile::StandardInput() : posix::OpenFile(path, O_RDONLY)) {
    fcntl(fd_.get(), F_SETPIPE_SZ, kMiB);  // Fewer wake-ups, if it is a pipe and the system allows.
  }

  size_t Read(uint64_t offset, std::span<char> bytes) {
    const size_t known =
        offset < start_.size() ? start_.copy(bytes.data(), bytes.size(), offset) : 0;
    bytes = bytes.subspan(known);
    if (bytes.empty()) return known;
    if (offset + known != position_) {
      throw Error(ErrorKind::kInvalid, "{}: a pipe can be read only once", path_);
    }
    if (ended_) return known;
    const size_t fresh = fd_.Read(bytes);
    start_ += View(bytes.first(std::min(fresh, kRememberedBytes - start_.size())));
    position_ += fresh;
    ended_ = fresh < bytes.size();
    return known + fresh;
  }

 private:
  static constexpr size_t kRememberedBytes = 2 * kMiB;

  std::string path_;
  posix::OpenFile fd_;
  std::string start_;
  uint64_t position_ = 0;
  bool ended_ = false;
};

class StreamReader final : public FileReader {
 public:
  explicit StreamReader(Stream& stream) : stream_(&stream) {}
  size_t Read(uint64_t offset, std::span<char> bytes) override {
    return stream_->Read(offset, bytes);
  }
  void CheckUnchanged() override {}

 private:
  Stream* stream_;
};

class LocalWriter final : public FileWriter {
 public:
  explicit LocalWriter(const std::string& path)
      : path_(path),
        unfinished_(fmt::format("{}/.{}{}", posix::ParentOf(path), Hex(SecureRandomBytes(8)),
                                kUnfinishedSuffix)),
        fd_(unfinished_, O_WRONLY | O_CREAT | O_EXCL) {
    fd_.set_name(path);
  }
  LocalWriter(const LocalWriter&) = delete;
  LocalWriter& operator=(const LocalWriter&) = delete;
  ~LocalWriter() override { posix::Unlink(unfinished_); }

  void Append(std::string_view bytes) override {
    fd_.Write(bytes);
    written_ += static_cast<off_t>(bytes.size());
    if (written_ - flushed_ >= kFlushBytes) {
      // Keeps the disk busy, so that Commit has little left to wait for. Commit sees any failure.
      sync_file_range(fd_.get(), flushed_, written_ - flushed_, SYNC_FILE_RANGE_WRITE);
      flushed_ = written_;
    }
  }

  void Commit() override {
    fd_.SyncAndClose();
    posix::Rename(unfinished_, path_);
    posix::SyncFolder(posix::ParentOf(path_));
  }

  bool CommitUnlessTaken() override {
    fd_.SyncAndClose();
    const bool named = posix::RenameUnlessTaken(unfinished_, path_);
    posix::SyncFolder(posix::ParentOf(path_));
    return named;
  }

 private:
  static constexpr off_t kFlushBytes = 16 * kMiB;

  std::string path_;
  std::string unfinished_;
  posix::OpenFile fd_;
  off_t written_ = 0;
  off_t flushed_ = 0;
};

class Local final : public Storage {
 public:
  Listing List(const std::string& path, uint64_t bytes_max) override {
    return ListLocal(path, bytes_max);
  }

  std::optional<pb::InputFile> Stat(const std::string& path) override {
    const std::optional<struct stat> status = posix::Status(path);
    if (!status || !S_ISREG(status->st_mode)) return std::nullopt;
    return posix::Describe(path, *status);
  }

  std::unique_ptr<FileReader> Open(const pb::InputFile& file) override {
    if (!file.stream()) return std::make_unique<RegularReader>(file);
    std::optional<Stream>& stream = SlotOf(file.path());
    if (!stream) stream.emplace(file.path());  // It may wait for a writer, so not under the lock.
    return std::make_unique<StreamReader>(*stream);
  }

  std::vector<std::string> Names(const std::string& folder) override {
    return posix::Names(folder);
  }
  void MakeFolder(const std::string& path) override { posix::MakeFolder(path); }
  std::unique_ptr<FileWriter> Create(const std::string& path) override {
    return std::make_unique<LocalWriter>(path);
  }
  void Remove(const std::string& path) override { posix::RemoveAll(path); }

 private:
  std::optional<Stream>& SlotOf(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    return streams_[path];
  }

  std::mutex mutex_;
  std::map<std::string, std::optional<Stream>> streams_;
};

}  // namespace

Storage& LocalStorage() {
  static Local storage;
  return storage;
}

}  // namespace eshuf
