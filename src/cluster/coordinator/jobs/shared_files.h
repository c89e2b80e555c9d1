// Datasets that were loaded from the same file would give its records twice in one epoch.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

struct DatasetInSet {
  std::string name;
  StoredDataset dataset;
  size_t set = 0;  // Datasets of different sets may share files.
};

// Throws kInvalid, naming the file, if two datasets of one set share one. A dataset that is given
// again is a repeat. Throws kUnavailable if a list of files is needed and cannot be read.
Task<> RefuseSharedFiles(CoordinatorContext& coordinator, std::vector<DatasetInSet> datasets);

}  // namespace eshuf
