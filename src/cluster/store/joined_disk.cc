#include "cluster/store/joined_disk.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <set>
#include <utility>

#include "cluster/store/blob_store.h"
#include "cluster/store/disk_set.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using FileKind = DiskSet::FileKind;

std::string ParentOf(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

// Runs `use`, and casts suspicion on the disk if that fails.
auto Blaming(DiskSet& disks, size_t disk, const auto& use) {
  try {
    return use();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kNotFound) disks.SetSuspect(disk, true);
    throw;
  }
}

class NewFile final : public File {
 public:
  NewFile(std::unique_ptr<File> file, DiskSet& disks, size_t disk, FileKind kind)
      : file_(std::move(file)), disks_(&disks), disk_(disk), kind_(kind) {}
  NewFile(const NewFile&) = delete;
  NewFile& operator=(const NewFile&) = delete;
  ~NewFile() override { disks_->NoteClosed(kind_, disk_, written_bytes_); }

  void Read(uint64_t offset, std::span<char> into) override {
    Blaming(*disks_, disk_, [&] { file_->Read(offset, into); });
  }
  void ReadDirectly(uint64_t offset, std::span<char> into) override {
    Blaming(*disks_, disk_, [&] { file_->ReadDirectly(offset, into); });
  }
  void Write(uint64_t offset, std::string_view bytes) override {
    Writing(bytes.size(), [&] { file_->Write(offset, bytes); });
  }
  void WriteDirectly(uint64_t offset, std::string_view bytes) override {
    Writing(bytes.size(), [&] { file_->WriteDirectly(offset, bytes); });
  }
  uint64_t Size() override { return file_->Size(); }
  void Sync() override {
    Blaming(*disks_, disk_, [&] { file_->Sync(); });
  }
  void Evict() override { file_->Evict(); }
  void ExpectScatteredReads() override { file_->ExpectScatteredReads(); }
  void Expect(uint64_t offset, uint64_t size) override { file_->Expect(offset, size); }

 private:
  void Writing(uint64_t bytes, const auto& write) {
    Blaming(*disks_, disk_, write);
    written_bytes_ += bytes;
    disks_->NoteWritten(disk_, bytes);
  }

  std::unique_ptr<File> file_;
  DiskSet* disks_;
  size_t disk_;
  FileKind kind_;
  std::atomic<uint64_t> written_bytes_ = 0;
};

class JoinedDisk final : public Disk {
 public:
  explicit JoinedDisk(DiskSet& disks) : disks_(&disks) {}

  std::unique_ptr<File> Open(const std::string& path) override {
    std::vector<size_t> in_use = disks_->InUse();
    std::ranges::rotate(in_use, std::ranges::lower_bound(in_use, size_t{HintFor(path)}));
    std::optional<Error> failure;
    for (const size_t disk : in_use) {
      try {
        auto file = Blaming(*disks_, disk, [&] { return At(disk).Open(path); });
        HintFor(path) = disk;
        return file;
      } catch (const Error& error) {
        if (!failure || error.kind() != ErrorKind::kNotFound) failure = error;
      }
    }
    CHECK(failure.has_value());
    throw Error(*failure);
  }

  std::unique_ptr<File> Create(const std::string& path) override {
    return Place(FileKind::kNamed, [&](size_t disk) {
      At(disk).MakeFolder(ParentOf(path));
      std::unique_ptr<File> file = At(disk).Create(path);
      const std::scoped_lock lock(notes_mutex_);
      created_[path] = disk;
      return file;
    });
  }

  std::unique_ptr<File> CreateScratch() override {
    return Place(FileKind::kScratch, [&](size_t disk) { return At(disk).CreateScratch(); });
  }

  void MakeFolder(const std::string& /*path*/) override {}

  void Rename(const std::string& from, const std::string& to) override {
    const std::optional<size_t> disk = CreatedOn(from);
    if (!disk || !disks_->IsInUse(*disk)) {
      throw Error(ErrorKind::kUnavailable, "{} was written to a disk that has failed", to);
    }
    Blaming(*disks_, *disk, [&] {
      At(*disk).MakeFolder(ParentOf(to));
      const std::scoped_lock renaming(renaming_);
      NoteUnsynced(to, *disk);
      At(*disk).Rename(from, to);
    });
    Forget(from);
    HintFor(to) = *disk;
    RemoveReplaced(to, *disk);
  }

  void Remove(const std::string& path) override {
    Forget(path);
    std::optional<Error> failure;
    for (const size_t disk : disks_->InUse()) {
      try {
        Blaming(*disks_, disk, [&] { At(disk).Remove(path); });
      } catch (const Error& error) {
        failure = error;
      }
    }
    if (failure) throw Error(*failure);
  }

  void Discard(const std::string& path) override {
    if (const std::optional<size_t> disk = CreatedOn(path)) At(*disk).Discard(path);
    Forget(path);
  }

  std::vector<std::string> List(const std::string& path) override {
    std::set<std::string> names;
    for (const size_t disk : disks_->InUse()) {
      const auto its = Blaming(*disks_, disk, [&] { return At(disk).List(path); });
      names.insert(its.begin(), its.end());
    }
    return {names.begin(), names.end()};
  }

