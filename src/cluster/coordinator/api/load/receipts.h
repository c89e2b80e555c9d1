// Takes from a client's list of blocks only what workers have signed for.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_messages.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Throws kInvalid unless every holder has signed for this blob as a block of this upload.
void CheckReceipts(const pb::LoadedBlock& loaded, std::string_view secret, OwnerId upload);

// The state in which each worker gave its receipts, or none if it was in several.
using ReceiptStates =
    boost::unordered_flat_map<WorkerId, std::optional<uint64_t>, std::hash<WorkerId>>;

struct CheckedList {
  std::shared_ptr<const PackedDataset> dataset;  // Without homes.
  ReceiptStates states;
};

// Of a serialized BlockList. Throws kInvalid unless workers have signed for all of it, its sizes
// agree with each other, and its blocks fit a worker with this memory.
Task<CheckedList> CheckList(Host& host, std::string_view list, const pb::Format& format,
                            std::string_view secret, OwnerId upload, WorkerMemory memory);

}  // namespace eshuf
