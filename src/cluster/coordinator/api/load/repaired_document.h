// What a part has lost, and its document once a client has sent that again. These are pure.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/source.pb.h"

namespace eshuf {

// Within a document, which may have other parts too.
struct PartPlace {
  uint32_t part = 0;
  uint64_t first_record = 0;
  uint64_t records = 0;
};

struct PartStanding {
  std::function<std::vector<WorkerId>(const pb::Blob&)> holders;  // A blob's readable holders.
  bool cached = false;
};

pb::RepairReply LossesOf(const PackedDataset& document, PartPlace place,
                         const PartStanding& standing);

// Workers must have signed for the list's blobs. Only what is lost is replaced, and only by the
// same records. Repairing again with the same list changes nothing. Throws kInvalid for a block
// that is not the lost one, and kConflict for files that cannot become a cache's source.
PackedDataset RepairedDocument(const PackedDataset& document, PartPlace place,
                               const PartStanding& standing, const pb::BlockList& list);

}  // namespace eshuf
