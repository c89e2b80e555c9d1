// Copies of documents in the coordinators' own folders, so that they outlive all workers. Without
// its document, a dataset could be neither read again from its source nor repaired.
//
// Each coordinator has a mirror of blobs. A blob's name always means the same bytes, so a mirror
// that is old or empty can only lack one, and fetches that from the workers or the other mirrors.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/blobs.pb.h"
#include "cluster/store/blob_store.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"

namespace eshuf {

class DocumentMirrors {
 public:
  DocumentMirrors(Fleet fleet, Disk& disk, RpcServer& server, const std::string& own_address,
                  const std::vector<std::string>& all_addresses);

  // Has all coordinators fetch the blob. Returns once most have synced it, or no more of them can
  // just now. If it is `vital`, this throws kUnavailable unless so many have that one is left after
  // the loss of any minority of the metadata hosts.
  Task<> Keep(pb::Blob blob, bool vital);

  struct Listing {
    std::map<std::string, pb::Blob> documents;  // By name. They have no holders.
    bool is_conclusive = false;                 // The listing has every vital document.
  };
  Task<Listing> DocumentsOf(OwnerId owner);

  // From its holders or from a mirror, which comes first if a holder is silent. Throws what
  // LoadBytes threw.
  Task<> Load(const pb::Blob& blob, BlobSink sink);

  [[nodiscard]] const std::vector<pb::Peer>& peers() const { return peers_; }  // This one first.

  // The rest is of this coordinator's own mirror. Whatever uses its disk must not be cancelled
  // while the coordinator runs.

  Task<> Fetch(pb::Blob blob);  // Unless it is here and whole.
  Task<> UseStore(std::function<void(BlobStore&)> use);

  // Whether it lacks something for want of room, as its keeper last found.
  [[nodiscard]] bool is_full() const { return is_full_; }
  void set_full(bool is_full) { is_full_ = is_full; }

 private:
  Task<> Find(const pb::Blob& blob, BlobRead read, Duration for_others);
  Task<bool> Take(const BlobRead& read, Duration for_others);
  Task<> CopyToMirror(const pb::Blob& blob, std::vector<pb::Peer> sources, Duration timeout);
  Task<> AsRequest(Task<> work);
  Task<pb::Empty> Copy(const pb::CopyBlob& request);
  Task<> AskForDocuments(pb::Peer mirror, OwnerId owner, Listing& listing, size_t& answers);
  Task<pb::HeldBlobs> List(const pb::ListBlobs& request);
  Task<> Read(const pb::ReadBlob& request, Caller caller);

  Fleet fleet_;
  Disk* disk_;
  std::vector<pb::Peer> peers_;
  std::optional<BlobStore> store_;
  Semaphore disk_turn_{1};  // So a disk that hangs takes one thread.
  Semaphore fetching_{4};
  size_t requests_ = 0;
  bool is_full_ = false;
};

}  // namespace eshuf
