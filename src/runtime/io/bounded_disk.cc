#include "runtime/io/bounded_disk.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <filesystem>
#include <mutex>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"
#include "runtime/base/error_codes.h"
#include "runtime/io/no_wait.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

void RequireFolder(const std::string& folder) {
  if (access(folder.c_str(), F_OK) != 0) throw SystemError(errno, folder);
}

// Of the file, or of all files below the folder. What cannot be measured counts as nothing.
int64_t BytesAt(const fs::path& path) {
  std::error_code failure;
  if (const uint64_t size = fs::file_size(path, failure); !failure)
    return static_cast<int64_t>(size);
  int64_t bytes = 0;
  for (fs::directory_iterator entry(path, failure); entry != fs::directory_iterator();
       entry.increment(failure)) {
    if (std::error_code unseen; !entry->is_symlink(unseen)) bytes += BytesAt(entry->path());
  }
  return bytes;
}

// The count of a folder's bytes. Files and background work share it with their disk.
struct Allowance {
  void Take(int64_t bytes) {
    if (used_bytes.fetch_add(bytes) + bytes <= size_bytes) return;
    used_bytes -= bytes;
    throw Error(codes::kNoRoom, "{}: No space left within its size of {}", folder.native(),
                FormatSize(size_bytes));
  }

  // Runs `change`, which frees the file or folder at `path` unless it throws.
  void Free(const std::string& path, const std::function<void()>& change) {
    if (size_bytes == 0) return change();
    if (MustNotWait()) throw WouldWait();
    const std::scoped_lock lock(freeing);
    const int64_t before = BytesAt(folder / path);
    try {
      change();
    } catch (const Error&) {
      used_bytes -= before - BytesAt(folder / path);
      throw;
    }
    used_bytes -= before;
  }

  fs::path folder;
  int64_t size_bytes = 0;
  std::atomic<int64_t> used_bytes = 0;
  std::mutex freeing;
};

class CountedFile final : public File {
 public:
  CountedFile(std::unique_ptr<File> file, std::shared_ptr<Allowance> allowance, bool scratch)
      : file_(std::move(file)), allowance_(std::move(allowance)), scratch_(scratch) {}
  CountedFile(const CountedFile&) = delete;
  CountedFile& operator=(const CountedFile&) = delete;
  ~CountedFile() override {
    if (scratch_) allowance_->used_bytes -= static_cast<int64_t>(end_);
  }

  void Read(uint64_t offset, std::span<char> into) override { file_->Read(offset, into); }
  void ReadDirectly(uint64_t offset, std::span<char> into) override {
    file_->ReadDirectly(offset, into);
  }
  void Write(uint64_t offset, std::string_view bytes) override {
    WriteBy(&File::Write, offset, bytes);
  }
  void WriteDirectly(uint64_t offset, std::string_view bytes) override {
    WriteBy(&File::WriteDirectly, offset, bytes);
  }
  uint64_t Size() override { return file_->Size(); }
  void Sync() override { file_->Sync(); }
  void Evict() override { file_->Evict(); }
  void ExpectScatteredReads() override { file_->ExpectScatteredReads(); }
  void Expect(uint64_t offset, uint64_t size) override { file_->Expect(offset, size); }

 private:
  void WriteBy(void (File::*write)(uint64_t, std::string_view), uint64_t offset,
               std::string_view bytes) {
    if (MustNotWait()) throw WouldWait();
    if (const std::scoped_lock lock(growing_); offset + bytes.size() > end_) {
      allowance_->Take(static_cast<int64_t>(offset + bytes.size() - end_));
      end_ = offset + bytes.size();
    }
    try {
      std::invoke(write, *file_, offset, bytes);
    } catch (const Error&) {
      const uint64_t size = file_->Size();
      const std::scoped_lock lock(growing_);
      allowance_->used_bytes -= static_cast<int64_t>(std::exchange(end_, size) - size);
      throw;
    }
  }

  std::unique_ptr<File> file_;
  std::shared_ptr<Allowance> allowance_;
  bool scratch_;
  std::mutex growing_;
  uint64_t end_ = 0;
};

class BoundedDisk final : public Disk {
 public:
  BoundedDisk(const std::string& folder, uint64_t size_bytes, uint64_t hidden_bytes)
      : disk_(OpenRealDisk(folder, hidden_bytes)) {
    allowance_->folder = folder;
    allowance_->size_bytes = static_cast<int64_t>(std::min<uint64_t>(size_bytes, INT64_MAX));
    if (size_bytes > 0) allowance_->used_bytes = BytesAt(folder);
  }

  std::unique_ptr<File> Open(const std::string& path) override { return disk_->Open(path); }
  std::unique_ptr<File> Create(const std::string& path) override {
    std::unique_ptr<File> file;
    allowance_->Free(path, [&] { file = disk_->Create(path); });
    return Counted(std::move(file), /*scratch=*/false);
  }
  std::unique_ptr<File> CreateScratch() override {
    return Counted(disk_->CreateScratch(), /*scratch=*/true);
  }

  void MakeFolder(const std::string& path) override {
    RequireFolder(allowance_->folder);
    disk_->MakeFolder(path);
  }
  void Rename(const std::string& from, const std::string& to) override {
    allowance_->Free(to, [&] { disk_->Rename(from, to); });
  }
  void Remove(const std::string& path) override {
    allowance_->Free(path, [&] { disk_->Remove(path); });
  }
  void Discard(const std::string& path) override {
    OffLoop([path, disk = disk_, allowance = allowance_] {
      try {
        allowance->Free(path, [&] { disk->Remove(path); });
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it may fail unseen.
      }
    });
  }

  std::vector<std::string> List(const std::string& path) override { return disk_->List(path); }
  NameSource Walk(const std::string& path) override { return disk_->Walk(path); }
  void SyncFolder(const std::string& path) override { disk_->SyncFolder(path); }

  // A folder with a size shares its space with no other.
  DiskSpace Space() override {
    DiskSpace space = disk_->Space();
    const int64_t size = allowance_->size_bytes;
    if (size == 0 || std::cmp_greater_equal(size, space.total_bytes)) return space;
    const int64_t left = std::clamp<int64_t>(size - allowance_->used_bytes, 0, size);
    space.total_bytes = size;
    space.free_bytes = std::min<uint64_t>(space.free_bytes, left);
    space.device ^= uint64_t{Crc32(allowance_->folder.native())} << 32;
    return space;
  }

 private:
  std::unique_ptr<File> Counted(std::unique_ptr<File> file, bool scratch) {
    if (allowance_->size_bytes == 0) return file;
    return std::make_unique<CountedFile>(std::move(file), allowance_, scratch);
  }

  std::shared_ptr<Disk> disk_;
  std::shared_ptr<Allowance> allowance_ = std::make_shared<Allowance>();
};

}  // namespace

std::unique_ptr<Disk> OpenBoundedDisk(const std::string& folder, uint64_t size_bytes,
                                      uint64_t hidden_bytes) {
  RequireFolder(folder);
  return std::make_unique<BoundedDisk>(folder, size_bytes, hidden_bytes);
}

}  // namespace eshuf
