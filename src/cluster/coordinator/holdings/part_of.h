// Once an upload's parts are joined, their documents are no longer healed. A backup from before
// then still points to them, so they are cut out of the whole dataset's again.
#pragma once

#include <optional>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/coordinator/documents/packed.h"

namespace eshuf {

// No value unless `whole` has a run of blocks with the part's `digest`.
std::optional<PackedDataset> PartOf(const PackedDataset& whole, const pb::PartRecord& part,
                                    const Digest& digest);

}  // namespace eshuf
