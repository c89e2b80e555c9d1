#include "app/launch/worker_disks.h"

#include <sys/stat.h>

#include <algorithm>

#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"
#include "runtime/io/bounded_disk.h"
#include "runtime/io/real_host.h"
#include "runtime/io/watched_disk.h"

namespace eshuf {
namespace {

// The devices on which the node's etcd members keep their data.
std::vector<uint64_t> DevicesOfEtcd(const LaunchFolder& home, const Settings& settings) {
  std::vector<uint64_t> devices;
  for (const ProcessId process : settings.Processes()) {
    if (process.role != Role::kEtcd) continue;
    struct stat status{};
    const bool found =
        stat(home.DataOf(process).c_str(), &status) == 0 || stat(home.path().c_str(), &status) == 0;
    if (found) devices.push_back(status.st_dev);
  }
  return devices;
}

// A member dies on a full disk, and then nothing can be removed. Its log grows by files of 64 MB.
uint64_t RoomForEtcd(const std::string& folder, const std::vector<uint64_t>& devices_of_etcd) {
  constexpr uint64_t kMemberBytesMax = 512 * kMiB;
  const DiskSpace space = OpenBoundedDisk(folder, 0, 0)->Space();
  return std::ranges::count(devices_of_etcd, space.device) *
         std::min(space.total_bytes / 10, kMemberBytesMax);
}

// The threads' buffers take a quarter of the heap. A disk that hangs keeps as much again.
size_t PieceBytes(WorkerMemory memory, unsigned threads) {
  return RoundUp(std::min(memory.HeapBytes() / 4 / threads, 4 * kMiB), 64 * kKiB);
}

}  // namespace

OpenDisks OpenWorkerDisks(const LaunchFolder& home, const Settings& settings, ProcessId worker,
                          unsigned threads) {
  const std::vector<uint64_t> etcd = DevicesOfEtcd(home, settings);
  OpenDisks open;
  if (settings.disks.empty()) {
    const std::string data = home.DataOf(worker);
    open.owned.push_back(OpenRealDisk(data, RoomForEtcd(data, etcd)));
    open.disks.push_back({.folder = data, .disk = open.owned.back().get()});
  }
  for (const DiskFolder& disk : settings.disks) {
    const std::string data = std::filesystem::path(disk.path) / worker.Name();
    const auto open_it = [data, etcd, size = DivideUp(disk.size_bytes, settings.workers)] {
      return OpenBoundedDisk(data, size, RoomForEtcd(data, etcd));
    };
    const auto watch = std::make_shared<DiskWatch>(worker.Name(), kDiskCallMax);
    open.owned.push_back(
        settings.disks.size() == 1
            ? open_it()
            : WatchDisk(watch, open_it, PieceBytes({settings.memory_bytes}, threads)));
    open.disks.push_back({.folder = disk.path, .disk = open.owned.back().get(), .effort = [watch] {
                            return watch->effort();
                          }});
  }
  return open;
}

}  // namespace eshuf
