// A coordinator's hold on the workers, and the documents that it keeps on them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/task.h"
#include "fleet/roster.h"
#include "io/host.h"
#include "net/channel.h"
#include "net/rpc.h"
#include "protocol/stored.pb.h"

namespace eshuf {

struct Fleet {
  Host& host;
  RpcClient& rpc;  // With the cluster's pass.
  Roster& roster;
};

// Stores a message too large for the metadata store, such as a pb::Dataset or a pb::Epoch, as a
// blob named after its bytes. Returns once `copies` machines, or all if there are fewer, have
// synced it. Throws kUnavailable or kExhausted if they cannot just now.
Task<pb::Blob> SaveDocument(Fleet fleet, uint64_t owner, const Message& document, uint32_t copies);

bool IsDocumentName(std::string_view blob_name);

// Throws as RemoteBlobStream does.
Task<> LoadMessage(Fleet fleet, const pb::Blob& blob, Message& message);

// Of a pb::Dataset, and so of its blocks, and of a pb::Epoch.
inline constexpr uint32_t kDocumentVersion = 1;

// As LoadMessage, and throws kInvalid for a document of another version.
template <typename Document>
Task<> LoadDocument(Fleet fleet, const pb::Blob& blob, Document& document) {
  co_await LoadMessage(fleet, blob, document);
  if (document.version() != kDocumentVersion) {
    throw Error(ErrorKind::kInvalid, "the document {} has version {}, and needs a newer eshuf",
                blob.name(), document.version());
  }
}

// Has further workers fetch the blob from its holders, and adds them to those, until it has
// `copies` holders or one on every machine. Throws as SaveDocument does.
Task<> AddCopies(Fleet fleet, pb::Blob& blob, uint32_t copies);

}  // namespace eshuf
