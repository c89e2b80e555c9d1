// A disk that comes back has blobs that were copied to the worker's other disks meanwhile. Such a
// pair counts as one copy, and this frees the room of the second file.
#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "cluster/worker/services.h"

namespace eshuf {
namespace {

constexpr size_t kFoundAtOnceMax = 1024;

struct Duplicate {
  std::string name;
  size_t kept_on;
  size_t disk;
};

// Only hashes are kept of the other names, since those may not fit in memory.
std::vector<Duplicate> FindDuplicates(DiskSet& disks, OwnerId owner) {
  std::vector<Duplicate> found;
  std::vector<std::pair<uint64_t, size_t>> seen;  // With their disks.
  for (const size_t disk : disks.InUse()) {
    const size_t earlier = seen.size();
    const Disk::NameSource next = disks.all()[disk].disk->Walk(BlobFolderOf(owner));
    while (const auto name = next()) {
      const std::pair hashed(HashOfBlobName(*name), size_t{0});
      const auto on_others = std::span(seen).first(earlier);
      const auto same = std::ranges::lower_bound(on_others, hashed);
      if (same == on_others.end() || same->first != hashed.first) {
        seen.emplace_back(hashed.first, disk);
      } else if (found.size() < kFoundAtOnceMax) {
        found.push_back({.name = *name, .kept_on = same->second, .disk = disk});
      }
    }
    std::ranges::sort(seen);
  }
  return found;
}

Task<> RemoveDuplicatesOf(WorkerContext& worker, OwnerId owner) {
  Host& host = worker.host;
  const std::vector<WorkerDisk>& disks = worker.disks.all();
  for (bool removed_any = true; std::exchange(removed_any, false);) {
    std::vector<Duplicate> found;
    co_await host.Offload([&] { found = FindDuplicates(worker.disks, owner); });
    for (const Duplicate& one : found) {
      const Instant began = host.Now();
      (void)co_await Try(host.Offload([&] {
        if (!worker.disks.IsInUse(one.kept_on)) return;
        removed_any |= worker.blobs.RemoveDuplicate(owner, one.name, *disks[one.kept_on].disk,
                                                    *disks[one.disk].disk);
      }));
      co_await host.Sleep(host.Now() - began);
    }
  }
}

}  // namespace

Task<> RemoveDuplicates(WorkerContext& worker) {
  std::vector<OwnerId> owners;
  (void)co_await Try(worker.host.Offload([&] { owners = worker.blobs.Owners(); }));
  for (const OwnerId owner : owners) {
    (void)co_await Try(
        AtPriority(worker.host, Priority::kBackground, RemoveDuplicatesOf(worker, owner)));
  }
}

}  // namespace eshuf
