// Which blocks each load has had stored on this worker, whatever its client tells the coordinators.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>

#include "cluster/protocol/block_sample.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"
#include "cluster/worker/context.h"
#include "runtime/base/task.h"

namespace eshuf {

class LoadedBytes {
 public:
  explicit LoadedBytes(WorkerContext& worker) : worker_(&worker) {}

  void NoteStored(uint64_t load, const pb::Blob& blob, uint64_t record_bytes);
  void NoteRead(uint64_t load, const pb::Block& block);  // If this worker has read its file.
  Task<pb::LoadedBytes> Count(const pb::CountLoaded& request);

 private:
  struct Seen {
    BlockSample sample;
    Instant used;  // When it last gained a block, or was asked for.
  };

  void MakeRoom();

  WorkerContext* worker_;
  std::map<std::pair<OwnerId, uint64_t>, Seen> loads_;  // By upload and load.
  size_t blocks_ = 0;                                   // In all their samples.
};

}  // namespace eshuf