  // A disk that has come back may have files that were copied anew meanwhile.
  NameSource Walk(const std::string& path) override {
    return [this, path, left = disks_->InUse(), next = NameSource(), seen = std::vector<uint64_t>(),
            sorted = size_t{0}]() mutable -> std::optional<std::string> {
      while (!left.empty()) {
        std::optional<std::string> name = Blaming(*disks_, left.back(), [&] {
          if (!next) next = At(left.back()).Walk(path);
          return next();
        });
        if (!name) {
          left.pop_back();
          next = nullptr;
          std::ranges::sort(seen);
          sorted = seen.size();
          continue;
        }
        const uint64_t hash = HashOfBlobName(*name);
        if (std::ranges::binary_search(std::span(seen).first(sorted), hash)) continue;
        if (left.size() > 1) seen.push_back(hash);
        return name;
      }
      return std::nullopt;
    };
  }

  // Only on the disks where a name has changed, so that a commit waits for no other.
  void SyncFolder(const std::string& path) override {
    std::map<size_t, uint64_t> changes = UnsyncedIn(path);
    if (disks_->unsynced_start()) {
      for (const size_t disk : disks_->InUse()) {
        if (At(disk).Walk(path)()) changes.try_emplace(disk);
      }
    }
    for (const auto& [disk, change] : changes) {
      try {
        if (disks_->IsInUse(disk)) Blaming(*disks_, disk, [&] { At(disk).SyncFolder(path); });
      } catch (const Error& error) {
        if (error.kind() == ErrorKind::kNotFound) NoteSynced(path, disk, change);
        throw;
      }
      NoteSynced(path, disk, change);
    }
  }

  DiskSpace Space() override { return disks_->Measure(); }

 private:
  Disk& At(size_t disk) { return *disks_->all()[disk].disk; }

  // Where a file was last found, unless another has taken its place here.
  std::atomic<uint8_t>& HintFor(const std::string& path) {
    return hints_[Crc32(path) % hints_.size()];
  }

  std::unique_ptr<File> Place(FileKind kind,
                              const std::function<std::unique_ptr<File>(size_t)>& create) {
    std::optional<Error> failure;
    for (std::vector<size_t> tried; const auto disk = disks_->Choose(kind, tried);) {
      try {
        auto file = Blaming(*disks_, *disk, [&] { return create(*disk); });
        return std::make_unique<NewFile>(std::move(file), *disks_, *disk, kind);
      } catch (const Error& error) {
        failure = error;
        tried.push_back(*disk);
      }
    }
    CHECK(failure.has_value());
    throw Error(*failure);
  }

  std::optional<size_t> CreatedOn(const std::string& path) {
    const std::scoped_lock lock(notes_mutex_);
    const auto created = created_.find(path);
    return created == created_.end() ? std::nullopt : std::optional(created->second);
  }

  void Forget(const std::string& path) {
    const std::scoped_lock lock(notes_mutex_);
    created_.erase(path);
  }

  // The folders above the file may be new on this disk too.
  void NoteUnsynced(std::string path, size_t disk) {
    const std::scoped_lock lock(notes_mutex_);
    do {
      path = ParentOf(path);
      unsynced_[{path, disk}] = ++changes_;
    } while (!path.empty());
  }

  void NoteSynced(const std::string& folder, size_t disk, uint64_t change) {
    const std::scoped_lock lock(notes_mutex_);
    const auto note = unsynced_.find({folder, disk});
    if (note != unsynced_.end() && note->second == change) unsynced_.erase(note);
  }

  std::map<size_t, uint64_t> UnsyncedIn(const std::string& folder) {
    const std::scoped_lock lock(renaming_, notes_mutex_);
    std::map<size_t, uint64_t> changes;
    for (auto note = unsynced_.lower_bound({folder, 0});
         note != unsynced_.end() && note->first.first == folder; ++note) {
      changes[note->first.second] = note->second;
    }
    return changes;
  }

  // The earlier file may be damaged, but goes only once the new one is safe. One that stays because
  // its disk fails is found out by its checksums.
  void RemoveReplaced(const std::string& path, size_t kept_on) {
    for (const size_t disk : disks_->InUse()) {
      if (disk == kept_on) continue;
      try {
        At(disk).Open(path);
        for (std::string above = path; !above.empty();) SyncFolder(above = ParentOf(above));
        if (disks_->IsInUse(kept_on)) At(disk).Remove(path);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): most often there is no such file.
      }
    }
  }

  DiskSet* disks_;
  std::array<std::atomic<uint8_t>, 65536> hints_{};
  std::mutex renaming_;     // Held from the note of a change until the change is made.
  std::mutex notes_mutex_;  // For the next three. Never held while a disk is called.
  std::map<std::string, size_t> created_;
  std::map<std::pair<std::string, size_t>, uint64_t>
      unsynced_;  // Latest change by folder and disk.
  uint64_t changes_ = 0;
};

}  // namespace

std::unique_ptr<Disk> JoinDisks(DiskSet& disks) { return std::make_unique<JoinedDisk>(disks); }

}  // namespace eshuf
