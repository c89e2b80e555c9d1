// The blob store of a stand-in worker. It knows what its blobs are called, and keeps the bytes only
// of documents.
#pragma once

#include <cstdint>
#include <map>
#include <memory_resource>
#include <string>
#include <vector>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/source.pb.h"
#include "runtime/net/rpc.h"

namespace eshuf::sim {

// A petabyte has 90 million copies, so those of one blob share its description.
struct StandInBlob {
  StandInBlob(const pb::Blob& blob, std::pmr::memory_resource& descriptions);

  [[nodiscard]] pb::Blob Described() const;  // As in HeldBlobs.

  uint64_t name_hash;
  uint64_t mark;
  void* description;
  int description_bytes;
  bool is_document;
};

class StandInBlobs {
 public:
  // All stand-ins share the bytes of `documents`, by name, and the `counts` of what they were
  // asked.
  StandInBlobs(Host& host, std::map<std::string, std::string>& documents,
               std::map<std::string, uint64_t>& counts)
      : host_(&host), documents_(&documents), counts_(&counts) {}

  void ServeOn(RpcServer& server);
  void Hold(const pb::Blob& blob) { Hold(OwnerId(blob.owner()), StandInBlob(blob, descriptions_)); }
  void Hold(OwnerId owner, StandInBlob blob) { folders_[owner].blobs.push_back(blob); }

 private:
  struct Folder {
    std::vector<StandInBlob> blobs;
    size_t settled = 0;  // So many at the front are sorted by their names' hashes, and summed.
    uint64_t name_sum = 0;
  };

  Folder& Settled(OwnerId owner);

  Task<> List(const pb::ListBlobs& request, Caller caller);
  Task<pb::StockPage> Stock(const pb::TakeStock& request);
  Task<pb::Empty> Permit(const pb::PermitDeletion& request);
  Task<pb::Empty> Delete(const pb::DeleteBlobs& request);
  Task<pb::Empty> Copy(const pb::CopyBlob& request);
  Task<> Put(const pb::PutBlob& request, Caller caller);
  Task<> Read(const pb::ReadBlob& request, Caller caller);
  Task<> Reread(const pb::RereadUnit& request, Caller caller);

  Host* host_;
  std::map<std::string, std::string>* documents_;
  std::map<std::string, uint64_t>* counts_;
  std::pmr::monotonic_buffer_resource descriptions_;
  std::map<OwnerId, Folder> folders_;
  Instant rereads_until_;
};

}  // namespace eshuf::sim
