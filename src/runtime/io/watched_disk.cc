#include "runtime/io/watched_disk.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/no_wait.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr size_t kNamesInACall = 256;

class WatchedFile final : public File {
 public:
  WatchedFile(std::shared_ptr<DiskWatch> watch, std::shared_ptr<File> file, uint64_t size,
              size_t piece_bytes)
      : watch_(std::move(watch)), file_(std::move(file)), size_(size), piece_bytes_(piece_bytes) {}
  WatchedFile(const WatchedFile&) = delete;
  WatchedFile& operator=(const WatchedFile&) = delete;

  // Closing may hang too.
  ~WatchedFile() override {
    const auto last = std::make_shared<std::shared_ptr<File>>(std::move(file_));
    OffLoop([watch = watch_, last] { watch->CallEventually([last] { last->reset(); }); });
  }

  void Read(uint64_t offset, std::span<char> into) override {
    const auto cached = [&] { file_->Read(offset, into); };
    if (!TryWithoutWaiting(cached)) ReadBy(&File::Read, offset, into);
  }
  void ReadDirectly(uint64_t offset, std::span<char> into) override {
    ReadBy(&File::ReadDirectly, offset, into);
  }
  void Write(uint64_t offset, std::string_view bytes) override {
    WriteBy(&File::Write, offset, bytes);
  }
  void WriteDirectly(uint64_t offset, std::string_view bytes) override {
    WriteBy(&File::WriteDirectly, offset, bytes);
  }

  uint64_t Size() override { return size_; }
  void Sync() override {
    watch_->Call([file = file_] { file->Sync(); });
  }
  void Evict() override {
    Hint([file = file_] { file->Evict(); });
  }
  void ExpectScatteredReads() override { file_->ExpectScatteredReads(); }
  void Expect(uint64_t offset, uint64_t size) override {
    Hint([file = file_, offset, size] { file->Expect(offset, size); });
  }

 private:
  // The buffer for the next piece, which is in step with the offset.
  [[nodiscard]] std::span<char> PieceAt(uint64_t offset, size_t bytes_left) const {
    if (MustNotWait()) throw WouldWait();
    const std::span<char> room = DiskWatch::Buffer(piece_bytes_).subspan(offset % kSectorBytes);
    return room.first(std::min(room.size(), bytes_left));
  }

  void ReadBy(void (File::*read)(uint64_t, std::span<char>), uint64_t offset,
              std::span<char> into) {
    while (!into.empty()) {
      const std::span<char> piece = PieceAt(offset, into.size());
      watch_->Call([=, file = file_] { std::invoke(read, *file, offset, piece); }, piece.size());
      into = into.subspan(View(piece).copy(into.data(), piece.size()));
      offset += piece.size();
    }
  }

  void WriteBy(void (File::*write)(uint64_t, std::string_view), uint64_t offset,
               std::string_view bytes) {
    while (!bytes.empty()) {
      const std::span<char> piece = PieceAt(offset, bytes.size());
      bytes.remove_prefix(bytes.copy(piece.data(), piece.size()));
      watch_->Call([=, file = file_] { std::invoke(write, *file, offset, View(piece)); },
                   piece.size());
      offset += piece.size();
      for (uint64_t size = size_; size < offset && !size_.compare_exchange_weak(size, offset);) {
      }
    }
  }

  void Hint(std::function<void()> hint) {
    try {
      watch_->Call(std::move(hint));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next read or write fails too.
    }
  }

  std::shared_ptr<DiskWatch> watch_;
  std::shared_ptr<File> file_;
  std::atomic<uint64_t> size_;
  size_t piece_bytes_;
};

class LazyDisk {
 public:
  explicit LazyDisk(std::function<std::unique_ptr<Disk>()> open) : open_(std::move(open)) {}

  Disk& Get() {
    const std::scoped_lock lock(mutex_);
    if (!disk_) disk_ = open_();
    return *disk_;
  }

