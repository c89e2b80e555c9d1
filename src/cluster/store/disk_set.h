// A worker's disks, and which of them it uses. Calls block, and any thread may make them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "cluster/store/disk_shares.h"
#include "runtime/io/disk.h"
#include "runtime/io/disk_watch.h"

namespace eshuf {

inline constexpr size_t kDisksMax = 64;

// If a worker has several, their calls must fail where they would hang. See watched_disk.h.
struct WorkerDisk {
  std::string folder;
  Disk* disk = nullptr;
  std::function<DiskEffort()> effort;  // If set, a slow disk gets fewer files.
};

class DiskSet {
 public:
  enum class FileKind : uint8_t { kNamed, kScratch };

  // All are in use at first. No file is larger than `file_bytes_max`.
  DiskSet(std::vector<WorkerDisk> disks, uint64_t file_bytes_max);
  explicit DiskSet(Disk& disk) : DiskSet({{.disk = &disk}}, 0) {}

  // The disks in use as one, on which each file lies whole on one of them. See joined_disk.h.
  Disk& joined() { return joined_ ? *joined_ : *disks_.front().disk; }

  [[nodiscard]] const std::vector<WorkerDisk>& all() const { return disks_; }
  [[nodiscard]] bool several() const { return disks_.size() > 1; }
  std::vector<size_t> InUse();
  bool IsInUse(size_t disk);

  // Runs `use` on each disk in use. Throws only if it fails on all.
  void TryEach(const std::function<void(Disk&)>& use);

  // The worker goes on as if the disk had been emptied. Nothing on the disk is changed. `lost` runs
  // before any other thread can find the disk gone.
  void Drop(size_t disk, std::string cause, const std::function<void()>& lost);

  // All names on the disk must have been synced.
  void TakeBack(size_t disk);

  // The disks' names could not be synced at the start, so no sync of a folder may be left out.
  void NoteUnsyncedStart() { unsynced_start_ = true; }
  [[nodiscard]] bool unsynced_start() const { return unsynced_start_; }

  // A disk on which a call has failed gets no new files until it is cleared, unless all have
  // failed.
  void SetSuspect(size_t disk, bool suspect);
  bool IsSuspect(size_t disk);

  // For a new file, whose size is reported when it is closed. No value if all were tried.
  std::optional<size_t> Choose(FileKind kind, const std::vector<size_t>& tried);
  void NoteWritten(size_t disk, uint64_t bytes);
  void NoteClosed(FileKind kind, size_t disk, uint64_t bytes);

  // Asks each disk in use. Folders on one file system count once, and room that is too scattered
  // for a large file does not count.
  DiskSpace Measure();

  // As last measured. Empty for a single disk.
  std::vector<pb::DiskReport> Reports();

 private:
  struct State {
    std::string failure;  // Empty while it is in use.
    bool suspect = false;
    DiskSpace space;
    DiskEffort seen;    // At the last measurement.
    DiskEffort lately;  // With older work weighing less.
  };

  static void NoteEffort(State& state, DiskEffort effort);
  [[nodiscard]] uint64_t ReserveOf(const DiskSpace& space) const;

  std::vector<WorkerDisk> disks_;
  uint64_t file_bytes_max_;
  bool unsynced_start_ = false;
  std::mutex mutex_;  // Never held while a disk is called.
  std::vector<State> states_;
  std::vector<DiskTurns> turns_;  // By FileKind.
  std::unique_ptr<Disk> joined_;
};

}  // namespace eshuf
