// The source is a dataset's last copy: workers read lost blocks from it again, and store them.
//
// Jobs, rebuilds and the healer may all ask at once, on any coordinators. One of them at a time
// makes a pass over a dataset's source, so a lost block is read once.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/replicas/blocks_wanted.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/coordinator/source/stretches.h"
#include "runtime/base/task.h"

namespace eshuf {

// As they were loaded.
Task<PartFormats> FormatsOfParts(Datasets& datasets, OwnerId dataset);

// Stores and lists one copy of each block that has none, nor a holder that may be restarting.
// WebDataset keys come from the mirrors. Returns whether there was any. Throws kInvalid, naming the
// file, if the source has changed, is gone or lies outside the roots, and kUnavailable if another
// try may help.
Task<bool> RereadLostBlocks(CoordinatorContext& coordinator, Holding holding,
                            const Inventory& inventory, const Survey& survey, DiskUse use);

// The same for those of `blocks` that no worker can give just now.
// A dataset without a source gives kInvalid without a text. The error is kNotFound in place of
// kInvalid if no silent holder is worth waiting for. It is kConflict if the dataset has been
// recoded since `document`, so that what was planned with that cannot be finished.
Task<> RereadForShuffle(CoordinatorContext& coordinator, OwnerId dataset,
                        std::shared_ptr<const PackedDataset> document, BlocksWanted blocks);

// Of a job's datasets together. 0 if none was ever recoded. See pb::Dataset::recoding.
uint64_t RecodingOf(std::span<const std::shared_ptr<const PackedDataset>> datasets);

}  // namespace eshuf
