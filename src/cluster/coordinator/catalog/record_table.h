// A coordinator's copy of all jobs or all datasets, for those who look at all of them again and
// again. It fetches only what has changed.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

// Adds the deletion of a record to a transaction, with a hint that spares the tables a whole
// listing.
void AddDeletion(std::string key, uint64_t id, MetaTransaction& transaction);

// For pb::JobRecord and pb::DatasetRecord.
template <typename Record>
class RecordTable {
 public:
  using Records = std::map<std::string, Stored<Record>>;  // By key.

  RecordTable(MetaStore& meta, std::string_view prefix) : meta_(&meta), prefix_(prefix) {}

  // As of some moment since the call. The result lasts until the caller next waits.
  Task<const Records*> Read();

 private:
  Task<bool> CatchUp();
  void Add(const MetaListing& listing);

  MetaStore* meta_;
  std::string prefix_;
  Semaphore turns_{1};
  Records records_;
  int64_t revision_ = 0;
};

}  // namespace eshuf
