// Finds blobs that are not where the metadata says. After a restore it points to documents that
// healing has since replaced, and those list workers that may all be gone.
#pragma once

#include <memory>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/replicas/survey.h"
#include "runtime/base/task.h"

namespace eshuf {

// The changes that list every worker that was found to have a blob.
Task<HolderChanges> UnlistedHolders(Host& host, const Survey& survey);

// Whether no worker has the document, and none of its holders may only be restarting.
Task<bool> IsLost(Fleet fleet, pb::Blob document);

// As TakeInventory. But if a document is lost, it first points the record to another that the
// workers or the mirrors have, and that describes the same records.
Task<Inventory> FindInventory(CoordinatorContext& coordinator, Holding holding);

// The same, and lists the holders of each blob that only unlisted workers have. Copies nothing.
Task<> FindMovedBlobs(CoordinatorContext& coordinator, Holding holding);

// A job's datasets as they are now, in its order. Throws kNotFound.
Task<std::vector<StoredDataset>> DatasetsOf(CoordinatorContext& coordinator,
                                            const pb::JobRecord& job);

// The dataset's document, after a search if it takes one. Throws as Documents does.
Task<std::shared_ptr<const PackedDataset>> FindDocument(CoordinatorContext& coordinator,
                                                        StoredDataset dataset);

}  // namespace eshuf
