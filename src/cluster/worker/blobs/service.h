// Taking in blobs, for the services that decide who may send them.
#pragma once

#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "cluster/worker/context.h"
#include "runtime/base/task.h"
#include "runtime/net/channel.h"

namespace eshuf {

// Each returns once the blob is checked and synced, and sends no reply.

// Takes the blob's bytes from the channel.
Task<> ReceiveBlob(WorkerContext& worker, const pb::Blob& blob, Channel& channel);

// Fetches the blob unless a good copy is here, with signs of life for the caller.
Task<> FetchBlob(WorkerContext& worker, const pb::Blob& blob, std::vector<pb::Peer> sources,
                 Channel& caller);

}  // namespace eshuf
