// A coordinator's hold on the workers, and the documents that it keeps on them.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/scheduling/scheduler.h"
#include "cluster/protocol/blob_names.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/channel.h"
#include "runtime/net/rpc.h"

namespace eshuf {

struct Fleet {
  Host& host;
  RpcClient& rpc;  // With the cluster's pass.
  Membership& membership;
  Scheduler& scheduler;

  // Only a job waits for workers that stall for up to a minute. A dead worker looks the same for so
  // long, and whatever saves data must not wait for that.
  bool is_for_job = false;

  [[nodiscard]] Duration slack() const {
    return is_for_job ? membership.slack_for_jobs() : membership.slack();
  }
  [[nodiscard]] const Condition& ViewOf(const Member& worker) const {
    return is_for_job ? worker.for_jobs : worker;
  }
  [[nodiscard]] bool IsAtHand(const Member& worker) const {
    return worker.live || ViewOf(worker).stalls;
  }
  [[nodiscard]] uint32_t CopiesWritable(uint32_t wanted) const {
    return is_for_job ? membership.HeadcountForJobs().CopiesWritable(wanted)
                      : membership.CopiesWritable(wanted);
  }
  [[nodiscard]] Fleet ForJob() const { return {host, rpc, membership, scheduler, true}; }
};

// Stores a serialized message too large for the metadata store, such as a pb::Dataset or a
// pb::Epoch, as a blob named after its bytes. Returns once `copies` machines have synced it, or all
// that can be written to, but never fewer than `at_least`. Throws kUnavailable if they cannot just
// now, also for want of room.
Task<pb::Blob> SaveDocument(Fleet fleet, OwnerId owner, std::string_view bytes, uint32_t copies,
                            uint32_t at_least = 1);

// As the SaveDocument above, for bytes that are these pieces, end to end.
Task<pb::Blob> SaveDocument(Fleet fleet, OwnerId owner, std::vector<std::string_view> pieces,
                            uint32_t copies, uint32_t at_least = 1);

// Reads a blob from the first of these peers that gives it, and throws as RemoteBlobStream does.
using BlobRead = std::function<Task<>(std::vector<pb::Peer>, Duration timeout)>;
Task<> ReadFromHolders(Fleet fleet, const pb::Blob& blob, BlobRead read);

// Takes a blob's bytes from each `begin` on. `add` may run on other threads.
struct BlobSink {
  static BlobSink Of(std::string& bytes, const pb::Blob& blob);

  std::function<void()> begin;
  std::function<void(std::string_view)> add;
};

// These also throw kCorrupt if the bytes are not the blob's.
Task<std::string> LoadBytes(Fleet fleet, const pb::Blob& blob);
BlobRead ReadInto(BlobSink sink, Fleet fleet, const pb::Blob& blob);
void RequireCrc(const pb::Blob& blob, uint32_t found);

}  // namespace eshuf
