// What a coordinator makes of the blocks that workers have signed for.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

#include "cluster/coordinator/api/load/receipts.h"
#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/coordinator/documents/blob_list.h"
#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

inline constexpr std::string_view kOwnFiles =
    "--part does not divide the input, so give each part its own files";

// By the name of a block, or of keys.
std::optional<uint32_t> PartOf(std::string_view name);

// The parts of an upload, which it is given in order, as one dataset.
class PartJoiner {
 public:
  // Throws kInvalid if two parts have the same records, or share a file.
  void Add(const pb::PartRecord& part, const PackedDataset& piece);
  PackedDataset Finish();

 private:
  pb::Dataset rest_;
  std::vector<std::string> dictionaries_;
  SheetWriter blocks_;
  std::unordered_map<uint64_t, uint32_t> first_part_;  // By the identity of a file or of records.
};

// Tells of the blocks and keys that are on fewer than `copies` machines, if any. A worker whose
// state has changed since a receipt is asked what it still has.
Task<> NoteShortBlobs(Fleet fleet, BlobList blobs, ReceiptStates states, uint32_t copies,
                      pb::SealReply& reply);

// Unless some worker can read each of these blobs of the named dataset, throws kUnavailable, or
// kConflict if no holder of one can ever give it.
Task<> RequireCopies(Fleet fleet, BlobList blobs, std::string dataset);

std::vector<WorkerId> WorkersWhere(const Membership& membership, bool drained);

// For the parts of an upload, which may have lost copies since they arrived. Throws kUnavailable
// until the healer has put each blob on `copies` machines again, and kConflict if it never can.
// With a `part`, the blocks of others do not count. It tests the disks of drained holders, and the
// caller has tested all others. So a slow disk holds up no load once its drain has moved the data.
Task<> RequireAllCopies(Fleet fleet, BlobList blobs, WorkerTest has_shown, uint32_t copies,
                        std::string dataset, std::optional<uint32_t> part = std::nullopt);

// Makes each stored block's home the holder with the fewest bytes at home.
Task<std::shared_ptr<const PackedDataset>> WithHomes(Host& host, const PackedDataset& dataset);

}  // namespace eshuf