 private:
  std::function<std::unique_ptr<Disk>()> open_;
  std::mutex mutex_;
  std::unique_ptr<Disk> disk_;
};

class WatchedDisk final : public Disk {
 public:
  WatchedDisk(std::shared_ptr<DiskWatch> watch, std::shared_ptr<LazyDisk> disk, size_t piece_bytes)
      : watch_(std::move(watch)), disk_(std::move(disk)), piece_bytes_(piece_bytes) {}

  std::unique_ptr<File> Open(const std::string& path) override {
    return FileFrom([path](Disk& disk) { return disk.Open(path); });
  }
  std::unique_ptr<File> Create(const std::string& path) override {
    return FileFrom([path](Disk& disk) { return disk.Create(path); });
  }
  std::unique_ptr<File> CreateScratch() override {
    return FileFrom([](Disk& disk) { return disk.CreateScratch(); });
  }

  void MakeFolder(const std::string& path) override {
    watch_->Call([path, disk = disk_] { disk->Get().MakeFolder(path); });
  }
  void Rename(const std::string& from, const std::string& to) override {
    watch_->Call([from, to, disk = disk_] { disk->Get().Rename(from, to); });
  }

  // A large folder would take longer than the watch waits for one call.
  void Remove(const std::string& path) override {
    const auto remove = [this](const std::string& one) {
      watch_->Call([one, disk = disk_] { disk->Get().Remove(one); });
    };
    try {
      for (const NameSource next = Walk(path); const auto name = next();)
        remove(path + '/' + *name);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is a file, or fails again below.
    }
    remove(path);
  }

  // The disk is open, since the path was created on it.
  void Discard(const std::string& path) override {
    OffLoop([path, watch = watch_, disk = disk_] {
      watch->CallEventually([path, disk] { disk->Get().Discard(path); });
    });
  }

  std::vector<std::string> List(const std::string& path) override {
    return watch_->Call([path, disk = disk_] { return disk->Get().List(path); });
  }

  NameSource Walk(const std::string& path) override {
    const auto take = [path, disk = disk_, next = std::make_shared<NameSource>()] {
      if (!*next) *next = disk->Get().Walk(path);
      std::vector<std::string> names;
      while (names.size() < kNamesInACall) {
        std::optional<std::string> name = (*next)();
        if (!name) break;
        names.push_back(*std::move(name));
      }
      return names;
    };
    return [take, watch = watch_, names = std::vector<std::string>(),
            more = true]() mutable -> std::optional<std::string> {
      if (names.empty() && more) {
        names = watch->Call(take);
        more = names.size() == kNamesInACall;
      }
      if (names.empty()) return std::nullopt;
      std::string name = std::move(names.back());
      names.pop_back();
      return name;
    };
  }

  void SyncFolder(const std::string& path) override {
    watch_->Call([path, disk = disk_] { disk->Get().SyncFolder(path); });
  }
  DiskSpace Space() override {
    return watch_->Call([disk = disk_] { return disk->Get().Space(); });
  }

 private:
  template <typename Opener>
  std::unique_ptr<File> FileFrom(Opener open) {
    auto [file, size] = watch_->Call([open = std::move(open), disk = disk_] {
      const std::shared_ptr<File> opened = open(disk->Get());
      return std::pair(opened, opened->Size());
    });
    return std::make_unique<WatchedFile>(watch_, std::move(file), size, piece_bytes_);
  }

  std::shared_ptr<DiskWatch> watch_;
  std::shared_ptr<LazyDisk> disk_;
  size_t piece_bytes_;
};

}  // namespace

std::unique_ptr<Disk> WatchDisk(std::shared_ptr<DiskWatch> watch,
                                std::function<std::unique_ptr<Disk>()> open, size_t piece_bytes) {
  return std::make_unique<WatchedDisk>(std::move(watch),
                                       std::make_shared<LazyDisk>(std::move(open)), piece_bytes);
}

}  // namespace eshuf
