// How many bytes of records a load has on this worker, whatever its client says of them.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"
#include "cluster/worker/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// The disk tells how large the blocks are. Only the client knows what share of that is records, and
// it is believed down to the share that the smallest records have. Loads of one part share their
// blocks' names, so none counts for more than it has itself had stored here.
class LoadedBytes {
 public:
  explicit LoadedBytes(WorkerContext& worker) : worker_(&worker) {}

  void NoteBlock(const pb::Blob& blob, uint64_t record_bytes);
  void NoteStored(uint64_t load, const pb::Blob& blob);
  void NoteRead(uint64_t load, const pb::Block& block);  // Both, if this worker has read its file.
  Task<pb::LoadedBytes> Count(const pb::CountLoaded& request);

 private:
  struct Seen {
    double blob_bytes = 0;
    double record_bytes = 0;
  };

  WorkerContext* worker_;
  std::map<OwnerId, Seen> seen_;
  std::map<std::pair<OwnerId, uint64_t>, uint64_t> stored_bytes_;  // By upload and load.
};

}  // namespace eshuf
