// What the routes of a load share. Their bodies are in cluster/protocol/load_messages.proto.
#pragma once

#include <cstdint>
#include <utility>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

template <typename Request>
Request ParseBody(const ApiCall& call) {
  Request request;
  if (!request.ParseFromString(call.request.body)) {
    throw Error(ErrorKind::kInvalid, "the body is not a {}", request.GetTypeName());
  }
  return request;
}

HttpResponse ProtobufResponse(const Message& reply);
HttpResponse ProtobufResponse(std::string serialized);

Task<StoredDataset> FindUpload(CoordinatorContext& coordinator, const Principal& caller,
                               const pb::UploadRequest& request);

Load LoadOf(const StoredDataset& upload, const pb::UploadRequest& request);

Holding HoldingOf(const StoredDataset& upload);

// The one that lists the part's blocks just now.
const pb::Blob& DocumentOf(const StoredDataset& upload, const pb::PartRecord& part);

// How many copies of each block a load must make just now.
uint32_t CopiesOfBlocks(const CoordinatorContext& coordinator, bool cached);

// The least and the most that a worker has. Throws kUnavailable if none takes data.
std::pair<WorkerMemory, WorkerMemory> MemoryRange(const Membership& membership);

// What is recorded of a part that has arrived.
Task<pb::SealReply> ArrivedPart(CoordinatorContext& coordinator, const StoredDataset& upload,
                                uint32_t index);

}  // namespace eshuf
