// Lets a job have workers copy a cache's blocks from its source.
#pragma once

#include <memory>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/replicas/cache_source.h"

namespace eshuf {

std::shared_ptr<CacheSource> OpenCacheSource(CoordinatorContext& coordinator, OwnerId dataset,
                                             std::shared_ptr<const PackedDataset> document);

}  // namespace eshuf
