// A disk in memory that keeps through a power loss only what it has promised to keep.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/io/disk.h"
#include "sim/hardware.h"
#include "sim/world.h"

namespace eshuf::sim {

// A file or a folder.
struct Inode {
  using Names = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  std::string bytes;
  size_t synced_bytes = 0;
  bool damaged = false;
  std::optional<uint64_t> unreadable_byte;
  Names names;
  Names synced_names;
};

class FakeDisk final : public Disk {
 public:
  explicit FakeDisk(World& world) : world_(&world) {}

  std::unique_ptr<File> Open(const std::string& path) override;
  std::unique_ptr<File> Create(const std::string& path) override;
  std::unique_ptr<File> CreateScratch() override;
  void MakeFolder(const std::string& path) override;
  void Rename(const std::string& from, const std::string& to) override;
  void Remove(const std::string& path) override;
  void Discard(const std::string& path) override;
  std::vector<std::string> List(const std::string& path) override;
  NameSource Walk(const std::string& path) override;
  void SyncFolder(const std::string& path) override;
  DiskSpace Space() override;

  // Each unsynced name is kept or lost, and unsynced bytes are kept, cut short or zeroed.
  void LosePower();

  // Of all that is here, for Replace. An empty Inode wipes the disk.
  [[nodiscard]] Inode Image() const;
  void Replace(Inode image) { root_ = std::move(image); }

  // In any file that is named or open. False if none has a byte.
  bool FlipBit();

  [[nodiscard]] bool Has(std::string_view path) { return Find(path) != nullptr; }

  // Those that are synced, whole and undamaged.
  [[nodiscard]] std::vector<std::string> BlobPaths() const;

  // Reads of one byte of the file fail from now on.
  void SpoilSector(std::string_view path);

  // Puts a copy of the file under that path, in a folder that exists, where it counts as damaged.
  void PlantImpostor(const std::string& path, Inode file);

  // The file, if it would survive a power loss whole; otherwise null.
  [[nodiscard]] const Inode* Durable(std::string_view path) const;
  [[nodiscard]] size_t ScratchFilesOpen();

  // Of the files that are named, and of the scratch files that are open.
  [[nodiscard]] uint64_t UsedBytes();

  uint64_t names_walked = 0;

  int fillers = 0;                // No byte can be written unless this is 0.
  bool over_quota = false;        // Nor if this is set, though the disk tells of room.
  std::multiset<uint64_t> sizes;  // The disk is as large as the least of these, or else ample.
  uint64_t device = 0;            // The disks of one host count as one unless they differ in this.

  int read_failures = 0;          // No file can be read unless this is 0.
  std::string unreadable_folder;  // It cannot be listed or removed.
  int write_bans = 0;             // Nothing can be changed unless this is 0.
  bool drops_writes = false;      // Writes succeed, but leave zeros.
  int hangs = 0;                  // No call returns unless this is 0.
  int sync_hangs = 0;             // Nor does a sync unless this is.
  int64_t microseconds_per_call = 0;
  Duration sync_time{};          // On top of that.
  Hardware* hardware = nullptr;  // Without it, bytes take no time.

  // The run fails if a task of this queue makes a call itself, later than at `started`.
  const RunQueue* loop = nullptr;
  Instant started;

  // Called before each change, which it may prevent by throwing.
  std::function<void()> before_change;
  std::function<void(const std::string& path)> before_remove;

 private:
  class OpenFile;

  Inode* Find(std::string_view path);
  Inode& Existing(std::string_view path);
  enum class Use : uint8_t { kOther, kRead, kWrite, kWriteScratch };

  void Call(std::string_view name, Use use = Use::kOther, uint64_t bytes = 0);
  DiskSpace SpaceNow();
  void Unlink(const std::string& path);
  void Changing() const;
  std::vector<Inode*> Files();

  World* world_;
  Inode root_;
  std::vector<std::weak_ptr<Inode>> scratch_;
};

}  // namespace eshuf::sim
