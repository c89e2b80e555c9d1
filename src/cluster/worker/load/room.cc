#include "cluster/worker/load/room.h"

#include <algorithm>

#include "cluster/protocol/load_refusals.h"
#include "cluster/store/segment.h"

namespace eshuf {
namespace {

// Jobs give all workers segments of about the same sizes, so a few of this one's stand for all.
uint64_t LargestSegmentBytes(BlobStore& blobs) {
  constexpr int kLookedAtMax = 200;
  uint64_t largest = 0;
  for (int looked_at = 0; const OwnerId owner : blobs.Owners()) {
    if (blobs.NameSum(owner) == BlobStore::kUnreadableSum) continue;
    for (const Disk::NameSource next = blobs.WalkNames(owner); const auto name = next();) {
      if (!name->starts_with(kSegmentNamePrefix)) continue;
      if (++looked_at > kLookedAtMax) return largest;
      try {
        largest = std::max(largest, blobs.Describe(owner, *name).size());
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is gone, or damaged.
      }
    }
  }
  return largest;
}

}  // namespace

uint64_t RequireRoomToLoad(const WorkerContext& worker, uint64_t bytes) {
  return RequireRoom(worker, bytes, worker.coordinators.disk_bytes_kept());
}

uint64_t RequireRoom(const WorkerContext& worker, uint64_t bytes, uint64_t kept_bytes) {
  const DiskSpace space = worker.disk.Space();
  const uint64_t own_reserve = worker.memory.DiskReserveBytes(space.total_bytes);
  uint64_t reserve = kept_bytes + own_reserve;
  // A segment can be half as large as the memory, which the reserve of a small disk is not.
  const uint64_t segment_max = worker.memory.total_bytes / 2;
  if (reserve < segment_max && space.free_bytes < bytes + segment_max) {
    reserve = std::max(reserve, LargestSegmentBytes(worker.blobs));
  }
  if (space.free_bytes >= bytes + reserve) return space.free_bytes - reserve;
  // Each worker keeps a share of what it has free, so a full one still keeps a little.
  const bool is_kept = kept_bytes > own_reserve;
  throw Error(
      ErrorKind::kExhausted,
      "No space left on a worker's disk: {} is free, and {} is kept for jobs and rebuilds{}",
      FormatSize(space.free_bytes), FormatSize(reserve),
      is_kept ? fmt::format(". {}", kRoomIsKept) : "");
}

Task<std::shared_ptr<void>> LoadRoom::Take(uint64_t bytes) {
  co_await worker_->coordinators.UntilDiskBytesKeptAreKnown();
  while (true) {
    const uint64_t shown_bytes = ended_bytes_;  // Later ones may be missing from the disk's count.
    uint64_t room = 0;
    co_await worker_->host.Offload([&] { room = RequireRoomToLoad(*worker_, bytes); });
    if (taken_bytes_ - shown_bytes + bytes <= room) break;
    if (ended_bytes_ == shown_bytes) co_await ended_.Wait();
  }
  taken_bytes_ += bytes;
  co_return std::shared_ptr<void>(this, [bytes](LoadRoom* room) {
    room->ended_bytes_ += bytes;
    room->ended_.NotifyAll();
  });
}

}  // namespace eshuf
