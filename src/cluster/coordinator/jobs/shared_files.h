// Datasets that were loaded from the same file would give its records twice in one epoch.
#pragma once

#include <cstddef>
#include <set>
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

// A run asks for the same datasets in each epoch, so this remembers the sets that have passed.
class SharedFileCheck {
 public:
  explicit SharedFileCheck(CoordinatorContext& coordinator) : coordinator_(&coordinator) {}

  // Throws kInvalid, naming the file, if two datasets of one set share one. A dataset that is given
  // again is a repeat. Throws kUnavailable if a list of files is needed and cannot be read.
  Task<> Check(std::vector<DatasetInSet> datasets);

 private:
  CoordinatorContext* coordinator_;
  std::set<std::string> passed_;  // Hashes of the datasets' ids.
};

}  // namespace eshuf
