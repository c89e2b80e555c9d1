// What a worker's services share.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/limits.h"
#include "cluster/protocol/worker_state.h"
#include "cluster/store/blob_store.h"
#include "cluster/worker/coordinator_link.h"
#include "cluster/worker/link_share.h"
#include "runtime/base/memory.h"
#include "runtime/base/tally.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// How long a frame of a pool is held for a peer that moves no byte.
inline constexpr Duration kFrameHoldTimeout = kTransferTimeout / 3;

struct WorkerCounters {
  DiskSpace disk_space;      // As last seen. Asking the disk may hang.
  std::string disk_failure;  // Why the disk's last test failed.
  bool disk_stalls = false;  // The disk's test is long overdue.
  uint64_t bytes_sent = 0;
  uint64_t bytes_spilled = 0;
  uint64_t recycled_bytes = 0;  // In scratch files that are kept for reuse.
  uint64_t pullers = 0;         // At work now. They share the pull window.
  uint64_t wave_pullers = 0;    // Among them.
  uint64_t piece_bytes = 0;     // Of one pull by each of those.
  uint64_t fetches = 0;         // Of copies of blocks, now. They share that window too.
  double task_seconds =
      0;  // Of tasks that held memory, the recent ones weighing most. So is the next.
  double task_bytes = 0;
  Tally tasks;
  Tally pulls;
};

struct WorkerContext {
  Host& host;
  Disk& disk;
  BlobStore& blobs;
  RpcClient& rpc;  // With the cluster's pass.
  RpcServer& server;
  CoordinatorLink& coordinators;
  WorkerCounters& counters;

  // Separate pools, so that no wait can be circular. A holder of any other may wait for a peer's
  // `transfers`; a holder of `transfers` waits only for its disk or its own caller.
  MemoryPool& work;
  MemoryPool& transfers;
  MemoryPool& intake;
  MemoryPool& readers;

  WorkerMemory memory;
  uint32_t link_users;
  WorkerId id;
  uint64_t incarnation;
  std::string secret;

  LinkShare link_in{host};
  LinkShare link_out{host};

  [[nodiscard]] uint64_t state() const { return StateOf(incarnation, blobs.blobs_damaged()); }
};

}  // namespace eshuf
