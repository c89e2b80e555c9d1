// Sizes that follow from a worker's memory, on which clients, coordinators and workers must agree.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/base/times.h"
#include "shuffle/memory_limits.h"

namespace eshuf {

// Where a worker's memory goes. What is left is for code, stacks, connections and bookkeeping.
struct WorkerMemory {
  uint64_t total_bytes;
  bool serves_tls = false;

  // Each of three pools of frames: on their way to peers, from peers, and to readers.
  [[nodiscard]] constexpr uint64_t FramePoolBytes() const {
    return std::min(total_bytes / 32, (16 * kMiB) + (total_bytes / 128));
  }
  // Small enough that a few stalled peers cannot hold a whole pool.
  [[nodiscard]] constexpr uint64_t SendFrameBytes() const {
    return total_bytes < 128 * kMiB ? 128 * kKiB : 256 * kKiB;
  }
  // What a worker asks of its peers at once: enough to fill its share of a link. More only
  // fills queues until they drop packets.
  [[nodiscard]] constexpr uint64_t PullWindowBytes() const {
    return std::min(total_bytes / 128, 16 * kMiB);
  }
  // In waves pieces are smaller, and each spends more of its time as a request.
  [[nodiscard]] constexpr uint64_t WavePullWindowBytes() const {
    return std::max(PullWindowBytes(), std::min<uint64_t>(PullWindowBytes() * 3 / 2, 3'000'000));
  }
  // What it may ask for if pulls come fast, and few workers share its machine's link. Packets that
  // are lost hold up some pulls, and the rest then fill the link.
  [[nodiscard]] constexpr uint64_t PullWindowBytesMax(uint64_t link_users) const {
    return std::max(PullWindowBytes(), std::min(total_bytes / 32, 8'000'000 / link_users));
  }
  // Each thread has a stack and a decoder, outside the pools.
  [[nodiscard]] constexpr uint64_t CoresMax() const { return total_bytes / 16'000'000; }
  // Frames being compressed at once, at 1 MB each. A lane stands idle while threads take turns.
  [[nodiscard]] constexpr uint64_t PackerLanes(uint64_t cores) const {
    return std::clamp<uint64_t>(total_bytes / (64 * kMiB), 1, cores == 1 ? 1 : 3 * cores);
  }
  // For what libraries allocate, such as the windows of decoders.
  [[nodiscard]] constexpr uint64_t HeapBytes() const {
    return std::min(total_bytes / 10, (64 * kMiB) + (total_bytes / 50));
  }
  // For the bookkeeping of many jobs at once among a thousand peers. The smallest workers cannot
  // spare it all, and are not for clusters of that size.
  [[nodiscard]] constexpr uint64_t CrowdBytes() const {
    return (std::clamp<uint64_t>(total_bytes, 24'000'000, 38'000'000) - 24'000'000) / 2;
  }
  // A small worker needs all that it has for its tasks, and so has neither of the next two pools.
  [[nodiscard]] constexpr uint64_t AmpleBytes() const {
    return total_bytes - std::min(total_bytes, 64 * kMiB);
  }
  // Runs that are kept off the disk. They must keep the link busy while some pull stalls for a
  // second, so a worker of a few hundred MB gives them a larger share, if TLS leaves it that.
  [[nodiscard]] constexpr uint64_t RunBytes() const {
    const uint64_t more = std::min<uint64_t>(AmpleBytes() / 5, 40'000'000);
    return (AmpleBytes() / 10 * 3) + more - std::min(more, TlsBytes());
  }
  // What runs in waves may borrow of the work pool while no task needs it, and how much of that
  // pool they leave to partition tasks.
  [[nodiscard]] constexpr uint64_t BorrowedRunBytesMax() const {
    return (24 * kMiB) - std::min(24 * kMiB, RunBytes());
  }
  [[nodiscard]] constexpr uint64_t UnborrowedBytes() const { return WorkBytes() / 7; }
  // For partition tasks alone, so that order tasks may hold all other memory while they wait for
  // runs.
  [[nodiscard]] constexpr uint64_t ScanBytes() const { return AmpleBytes() / 8; }
  // A stalled one keeps about 8 kB of the heap, and its TLS session.
  [[nodiscard]] constexpr uint64_t DownloadsMax() const {
    return std::min<uint64_t>(total_bytes / (150 * kKiB), 11'000);
  }
  [[nodiscard]] constexpr uint64_t TlsBytes() const {
    constexpr uint64_t kSessionBytes = 18'000;
    return serves_tls ? DownloadsMax() * kSessionBytes : 0;
  }
  // Records being loaded, partitioned, ordered or exported. The smallest workers need it all for
  // the largest record, so their TLS sessions have to make do with CrowdBytes.
  [[nodiscard]] constexpr uint64_t WorkBytes() const {
    const uint64_t rest = total_bytes - (3 * FramePoolBytes()) - kProgramBytes - HeapBytes() -
                          CrowdBytes() - RunBytes() - ScanBytes();
    const uint64_t spare = rest - std::min(rest, 2 * RecordBytesMax());
    return rest - std::min(spare, TlsBytes());
  }

  // What loads and further copies leave free on a worker's disk, so that lost segments can still
  // be rebuilt there.
  [[nodiscard]] constexpr uint64_t DiskReserveBytes(uint64_t disk_bytes) const {
    return std::min(disk_bytes / 20, total_bytes);
  }

  [[nodiscard]] constexpr uint64_t RecordBytesMax() const {
    return eshuf::RecordBytesMax(total_bytes);
  }
  // A block ends with the record that brings it to this size.
  [[nodiscard]] constexpr uint64_t BlockBytes() const {
    return std::min(total_bytes / 48, 32 * kMiB);
  }
};

// `url` is where the worker serves downloads.
constexpr WorkerMemory MemoryOfWorker(uint64_t total_bytes, std::string_view url) {
  return {.total_bytes = total_bytes, .serves_tls = url.starts_with("https:")};
}

}  // namespace eshuf
